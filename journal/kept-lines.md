# Keep the grid's lines, and borrow young runs
Status: current. It follows [drawn-at-home](drawn-at-home.md), whose background copies of short runs it replaces.

## The problem

200 lines of 89 days on the grid took 20 to 29 ms of CPU on one node, by the machine, where touching and sending their bytes takes about 3.6. Half of it went on reading and decoding the same pages for each chart.

Each seal also cost a second round. Its runs are too short for levels and lie on other nodes, and a replica copied them only after two charts had gone without. On six nodes the first chart after a seal took 70 to 110 ms of CPU, and each replica paid that twice.

## What is kept, and what proves it right

| Design | Verdict |
|---|---|
| Finished lines, keyed by their whole plan | A prototype halved a board's CPU, but only as its heads changed once a minute. Any write makes it miss |
| Lines that the log's changes invalidate, as a refresh finds them | Not built. It would outlast merges, but must be right about deletes, floors, splits, restores and reigns, and serves no earlier snapshot |
| Picks by page of the grid, with a front that meets them | Not built. A panned chart would gain too. But blocks count from a line's first point, so it would be decoded and encoded again, for about half of a drawing |
| `lttb-time` in parts, as `m4` is | Not built. It changes the public format, to save one drawing in 32 steps |
| **A walk that is suspended after the last sealed run, under a hash of the runs** | It cannot be stale, and the next chart reads no file |

The suspended walk has the last two cells as outlines and sums. Without them the tail would read up to three hours of points, from several files.

**A line is kept from its second look.** Keeping from the first made a line that is never seen again take 24 ms a board in place of 19.5, for hulls, allocation and page faults. A first look now leaves a note of about 200 bytes.

## A seal

| Design | Verdict |
|---|---|
| Seal onto the replicas, and move slices to their holders when they merge | Not built. It costs nothing and would help classic charts too, so it is the best lead. But it changes placement and repair, and merged runs can be short as well |
| Replicas fetch all short slices | Not built. By arithmetic, a node with 1.7 million series would hold up to 17 GB for them |
| **A replica borrows what a chart lacks, at once** | One round. The groups of a call share one call to each holder |

We had once turned this down, as it nests one set of hedges in another. It is safe now because it uses the same scattering with a budget of its own, and gives up after 60 ms, when the second round still answers.
**It is still a hop:** the first chart after a seal waits for it, at each replica, and a board that is opened less often than its groups seal always does.

## Results

`go run -C experiments ./kept PROGRAM --dir DIR --turns 14`, and with `--nodes 6`. Each board is another 20 of 100 turbines over about 89 days by `lttb-time`, and points come between the turns.
The figures are CPU ms of all nodes, their background work included, as the medians of three runs in turn at `a2ed915`. All answers equalled those of 0.5.0, and 78 lines a run matched the reference.

| 200 lines | One node: 0.5.0 | After | Six nodes: 0.5.0 | After |
|---|---|---|---|---|
| Charted twice or more | 27, 24, 24 | **9.6, 9.9, 8.2** | 41, 31, 33 | 22, 19, 22 |
| The same, after 12 seals | 25, 26, 26 | 10.2, 11.6, 10.1 | 39, 41, 39 | 24, 24, 21 |
| Not kept, files cached | 25, 26, 25 | **26, 26, 26** | 35, 35, 34 | 37, 35, 34 |
| Charted once, and now being kept | 25, 25, 24 | 28, 29, 29 | 74, 47, 46 | 36, 48, 44 |
| Panned to anywhere, 67 days | 20, 18, 18 | 18, 18, 17 | 35, 24, 23 | 25, 23, 23 |
| Never charted, from disk | 47, 45, 38 | 43, 41, 44 | 82, 75, 57 | 70, 67, 71 |
| The first after a seal | 46, 48, 42 | 23, 26, 23 | 94, 94, 94 | 46, 46, 52 |

After a seal, six nodes took two rounds and five calls, and now take one round, two calls, and two more to borrow. **Lines that are not kept gained nothing, and miss their 20 ms.**
An earlier series at `5d20eb7` ran on a host where 0.5.0 took 20 to 21 ms. Kept lines then took 7.1, 8.5 and 7.4; for a day 5 to 7, against 8 to 11; and by `m4` 10 to 12, against 15 to 17.

Later a board came to check each page of a side file's index once, and to divide decimals in vectors. Together they took lines that are not kept from 18.6, 18.8 and 19.3 ms to 18.7, 17.8 and 18.5 (`--only 'No line'`), where the profile had promised a tenth.
That host was faster. On a like one, beside other clusters, 0.5.0 took 20.4, 17.7 and 16.2 ms, and `c27eefcc` 20.4, 18.5 and 18.7. So such lines are under 20 ms there, but **no cheaper than they were**.

## Wrong guesses

- The first measure ended its history in the past. The nodes took the live points for a backfill and put off their side files, so one node took three rounds and 52 ms.
- A group that waits for its loans keeps its describer. The next group still read its series into the old one's memory, and the simulation found the wrong lines at its first seeds.
- We expected one large cost in a drawing from the levels. A profile has 4 ms in scanning side files, 4 in decoding pages, 1.7 in the walk and 1.3 in encoding, much of it waiting for memory.

## What is left

- A start that retention cuts is never drawn at a replica, so it is never kept. The cut-off moves each minute, and its front needs raw points. A front from the holder that meets a kept line would mend that.
- Series with no level of the step still take a second round: 43% of `scada` for a day, and all for an hour. Lending a span of a run, and suspending the classic sampler's walk, would let them be kept too.
- A merge of long runs costs a second round until its side file is built, and then one drawing.

## How it works in 0.7.0

### What a kept line has

A replica keeps each line that it draws for the second time, as far as the series is sealed. The next chart of that series with the same method, step, start and `gaps` copies those bytes, and draws only the newer runs and the head. It reads no file, whatever other
series it asks for. A live chart's start moves once in 32 steps, and its line is then drawn from the levels once more.

A kept line has its encoded blocks or parts up to the last **settled** pick, its gaps and its count. For `lttb-time` it also has the outlines and sums of its last two cells, whose picks later points can still change. That is about 6 KB, or 18 by `m4`.
Kept lines take a quarter of the [memory for copies](../docs/reference/operations.md#memory-and-cores), and the least recently used go first.
