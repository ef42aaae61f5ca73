# With one of six disks short, a stand-in held the whole of a series

State: fixed
Covers: stand_in_of_six_holds_whole_series

Found by a tester, a model, in the fix of [stand_in_holds_whole_series](stand_in_holds_whole_series.md). No release had it.

**How it showed.** 12 of 12 series of two windows lay whole on one node.

**Cause.** Two windows in a row take six nodes, so any stand-in for one holds the other.

**Fix.** Such a node stands in only if two holders are short, when no seal could succeed without it. With one, a new slice has two copies until that disk has space, as in 0.6.0.

**Tests.** `TestNoStandInHoldsAWholeSeries` now asks for the whole promise from four nodes on, and for a stand-in only from eight. `TestARepairGoesRoundAShortHolder` demanded the faulty stand-in of six nodes, and now has eight. `TestTheThirdCopyOfSixNodesWaitsForItsShortHolder` covers six.

**Cost.** Below eight nodes, a window with one full holder and one that is down cannot be sealed until the latter returns or is dead, as in 0.6.0. With two short holders, a stand-in may still have two windows in a row.
