# Exact aggregates, last values and neighbours
Status: current. [folds](folds.md) adds totals over groups of series, and [grid-levels](grid-levels.md) stored windows.

## Problem

The mean of 200 turbines took 6 s by export, against 32 ms to chart them. The pyramid already had counts, extremes and exact sums.
The aims: 1,500 windows for the cost of an `m4` chart, one window for a tenth of it, and 240,000 last values within a second.

## Where sums are rounded

An exact sum takes about 20 bytes on ordinary data and up to 330 on random bits, so sending one for every window would make the bill
depend on the values. But only a piece's first and last window can go on in another piece. Those travel exact, and the rest are
rounded beside the points. Rounding is long division on the total's own digits, with no `math/big`; it is 2 to 5% of the CPU.

## Cost against m4

CPU ms for 200 series of 90 days on one node, medians of 3 on a busy machine:

| Request | First version | One cover for sums and extremes, no sums of times, leaves prefetched |
|---|---|---|
| `m4` | 235 | 248 |
| 1,500 windows, `mean` | 240 | 223 |
| 1,500 windows, `min` and `max` | 280 | 254 |
| 1,500 windows, `last` | 203 | 136 |
| 1,500 windows, all seven | 560 | 437 |
| One window, all seven | 12 | 11 |

We had assumed that sums would ride along with `m4` for nothing. They do not: `m4` decodes a few points of the leaf at each edge, and a sum
needs that whole leaf and a page of sums too. So either half costs about one `m4`, and both cost 1.8. The profile is flat, with no
function above 8%. Sums for parts of a leaf would close the gap, and make every file larger; we did not try them.

## 240,000 series in 64 MiB

That is 279 bytes a series. A chart bills 1 KiB, and a decoded plan alone is over 200. So an aggregate's plans stay encoded until their
wave, a run of one device's series names it once, and all series share one table of columns. The bill comes to 147 bytes a series.

For `last`, the replica starts each view at the latest time that it knows to have a point, so it decodes one fragment of the head and
lists no older run. The point travels in the plan, and the gateway finishes the series with no second round. On 6 nodes that takes 0.45 s
under ingest, of which the gateway's sort is about 0.1 s.

A series whose newest point is sealed needs its file, and 240,000 of those take 0.87 s warm. That includes a live series between a seal
and its next point. Keeping the sealed value in the index would cost 16 bytes or more a series on every replica, and must be undone by
deletes, bulk loads and relaxed retention. We did not build it.

## Neighbours

They are `last` before the range and `first` after it, run as queries of their own on the chart's snapshot and permit. Widening the
chart's own plan would save two to four rounds, but every method, the gaps and the refreshes would have to ignore the extra segments.
Deletes also mean that the nearest run may have no visible point, which the aggregate's plan already allows for.

A chart can now fail for data outside its range. The page then asks again without neighbours.
