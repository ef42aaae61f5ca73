# A store is a disk with a higher price
Status: current. [put-off-tasks](put-off-tasks.md) has the mechanism that both share.

## The problem

A request to an object store takes 30 ms, and one in a hundred takes 300. Read as a disk, a week by `lttb` waited for up to 37 reads in turn, and 90 days by `m4` for over 120.
A call also had only 16 tasks open, so an hour of 200 series went in 25 waves.

## Options

| Design | Verdict |
|---|---|
| A planner that lists each method's reads in advance | It would repeat the sampler's choices for each kind of question, and cannot know where a sieve will miss. Not built |
| Hundreds of parked tasks | Each holds 100 to 500 KiB of scratch memory. Kept only for tasks that are far into their work |
| Fetch each run's stretch whole | Two waits, but a year is 30 MB or more for each series. Not built |
| **The disk's rules with another price, and tasks that are put off** | Chosen. Every choice of what to read asks the file what one more read costs, in bytes |

Four smaller rules came with it.

- Once a sieve's misses have cost as much as the rest of the run, that is read whole. For the three worst series of `mixed` a week's waits fell from 18 to 20 to 13 or 14, for twice the bytes.
- Reads of one file that are within half a price of each other are joined. A week on the grid fell from 43 requests to 16, and 600 short series take 6.
- A piece has at most two offloaded runs, since its misses go in turn while pieces go side by side. We did not time this alone.
- A fold adds to one result, so it cannot begin again. It rehearses its reads first, which repeats some of its work. We did not time this either. Derived series are not rehearsed.

## The price

`experiments/cold -price N -weeks 54`, for twelve `scada` sensors. Cells are KB, requests and waits in turn for one series, without the directory.

| KiB | 7 days | 30 days | 90 days | A year |
|---|---|---|---|---|
| 32 | 429, 8.4, 5.6 | 794, 14, 5.0 | 1,268, 22, 4.8 | 3,640, 130, 6.2 |
| 64 | 451, 8.2, 5.4 | 853, 13, 4.9 | 1,288, 22, 4.7 | 4,096, 122, 6.0 |
| **128** | 523, 7.6, 4.8 | 961, 12, 4.8 | 1,378, 21, 4.5 | 6,602, 94, 5.8 |
| 256 | 838, 6.5, 4.1 | 1,173, 12, 4.6 | 1,562, 21, 4.4 | 9,351, 78, 5.7 |
| 1,024 | 1,210, 3.2, 1.8 | 2,871, 9.2, 2.9 | 6,535, 25, 3.1 | 33,935, 95, 3.4 |

We guessed that the price should be what one request moves in its latency, which is over a megabyte. But hundreds are in flight, so the node's own rate counts. With MinIO and its proxy on the nodes' three cores, a request
took about as long as 100 KB. So we moved from 256 to 128. At that price the worst weeks of `mixed` wait 15 times, and 90 days by `m4` 4 times, reading all their leaves.

## The result

`experiments/offload`, 200 `scada` series with nothing cached, on three cores that the nodes shared with MinIO and the proxy. Those two took two thirds of the CPU, which was the limit. The price was still 256.
Cells have the worst of three dashboards, and three series of each were checked.

| | With the price alone | Now | Requests, MB | Target |
|---|---|---|---|---|
| An hour, any method | 0.95 s | 0.57 to 0.81 s | 440 to 490, 12 | 1 s |
| A day, any method | 1.05 to 2.2 s | 0.61 to 0.84 s. Two earlier ones took 1.01 and 1.06 s, with 850 requests | 490 to 520, 40 | 1 s |
| 7 days, `lttb` | 2.8 s | 2.9 s | 2,016, 230 | 3 s |
| 30 days, `lttb` | 10.5 s | **4.4 s** | 2,619, 290 | 3 s |

Another run on three cores, at `0816d4e8`, gave 0.61, 0.76, 2.0 and 3.4 s for those rows by `lttb`.

**A year was counted and not timed here.** 200 series take about 19,000 requests and 1.3 GB, so 3 s needs a store that gives 6,500 requests and 450 MB a second.

## A year, in spans

`experiments/offload --series 15 --every 4 --days 371 --nodes 1`, with three dashboards for each row. Each row has those above it. The target is 450 requests, which is 6,000 for 200 series.

| | Requests | MB | The slowest, s |
|---|---|---|---|
| 0.6.1, from [spans](spans.md) | 1,551 | 82 | 2.5 |
| Spans | 957 | 39 | 1.6 |
| A long run's coarsest sieve has a copy of the guide and the first leaves | 779 | 36 | 1.2 |
| **Without a copy, a run of few buckets reads its guide only at a miss** | 649 | 31 | 1.2 |

That is about 8,700 for 200 series, so **the target is missed**. The copies add 0.4% to the store.
We had counted on 410, for 13 runs a series. But three of the 15 have 2 to 10 points a second, and stay in weekly runs. Of the traced requests, 314 are sieves with their first leaves, 73 directories, 54 the ranks of the range's ends, and about 100 misses.
One request for each run and each directory would be about 350 already. To go lower, the coarsest sieves of a file would have to lie together, beside its directory.

A look-up that counted the points of offloaded series probed their runs in turn, and took 166 requests for 600 short ones. It now preloads them as a chart does, and takes at most 12.

## Leads

- An hour waits for the directory, the guide and the leaves. Directories and guides on the nodes would leave one wait, and half the requests.

## How it works in 0.7.0

### Prices and preloads

[Offloaded](../docs/internals/offloading.md) slices are read by the same rules, with a higher price.

| | Disk | Store |
|---|---|---|
| Price | 32 KiB | 128 KiB |
| Reads are joined across a gap of | 16 KiB | 64 KiB |
| Longest read | 512 KiB | 2 MiB |
| In flight on a node | 2 MiB, or 64 reads | 32 MiB or half the cache, or 512 requests |

A call first **preloads** all its offloaded slices side by side: their directories, and then those of its runs that take at most two prices. So a chart of sparse series waits for the store twice, however many series it has.
Each 64 neighbouring series in 2 to 8 windows have one reader among their holders, so they share requests and are cached once.

A store has its own queue and its own places for tasks, so a slow one holds up no chart of recent points.
`shardline_slice_remote_reads_total` and `shardline_slice_remote_read_bytes_total` count what charts and merges ask of stores.
