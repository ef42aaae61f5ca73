# InfluxQL's grid samples left out the first and last points

State: fixed
Covers: known_k11_influxql_grid_drops_ends

Known from the project's records, as K11.

**How it showed.** A line of `lttb_grid` or `m4_grid` began or ended up to two steps short, and a spike in a cut column could be missing.

**Cause.** The grid's picks are those of a wider range, and were only clipped.

**Fix.** `fitToRange` adds the range's first and last point, and for M4 the four points of each cut column, from a fold at the same snapshot. The API's grid is unchanged.

**Tests.** `TestGridSamplesKeepTheEndsAndExtremesOfTheirRange`. `TestInfluxQLClipsTheGridToWhere` had the bug in its expected rows, and expects the exact new ones.

**Cost.** One more fold for each field of `lttb_grid`, and two for `m4_grid`, which read the slices at the range's ends.
