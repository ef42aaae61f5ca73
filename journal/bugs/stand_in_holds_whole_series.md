# A stand-in for a full disk held the whole of a series

State: fixed
Covers: stand_in_holds_whole_series

Found by a tester, a model, in the fix of [two_short_holders_stop_writes](two_short_holders_stop_writes.md). No release had it.

**How it showed.** With one of ten nodes short of space, 4 of 12 series of two windows lay whole on one node.

**Cause.** Stand-ins were drawn from all nodes, also from the holders of the windows before and after.

**Fix.** They come from the window's own side first, and from those holders last, in turn. A node that is short of space then counts as one node fewer.

**Tests.** `TestNoStandInHoldsAWholeSeries`.

**Cost.** In a cluster of six or seven, a side may have no node to spare. A stand-in there could then have two windows in a row, which is [stand_in_of_six_holds_whole_series](stand_in_of_six_holds_whole_series.md).
