# What a backfill costs, and what it need not
Status: current. [cost-of-a-post](cost-of-a-post.md) has later figures.

## The problem

A backfill by line protocol stored 0.24 M points a CPU-second with three copies, where live posts stored 0.61. We wanted 0.5. Large requests had become 1.2 to 1.4 times dearer than in 0.2.0, and
side files now added to that. Live posts had lost an eighth with the [dock](dock.md).

These are two loads. The first figure is of **posts**: 64 senders of 300 points each, who wait for their answers. The second is of **large requests** for a few devices.

Hosts were noisy, so unless a figure says otherwise the programs ran at the same moment, each cluster of three nodes on 8 cores of its own. CPU counts until the nodes are idle and lack no side file.

## Posts: the rounds are the cost

90,000 posts made 52,000 syncs. Each went to its leader alone, made a Raft round, and asked for a cut, which is another round. The [tick](posts.md) left them out on purpose, as 64 senders on a tick of 50 ms
can send only 1,280 posts a second. Reading, parsing, applying and sealing were about two fifths of the profile, so even perfect sharing could only just reach the target.

We tried fixed ticks on 36,000 posts. Rows can be compared only within a block, as the host was far busier during the first.

| | Seconds | Syncs | M points a CPU-s |
|---|---|---|---|
| No tick | 13.8 | 17,568 | 0.216 |
| A tick of 6.25 ms | 14.1 | 18,334 | 0.232 |
| 12.5 ms | 15.1 | 16,651 | 0.254 |
| 25 ms | 18.0 | 12,499 | 0.270 |
| | | | |
| 12.5 ms, and each bundle asks for its cut | 9.3 | 14,489 | 0.341 |
| The same, and each sync waits 0.5 ms | 9.6 | 11,923 | 0.376 |
| 25 ms, and each bundle asks for its cut | 14.1 | 10,690 | 0.377 |
| The same, and each sync waits 0.5 ms | 14.1 | 8,713 | 0.418 |
| No tick, and each sync waits 1 ms | 8.1 | 9,539 | 0.313 |
| No tick, and each sync waits 3 ms | 11.8 | 7,770 | 0.291 |
| 25 ms, with 256 senders | 5.7 | 4,893 | 0.437 |

Fewer syncs alone gain little: the rounds of 16 groups and their wake-ups stay. And a tick alone still made six syncs on each node, not two. The first entry to be ready began a sync without the others, and the first
write to be stored asked for a cut without the others. So now:

- **A crowd of small writes that are behind gets a tick** of 50 ms, halved for as long as that leaves time for a trip. Such ticks nest, so gateways need not agree. A longer tick would gain another tenth, for half as long again, which no user would choose.
- **A gateway asks for one cut for each tick**, once its bundles are back or after 25 ms, and the control leader waits 1 ms for the other gateways. A write wakes once and not twice. This is only a first try: each write still checks that it is covered.
- **The log waits 1 ms after a tick's entries are proposed**, for those of the other leaders.

The last two serve live posts as well, whose syncs fell from 9,900 to 5,300 in 24 s. We did not time them apart there. The price is that all of a tick's writes wait for its slowest leader, for up to 25 ms.

## Large requests: sorting and side files

78 million points of `scada` took 104.7 CPU-seconds, and each point was rewritten 1.75 times. Tiers, which had just become cheaper, were 5%.

| | Before | After |
|---|---|---|
| Putting heads in time order for seals | 11.7% | 5.2% |
| Building side files | 11.7%, for 194 files | 5.0%, for 18 |
| CPU-seconds, in runs that were minutes apart | 104.7 | 84.7 |

Eight senders overtake each other, so nearly every head had a late fragment. Each of three replicas then sorted all its points to plan the seal, and the leader again to write it. Such fragments seldom overlap. They are now
sorted whole, and points only where they interleave. The plan still decodes values that it does not need, which is 1.7%.

Side files were built for every slice within a second, and nine in ten were merged away. A plain delay would make live charts take detours after each merge. So only a backfill's slices wait: those up to the latest
time of any old points that the group has just stored. Whether the backfill goes on is judged by the whole node, since one group seals only every few seconds.

## The price of side files for live writes

`go test ./internal/storage/sides -bench Build`, on a busy machine. Sizes are against slices without tiers.

| A run of | `scada`: ns a point | Size | `mixed`: ns a point | Size |
|---|---|---|---|---|
| 20 minutes | 107 | 104% | 109 | 71% |
| 90 minutes | 70 | 39% | 77 | 38% |
| 6 hours | 49 | 31% | 73 | 23% |
| A day | 46 | 22% | 54 | 17% |
| A week | 35 | 19% | 58 | 16% |

A week of `plant` takes 23%, and of `uneven` **45%**. Short runs are dear, but they are the last hours of months. Giving them no levels would leave thousands of raw points at the end of every live chart, so the rule stays.

Each of a week's 5.4 rewrites builds the levels again, at about 55 ns a point. By arithmetic that is 300 ns, beside the 1,600 to 3,000 that a live point takes in 0.3.0: **10 to 19%**, before the copying of the files.
No run was that long. 1,000 turbines posted for 33 minutes to this design and to 0.3.0 at once, and 82% of the points were merged once. That took 1,737 CPU-seconds against 1,722, but at so low a rate the ticks are
most of the cost. Side files and overviews then took **57%** of the slices' bytes, as no run was longer than half an hour.

Hulls are 55% of building. Deciding plain turns inside the loop, with no call, changed the time by -13 to +11% in six pairs, and is not in.

## Prefetching stays

`storage/state/warm.go` was to go if it gained under 5%. Without its four calls, CPU rose by these shares, in three runs:

| 60 fields a line | A device each | A backfill of posts | Live posts |
|---|---|---|---|
| 11, 10, 14% | 11, 9, 13% | 5, 1, 9% | 1, 6, 3% |

A profile-guided build, from profiles of these loads, gained 4 to 6% with a device on each line, and between -7 and +9% on the others. That does not pay for a profile that must be kept fresh.

## Where it stands

Against 0.3.0, which builds no side files, in three runs each:

| | 0.3.0 | Now | |
|---|---|---|---|
| 13 million points in posts, M points a CPU-s | 0.232, 0.257, 0.263 | 0.303, 0.312, 0.355 | They took 12 to 21% longer |
| 27 million, on a host under a load of 120 | 0.242, 0.231, 0.202 | 0.281, 0.283, 0.225 | They took 34 to 50% longer |
| 60 fields a line, in runs too short for levels | 0.706, 0.681, 0.715 | 0.702, 0.666, 0.723 | |
| A device each, likewise | 0.478, 0.502, 0.495 | 0.489, 0.534, 0.511 | |
| 6,000 live turbines, their first 24 s | 0.296, 0.334, 0.313 | 0.288, 0.330, 0.298 | |
| The same after 15 s of warm-up, under a load of 200 | 0.343, 0.347, 0.340 | 0.294, 0.307, 0.293 | The p99 was 22 to 43% lower |

**A backfill of posts misses 0.5**, and a sender with a fixed number of requests in flight pays for the saving with time. **Live posts have not won back the dock.** The first 24 s flatter us, since a connection docked only after two
posts. We had guessed that halving the syncs would pay for it, but the syncs do not grow with the rate, and what `net/http` does for each request does. In paired profiles of 14 s, serving requests took 7.1 CPU-seconds against 4.0, and the log 1.5 against 2.1.

155 million points of `scada` in large requests took 165, 180 and 171 CPU-seconds with side files, where 0.2.0 took 174 and 195; its third run was stopped after 200 s, and we did not find out why. That is 0.9 M points a CPU-second. The newest window's last
merge comes 20 minutes later, and is not in these figures.

## What is left

The profile of posts is flat. `net/http` outside our handler is 11%, the scheduler 12%, allocation and collection 12 to 18%, applying on three replicas 10%, and parsing and regrouping 8%. An entry's bytes are still
copied once by Raft, twice for its messages and twice on each follower. No one of these is worth a mechanism. The cheap way to backfill is larger requests.
