# Keep each level once
Status: current. It goes on from [price-of-levels](price-of-levels.md).

## The problem

A weather series has about 0.55 bytes of times and values for a point, and had 1.5 of side files and overviews. All its levels are coarse, so the overview repeated the whole side file.

## Options

A week of such a series has 1,200 bytes of levels: 310, 240, 170, 140, 130 and 120 of picks for steps from an hour to a day, and 120 of extremes.

| Option | Verdict |
|---|---|
| Fewer levels, or raw points in their place | Each slows some chart, as the earlier entry found |
| Tighter pages | Three quarters of a page is its points. Not built |
| Copy overviews between replicas | Each replica gathers at its own times, so taking another's could lose levels. Not built |
| **Write a side file again without what its overview has** | Chosen. Charts read the overview as before |

A replica that lacks a trimmed file gets it put together again, which costs the giver a pass over the overview for each slice. So a file is trimmed only if that saves two fifths of it, and dense series keep their
repeated tenth. The latest window is left alone, as its slices are soon merged. If all replicas lose an overview, the levels are built from the points.

An offloaded slice drops its levels of under 7 minutes by the same code. A file's name says what it lacks. Nothing is trimmed until the cluster's version has risen, as an older replica could not ask for the whole.

## The result

20 series of the weather station, 3 million points on one node, one run each. Bytes for a point:

| | Slices | Side files | Overviews | Both |
|---|---|---|---|---|
| 0.5.0 | 0.93 | 0.74 | 0.72 | 1.46 |
| Now | 0.93 | 0.04 | 0.72 | **0.76** |

That is less than the slices, but still 1.4 times the bare times and values. The next step would be levels that span several runs, since a week has only 7 cells of a day, and two or more of them are borders.
