# Heads of device rows
Status: current, but most rows are now [coded](coded-rows.md). It follows [head-layout](head-layout.md), whose fragments remain for small devices, and for rows that are taken apart.

## The problem

Applying writes was 47% of a backfill of `scada`, and half of that was the search for duplicates after requests had overtaken each other. The leader's check and the plans of seals were 9% more.
Each of three replicas decoded every column, and touched about four cache lines for it.

## Options

`BenchmarkFleets` in `internal/storage/state` has both of the designs that remain. These are nanoseconds a point for `mixed` / `scada` / `wide`, from single runs on a busy host, which differ by a fifth.

| Design | Leader's check | Applying, on each replica | Plan and entry of a seal, on each | Bytes a point |
|---|---|---|---|---|
| A head for each series | 58 / 31 / 32 | 109 / 61 / 64 | 49 / 12 / 8 | 7.3 / 4.6 / 7.0 |
| Each replica makes rows from the part, in a run that also defined the series | 64 / 30 / 26 | 80 / 49 / 36 | 35 / 25 / 18 | 8.1 / 5.5 / 4.9 |
| **The leader makes rows, and logs them** | 70 / 40 / 37 | 16 / 12 / 10 | 5 / 4 / 4 | 8.1 / 4.9 / 4.9 |

Not built:

- **The gateway makes rows.** By arithmetic it saves 30 ns more. But it does not know the places of a device's series, the leader would no longer validate what it logs, and halving and upgrades would need the format too.
- **Rows as a local matter**, with checkpoints and audits still by series. No format would change, but each checkpoint would turn all rows into columns under the state's lock, for an estimated 200 ms in a large group.
- **Columns at a device's first query.** The directory made it needless.
- **Memory outside Go's heap.** Rows hold no pointers. What the collector marks is the index: with a million series in 4 GiB it takes a seventh of the CPU, mostly on pointers.

A seal keeps the index that wrote each point. For rows that is a **tally** of each place's count in each row, made row by row. Walking by series cost the 25 ns of the second line.

## What dashboards pay

| Nanoseconds for each unsealed point | One series of each of 200 devices | All series of three |
|---|---|---|
| A head for each series | 48 / 31 / 32 | 45 / 16 / 10 |
| Rows, in memory that a group shares | 66 / 48 / 93 | 35 / 27 / 26 |
| Up to eight rows of a device together, and no decoding of shared times | 49 / 38 / 52 | 28 / 21 / 19 |

So `wide` pays up to 20 ns a point, or 0.6 ms for 200 series, and `mixed` gains. Two clusters of three nodes, with rows and without, then ran side by side for 330 s, with 200 `scada` devices and 30 dashboards a second over the last hour.
With rows a dashboard took 16.9 ms of CPU against 16.6, the median wait was 5.4 ms in both, and p99 was 18.7 against 17.9.

## Backfills

Three nodes on four cores, 200 devices, in CPU-seconds until the nodes were idle. The commands are `bench --load-only --lines ORDER`, with `--fleet scada --history 80m --workers 16` or `--fleet wide --history 1h --workers 8`.

| Three runs each, in turn | `scada` | `wide` | `wide`, shuffled |
|---|---|---|---|
| 0.5.0, on a disk, beside three other clusters on a quiet host | 111, 93, 89 | 62, 64, 59 | 381, 354, 342 |
| `f03b5f3f`, likewise | 60, 66, 60 | 59, 62, 58 | 150, 176, 162 |
| 0.5.0, in memory, on cores shared with the generator | 85, 94, 80 | 53, 56, 53 | |
| With large late requests no longer joined, likewise | 56, 57, 58 | 46, 42, 46 | 58, 63, 66 |

The target for a backfill in order was half of 0.5.0's, and is missed. Applying is now 7% of `scada`, the check 8%, splitting 7%, parsing 5%, seals 11%, and merges and levels 8%. The rest is mostly messages, Raft and the scheduler, as each request makes an entry in each of 12 groups.
With all its requests on the tick of 64 ms, `scada` took 40 CPU-seconds against 52, and 16% longer. On idle cores 16 senders would be held to 3.75 million points a second, so we left that out.

What each change gave a shuffled backfill, in single runs:

| Change | Before | After |
|---|---|---|
| Rows, on `scada` for 40 minutes | 70 | 54 |
| A file's set of times sized by its points and fetched sooner, with a span for each loose write: `scada` / `wide` | 54 / 293 | 41 / 66 |
| Gateways join no large late requests, on `wide` | 158 | 70 |

A thousand series on a random half of the same ticks need a grid for every four ticks or so. The limit was one for six distinct times, so such a file got spans, which ruled out little.
Joining made one row of two requests, whose span then covered the others.

## Memory

Three nodes of 1,365 MiB take a million `mixed` series from collectors with no refusal, and peak at 3.4 to 3.5 GiB together. The longest run was 200 s. But 0.5.0 did the same for 70 s: what a small `--memory` costs is short runs, and the merges that follow.
In those 70 s, p99 of writes was 92 to 113 ms against 172 to 287, and CPU 195 to 207 s against 225 to 246.

With fixed shares each group sealed every 21 s or so, and with loans every 47 s. `TestLoansLengthenRunsWithinTheNodesMemory` models them. Our guess was twice the run, and the model gives 1.5 to 1.65 times, as heads that began together part slowly.
On four cores that the generator shared, p99 of writes was 0.7 s in the run without loans and 2.8 s in the one with them, which also had dashboards and another gateway. We did not find which of those it was.

900,000 one-field devices on three nodes of 2.5 GiB were stored with no refusal for 70 s, also by 0.5.0, and 300,000 on 1,365 MiB for 220 s. They have no rows.

## Checks

The history check has boards of 10 fields and sheets of 18 beside those of two, and the simulation of deletes runs such sheets too. A sheet's further series are twins, which every request treats alike, so its judge still searches sixteen tags.

## Wrong guesses

- That a replica could make a row for 15 ns a column. It took over 100.
- That a forgotten series could make the open seal stale. Sweeps can come often enough to starve it, so the seal is planned anew.
- That a row's types are nearly always its series'. Every series of an earlier release is a float, and goes on getting integers.

## Leads

- Each series' record is an object with three pointers to it and three from it. Lists of IDs would lessen marking.
- A follower's entry is copied from the frame, by the decoder, and into its row. Copies of the state were about 13% of all bytes allocated with a million series.
- Text: a block of values describes itself, so a row can hold one once `packed.ValuesSize` knows it. Simpler is to keep text out of rows, as `shortener.add` does with columns that repeat a time. `typeBits` is only for integers.
- Shuffled posts of single devices still pay for probes, as a file's set is the union over its devices.
