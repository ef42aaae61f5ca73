# From a request's text to its parts
Status: current. It follows [expected-keys](expected-keys.md).

## The problem

A quarter of a fleet posts within 50 ms, so each step of a post is on the path of the slowest ones. In a profile of three nodes under posts of 300 points, the work for each point and request was about a third of the CPU.

| Share of the nodes' CPU, % | Sockets | Parsing and splitting | The check | Applying | The collector | Logs, Raft, calls and the scheduler |
|---|---|---|---|---|---|---|
| Posts of `mixed` each 4 s, with the changes below | 9 | 9 | 5 | 4 | 8 | About 55 |

A backfill of `scada` took 1,839 ns a point against 1,809 in 0.6.1, in one run each on a busy host. The leader's check of [coded rows](coded-rows.md) is what it pays for a seventh fewer bytes, and that stays.

## What each change gains

`BenchmarkCrowd` in `internal/storage/state` joins 50 posts of 4 s. The figures are ns a point for `mixed`; `scada`; `lines`, from one run of both builds side by side.

| Change | Step | Before | After |
|---|---|---|---|
| A device's strips are sorted by counting. Linked lists mispredicted a branch for each line and column | Splitting | 74; 47; 45 | 48; 40; 34 |
| A part's posts are found from its devices' visits, where all its points were sorted again. That is needed when parts land apart | Landing | 36; 26; 25 | 1 |
| The scanner asks for the text a kilobyte ahead, since a post has left the cache by its tick | Parsing | 78; 52; 45 | 53; 39; 44 |

These have reading and splitting together, as the least of nine runs, since the host made runs differ threefold. The medians gain 10 to 31% for posts, 6 to 20 for collectors, 1 to 34 for remote write and 24 to 34 for Arrow.

| ns a point | Before | After |
|---|---|---|
| Posts | 83; 50; 47 | 59; 45; 41 |
| Collectors of 40 devices | 91; 66; 57 | 78; 63; 49 |
| Remote write | 112; 91; 83 | 99; 88; 78 |
| Arrow, whose reader and Builder now expect the last row's device | 426; 264; 225 | 242; 194; 168 |

So a post of `mixed` saves 25 to 60 ns a point, of about 1,000. **That is far from the limit of 308**, and most of the rest is the cost of the logs' rounds.

Around a seal, a node allocated over a kilobyte for each series. Its lists of runs and entries now double, and chunks of new files use recycled buffers. That was not timed.

## What lost

| Design | Outcome |
|---|---|
| Asking for the text with `PREFETCHNTA`, to keep the Builder in the cache | 58 ns against 53 |
| Remote write compares a sample's labels with the last one's before it walks them | 52 ns against 54, and taken out again |

## Leads

- Packing short columns is half of splitting. A vector loop for up to 16 points might save 15 ns, by count.
- With a short tick a part has one or two devices. Its table of names then costs about 10 ns a point to write, read and look up, by count.
- Go's monitor thread took 5 to 10% of the nodes' CPU, as each ordinary system call of the log sets it polling.
