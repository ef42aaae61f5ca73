# Sharing work between viewers and refreshes
Status: current: no chart is cached. [refreshes](refreshes.md) and [grid-levels](grid-levels.md) later shared work in other ways.

## The question

Slices never change and workers keep no state, so a worker's answer is a function of its question and its files. A cache of answers needs no invalidation. Would it pay?

## What was measured

`experiments/sharing` refreshes one chart 360 times, 10 s apart, over a range that slides and keeps its length, with 7-day slices and an unlimited cache. The signal is the noisy walk. Vibration saved the same share, within a point.

| Method | Range | Work saved | µs a refresh: no cache | cache |
|---|---|---|---|---|
| `lttb-time` | 1 day | 0% | 237 | 241 |
| `lttb-time` | 7 days | 0% | 1,060 | 802 |
| `lttb-time` | 30 days | 69% | 1,180 | 317 |
| `lttb-time` | 89 days | 85% | 1,284 | 216 |
| `lttb` | 1 to 89 days | 0% | 134-1,439 | 132-1,718 |
| `m4` | 1 to 89 days | 0% | 186-1,366 | 203-1,506 |

Differences in time where no work was saved are the machine's noise.

- `lttb` and `m4` share nothing. One more point, or a start 10 s later, moves every bucket's edges.
- `lttb-time` shares each slice that lies wholly in the range. The moving start changes the first picks, but the walk meets the old one within the first slice, so later questions repeat exactly.
- A day or a week has no whole slice, and those are most dashboards.
- Merging identical requests that are in flight would share only between viewers with the same range to the nanosecond and the same snapshot. That was not built.

## The choice

No cache. It would help only live `lttb-time` charts of a month or more, and would take memory from the page cache, which helps every query. No published figure relies on shared work. If such dashboards become common, the key is in the experiment: the
files, the series, the grid's step and the question's bytes. Finer keys, for runs of buckets within a slice, would extend it to short ranges.

We had guessed that the anchor would spoil the cache for every slice after the first. It does not, even on the zig-zag.
