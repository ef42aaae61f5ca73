# One line for writes, and the tick as their unit

This decision stands. [docs/internals/writes.md](../docs/internals/writes.md) has the result, and [express.md](express.md) the sockets' side and the costs.

## The problem

After a 10 s pause of all nodes, ingest never caught up ([K17](bugs/known_k17_posts_never_catch_up.md)). A refusal costs as much as storing a post, and its sender comes back.
The door judged by how long writes took, so each other cause of slowness had its own excuse: a habit, a trickle, pings for distance, a measure of syncs, an allowance for hubs. Refusals were spread out, `Retry-After` grew, and an [outbox](outbox.md) stood beside it all.
Each post also had its own builder, ID, log entry and receipt.

## What replaced that

`write.Line` holds unparsed posts, sorted by a fair turn. It refuses from the far end of that order, and only posts that have waited under 0.9 s. Kept posts are the outbox: they join the same line again.
The hard part was how much to let into the cluster. Each row below is what the simulated floods and slow links said of one more rule. `TestFloods` offers three times the capacity of a cluster that is 25 times slower than it seems.

| Rule | Outcome |
|---|---|
| An opening of 50,000 points a core, which also is the least in an overload | With a node paused, posts ran out of time. All gateways' work gathers at the busiest group, so six openings are one queue |
| Take a write's time while little else is in flight for the distance | Worse: a bystander waited 4.4 s. Each gateway took the others' queue for distance, and they outbid each other |
| Add the quickest write's time, which rises only if all writes stay slow with almost nothing in flight | Kept. A light load over slow links gets through again after a flood |
| The usual rate counts all that was sent, over 3 s | A flood raised its own limit in its first second. It now counts only what did not wait, over 10 s |
| Shrink the limit while the oldest write is far behind | Alone it starved the bystander for 2.9 s, as no room came free. Kept, with modest posts that pass the limit |
| Modest posts share no part with the flood | The bystander's slowest write went from 1.5 to 2.7 s to 0.3 to 0.6 s, on four seeds of six |
| No opening while one group is behind and others are prompt | Ended the timeouts when the busiest node takes over a paused one's groups: 10 seeds of 10, from 3 |
| A light load's rate is scaled up while its meter is new, and a lane that stores nothing lets a light load wait | Together they ended the [refusals after a cold start](bugs/known_k25_slow_links_get_overloaded.md) |

We had wanted one formula. A gateway cannot tell a queue from distance without probing, and with many gateways a probe shows nothing. So `lane.limit` has three cases, though it takes no measure but the posts' own ends.
In that flood the line stores 99 to 122% of what 30 waiting senders get, where the door stored 88 to 117%. The flooder's slowest stored write takes 3 to 6 s, where it took 1.5 to 3.

The limit at first counted posts that waited for a tick, and a burst of 1,000 then took four ticks on an idle cluster. While the limit binds and the cluster is quick, posts now leave at once.

## Joining

- **Replays.** We had believed that a receipt names them. It only counts them. They now travel in the leader's answer, and each replica remembers the latest outside its checkpoints, so no stored format changed. Older leaders do not send them, so joining waits for the version.
- **Parsing late.** A post is parsed when it leaves, so a refused one costs no parsing, and a spoilt load is simply parsed again. The parser's table of names now lasts for a builder, and not for one post.
- **One post must not fail the others.** A delete that overtakes a sender who left, or a closed time, fails a whole part. Its posts then go apart under new IDs. The joined part may have been stored all the same, so they count as senders that left, and fail on any replay.
- **A call for each load.** With one call for a whole burst, a busy leader's share of its cores left the large calls behind for seconds.

## The tick

Three builds at once on four cores, 3,000 `mixed` devices each second under TLS, one run. CPU ns a point, before any seal:

| Tick | Posts | Collectors | Their p50 and p99, ms |
|---|---|---|---|
| 64 ms | 3,082 | 2,299 | 61, 168 |
| **96 ms** | 2,820 | 1,939 | 83, 165 |
| 128 ms | 2,601 | 1,761 | 104, 196 |

The longest leaves too little of the 250 ms that a post may take.

## The backlog of a pause

On eight separate machines, a pause of 10 s was followed by 253,000 refusals. Each device had one post waiting, which is 4 s of the usual load, or 1.8 s of what the cluster stored. The line's bound was 1.5 s.
Each refused device connected to another node, and the generators spent 70 to 85% of their time in the kernel.

A lane now remembers the rate before a stall, and lets that much more wait until it has stored three times the stall's work. In `TestAFleetThatAPausePutBehindIsNotRefused` the refusals went from 1,167 and 1,187 to none.
The catching up took 10.0 and 10.6 s in place of 9.3 and 9.1, as a refusal costs next to nothing there.
Any gap in storing would have been a simpler sign of a stall. But a backfill that rests and resumes has one too, and its excess must be refused early. So the line's sweep runs while it is in use, and notices its own pause.

That was the lesser cause. A second run had metrics over time: for 15 s, five gateways of eight stored under 110,000 points a second each, and two stored over 500,000. The nodes were busy, so we had blamed their capacity.
But the dashboards' own backlog made every write take longer than a standing lane wants. Its limit is the rate times that target, so it shrank in each round trip, down to the least, and queries took the cores that it left.

A lane's limit now never falls below what its usual rate needs, or three times that rate while it has a backlog, for writes of up to 0.74 s. With 0.6 s, one seed of eight still refused a few. The usual rate no longer fades while posts wait, but follows what is sent, downwards only.
With messages 45 ms late after the pause, the simulated fleet had not caught up after 24 s, and now has after 9.8 s. Without the floor of the usual rate, 12% of a steady load was still refused 10 s after a flood.

## A flood's line is short

1.5 s of work at the last rate was 4 s when a seal cut that rate. A flooded lane now refuses its oldest posts and not its newest, so that the wait depends on no rate. [K24](bugs/k24_k26_first_wave.md) has the steps.

## Left to do

- A cluster that stores under about 100,000 points a second for each gateway, and is only a little overloaded, times out for some ten seconds before the line stops trusting a light load.

## How it works in 0.7.0

### The states of the line

- While no write waits for long, writes go as they come, even if each takes over a second. A light load may take any time.
- Once a write has waited 0.6 s, the line **stands**. It then keeps only a quarter of a second's work in the cluster, beyond what the quickest write takes.
- In a **lull** nothing waits, and writes come at under half their rate of the last 3 s. The line then stops standing, and is not flooded for the next second. So the refusals of one burst cause none in the next.

Writes of up to 30,000 points, of up to 240,000, and larger ones each have a lane of their own, so small writes do not wait behind large ones. Writes with a point that may be [offloaded](../docs/internals/offloading.md#when-the-store-fails) have three more, so a store that hangs fills no lane of live writes. If they fill the line's memory, live writes get a quarter more. A bulk write waits for as long as its sender stays, and is never refused once it has begun.

[Clients](../docs/internals/load.md#fairness) get equal shares of the line, and the excess is taken from those who have most waiting. Beside a flood, a client or an address that has nothing waiting does not wait at all.

### Outages, and a rate that changes

An outage is no overload. Writes that wait for a lost node stop counting, up to the rate that was being stored, so they end as `unavailable`.
After a pause or an outage, the line also takes what would have been stored meanwhile, up to 4 s of it, until the cluster has had time to catch up. A fleet that is behind therefore catches up as fast as the cluster can store, whatever it does with `Retry-After`.

Since the line goes by a measured rate, it lags when that rate changes.

- If the rate falls steeply as an overload begins, or a write is so large that it is parsed as it comes, one that was allowed to wait can still get `overloaded` after 8 s.
- Where every write takes seconds, a gateway needs up to a minute to reach its rate after an overload or a steep rise of its load. Meanwhile it refuses what is beyond that.
