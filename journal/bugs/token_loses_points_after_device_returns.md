# A token lost points when their device came back to a group

State: fixed

**Found by** a model that tested release 0.6.0 on real processes.

**How it showed.** Under a retention rule, the label was changed and changed back. A token from seconds before then counted fewer points, with a 200.

**Cause.** `Align` raised a series' cut-off to the giver's and ended no era, so the group's earlier snapshots read the raised one. It also skipped a series that had expired whole, whose expired times could then be written again.

**Fix.** The first `Align` of a transfer that raises a cut-off ends an era. One is enough, as no snapshot reads the copies meanwhile. `Ready` brings the givers' cut-offs, and closes those times to new series. Both need cluster version 6.

**Tests.** `TestADeviceThatReturnsChangesNoEarlierSnapshot` and `TestASeriesThatHasExpiredWholeKeepsItsCutoffInATransfer` fail under the mutants `align-era` and `ready-cutoffs`.

**Cost.** A taker visits its series twice more in a transfer, and each `Retain` once more. If most of a giver's clocks were ahead, its takers also refuse those times for new series until `admin retention --reset`.

**What failed.** Two designs were dropped on paper. An era for each `Align` takes memory by the square of the series. Defining the expired series in the taker lasts only until the next sweep forgets it.
