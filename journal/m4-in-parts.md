# Send stored pages as parts of an m4 line
Status: current.

## The problem

By `m4` on the grid, a day took 1.6 times an hour's CPU, where 1.5 is allowed. A profile of 200 `scada` series showed two causes. The 43% that are too slow for a level took 44% of a day's CPU, mostly in
searching for edges and in mispredicted comparisons. The others had their pages decoded, only to be encoded again in the same format.

All figures are from one host with a load average of 110 to 300, so only those that were taken in turn compare.

## Slow series

`go test ./internal/sampling/stitch -bench Columns`: µs for a day of one series, the least of five runs.

| Points in a column | 6 | 8 | 15 | 30 |
|---|---|---|---|---|
| Before | 117 | 143 | 165 | 118 |
| Extremes with no branch on a value, alone | 75 | 101 | 128 | 119 |
| Decode all and reduce in one pass, alone | 87 | 118 | 148 | 110 |
| **Both** | **51** | **62** | **91** | **116** |

Both in one Go loop took up to 293 µs for long columns, in an earlier series of runs. The compiler makes no conditional move whose result becomes an address, so it needs a function of its own.
These changes make an hour cheaper too, so they hardly moved the ratio.

## Pages

| Design | What we found |
|---|---|
| Parts of any length, wherever a page can pass (`experiments/summaries/free-parts.patch`, on `bcbe4c1`) | CPU ms for an hour, a day and a week went from 16.7, 24.5 and 26.0 to 16.8, 21.9 and 18.8. But a line's bytes then depend on who has which level, and equal answers must have equal bytes |
| Parts that end with pages | By arithmetic, no page of a 90-day chart would pass, since it takes 16 days and a run has 7 |
| **Parts that end with pages and with weeks** | The cuts depend only on the step. Every writer makes them, and a page passes if it is all that lies between two |

No stored format changed. With slices of another length fewer pages pass, and they are decoded as before. A chart that asks for gaps still decodes its pages, and saves only the encoding.

## Together

CPU ms of four nodes for 200 `scada` series, beside live writes. Two clusters with the same nine days were asked in turn, 12 dashboards at a time, and each figure is a median of 10 to 25 turns.
The later build (`f7b7d1e`) also has an hour's other changes to the repository.

| | Before: hour, day, week | Ratio | After | Ratio |
|---|---|---|---|---|
| `m4`, ending 12 hours ago | 22.2, 29.7, 29.9 | 1.35 | 18.5, 20.5, 20.0 | 1.11 |
| | 22.0, 28.0, 29.0 | 1.32 | 17.2, 19.8, 18.7 | 1.15 |
| `m4`, live, long after a seal | 31.7, 41.2, 39.0 | 1.30 | 20.7, 29.7, 28.9 | 1.44 |
| | 29.1, 34.8, 33.5 | 1.20 | 20.5, 25.2, 24.4 | 1.23 |
| `m4`, live, just after a seal | 23.3, 36.5, 34.8 | **1.56** | 16.4, 28.3, 25.5 | **1.72** |
| | 24.0, 37.6, 34.7 | **1.56** | 17.7, 28.2, 26.2 | **1.59** |
| | 24.2, 38.3, 36.0 | **1.58** | 17.4, 28.1, 27.3 | **1.61** |
| The same with gaps | 28.3, 42.7, 39.7 | **1.51** | 22.3, 35.9, 33.7 | **1.61** |
| `lttb-time`, ending 12 hours ago | 18.2, 18.6, 16.9 | 1.02 | 17.0, 18.5, 16.5 | 1.09 |
| | 16.0, 17.5, 15.3 | 1.09 | 16.2, 17.2, 15.5 | 1.06 |
| `lttb-time`, live, just after a seal | 21.3, 36.7, 31.3 | **1.72** | 21.4, 35.8, 30.7 | **1.68** |

A day or a week by `m4` costs 15 to 35% less. **The ratio still misses for live charts just after a seal, by both methods.** Those runs were three hours after a window's edge, so a day's slow series had several pieces,
and 6% of the series took a detour by `lttb-time`. We did not separate the edge from the young runs. Ranges of 30 and 90 days were not measured on a cluster.

A replica drew a 90-day line of `mixed` in 76, 49 and 79 µs, against 250, 89 and 174 before (`-bench Draw/mixed/m4`). Its p99 under 700 users was not measured again.
