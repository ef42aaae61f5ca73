# With two short holders, a stand-in can hold the whole of a series

State: open

**Found by** the model that fixed [stand_in_of_six_holds_whole_series](stand_in_of_six_holds_whole_series.md).

**How it showed.** Of six nodes, two holders of one window were short of space. Placement gave that window to a node that also had the next.

**Cause.** A seal needs two copies. Two windows in a row take six nodes, so without a spare one, any stand-in for one window holds the other.

**Fix.** None. Without the stand-in, no seal of that window would succeed until a disk had space.
The stand-in is harmless for a span's two inner windows. For the outer ones it would have to give up part of the span beside them, which [is not built](short_holder_leaves_two_copies.md), and would need room on the one holder that is left.

**Tests.** `TestNoStandInForTwoShortHoldersHasTwoWindowsInARow` is expected to fail.

**Cost.** None.
