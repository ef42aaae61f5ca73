# What a live week's CPU goes into

**Stands, and misses its target.** A week takes 0.68 of 0.6.1's CPU, and the aim was half.

## The problem

A point is built into a slice about eleven times in its week, over all holders, into levels four times and into tiers twice. At 3 million points a second, each 100 ns of that is a third of a core.

| ns a point of `lines`, from the profile of a live week | Before | The least, by count |
|---|---|---|
| Merges: decoding, leaves and pyramids | 390 | 100: 9 ns for each build, if every step were a vector loop |
| Tiers | 290 | Not counted |
| Levels | 250 | Not counted |
| Parsing, checking and sealing | 160 | 60 |
| Rounds, the scheduler and polling, for only 240 series | About 600 | Next to none in a large fleet |

## What each change gains

These are ns for a point that is built once, in runs of 8 hours or 100 minutes, as the quickest of many on a busy host. Equal builds differ by a fifth. All files keep their bytes.

| `lines`; `mixed`; `scada` | Slice, AVX-512 | Slice, AVX2 | Levels, AVX-512 |
|---|---|---|---|
| Before | 36; 39; 25 | 33; 60; 34 | 60; 53; 38 |
| Hulls by peeling | 22; 30; 20 | 30; 44; 28 | 51; 48; 32 |
| And columns fitted and packed with AVX2, and whole leaves not copied | 19; 26; 18 | 22; 30; 20 | |

A hull was found by listing the records from each end, and then by Andrew's chain. Both were scalar, and the chain's branches are as random as the data.
Now each round drops all points that lie inside their neighbours, eight at a time, and the chain only confirms what is left. **Without vectors, as on ARM64, that is slower than before**: in two noisy runs, slices took 1.0 to 1.3 times as long, and levels 1.05 to 1.9.

| Option | Verdict |
|---|---|
| QuickHull in vectors | Its corners would differ from the portable code's where rounding decides. Not built |
| Both sides of a hull in one list | By count it saves a tenth of the levels' time. Not built |
| No pyramid in runs that the clock will merge | It saves 50 ns now, and every reader would need to know. Not built |
| Tiers only when the window ends | Long charts would read up to a week without them |
| Plain merges once, and sent | 60 ns for 5 bytes between zones, which cost far more |

## The week

`waysin -live 168h -fleet lines -devices 4 -each 4 -groups 1 -every 100s`, once each, begun together on two cores each of a very busy host. The build is `b901de2e`.

| For a point | 0.6.1 | Now | Target |
|---|---|---|---|
| CPU, ns | 2,334 | **1,595** | Half |
| Bytes to disk | 154.6 | 58.1 | 60 |
| Bytes between zones | 91.8 | 23.7 | 30 |

The bytes were met before this work: `e0dee513` gave 58.5 and 23.7, and the older 76 and 34 were from before short runs waited for their levels. That run took 1,794 ns on three cores of a quieter host, with a meter that scraped the nodes twice for each seal.

Ten hours of 12 devices, which build no tier, ran in turn with that build on a quiet machine. Seals and the rest took 585, 621 and 631 ns against 724, 730 and 723.

**What stands in the way** is tiers and levels, at 540 ns, whose profiles are flat: no function has over an eighth. The benchmark's small fleet also adds the same 400 to 600 ns to both releases.

## Bytes that stay

| Target | Why it is missed |
|---|---|
| Lines at rest in 2.0 bytes; they take 2.9 | On an even clock they take 1.41, and the clock and its rows add 0.30. Sieves and pyramids keep a point in six, whose jitter is 25 bits. That is 2.2 with no waste. Any less needs summaries without times, and a chart of one sensor would then [read the clock](shared-clocks.md#not-built) |
| A backfill of `mixed` in 15 bytes | Its three logs take 14, and its three final copies 12. Only a write that skips the log, as a bulk one does, can get there |
