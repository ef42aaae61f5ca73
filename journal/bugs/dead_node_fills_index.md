# A rebuild overfilled the indexes, and new series were refused for good

State: fixed

**Found by** a tester of release 0.6.1, a model.

**How it showed.** With one of three zones dead, indexes went from 0.77 to 1.12, and new turbines got 400 `no_room`. Removing six of nine nodes exited with 0 and left 2.35.

**Cause.** A node divides its memory by the replicas that it has, and placement never asked whether their indexes fit.

**Fix.** See [rebuilds-and-indexes](../rebuilds-and-indexes.md).

**Tests.** `TestNoRebuildOverfillsAnIndex` against a model, `TestADeadNodeGetsNoNewSeriesRefusedForGood` and `TestARemovalThatWouldOverfillAnIndexIsRefused`; the mutants of `indexes.sh`.
