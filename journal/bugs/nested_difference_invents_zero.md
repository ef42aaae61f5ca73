# Two of this round's InfluxQL fixes gave wrong first rows

State: fixed
Covers: nested_difference_invents_zero, wildcard_misses_look_back

**Found by** the model that tested the fixes to InfluxQL and the page, in this round.

**How it showed.** The second difference of a steady meter began with -999,939. And `difference(count(/diesel/))` had no rows on a Monday, for a field whose last points were on the Sunday.

**Cause.** Nested transformations now read one window back, as InfluxDB does, but still filled two, so a window that was never read counted as empty. InfluxDB does the same. And a wildcard took the fields of the range's weeks, without the window before it.

**Fix.** Only windows that were read are filled, and the manual lists that difference. A wildcard's weeks include the window that is looked back to.

**Tests.** `TestWhatATransformationLooksBackTo`, three of whose four statements failed before the fix.

**Cost.** None.

The comparison with influxd first gave all nested statements `fill(none)`, which a second reader, a model, found too loose. It now lets InfluxDB have one more first value for each window that it fills unread, and compares all the rest. Only where that value would change the others, under `LIMIT` or a later `cumulative_sum`, does it use `fill(none)`.
It also took null for `""` in any cell. It now does so only for a tag of a subquery, which the manual lists.
