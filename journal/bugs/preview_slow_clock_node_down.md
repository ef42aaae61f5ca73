# The new count of a retention change could be too low

State: fixed
Covers: preview_slow_clock_node_down, lone_clock_preview_counts_nothing

**Found by** the model that tested the fixes to deletes and backups, in this round.

**How it showed.** With one slow clock and one node down, or on a lone node whose clock had been set forward, a change counted nothing and needed no `--yes`. 700 of 1,000 points went once the node was back, or had restarted. This round's fixes to the preview's clock and to K7 had caused it.

**Cause.** The count used the time that expiry does, which errs early. A count must err late.

**Fix.** It uses the latest time that a majority may agree on.

**Tests.** `TestAPreviewBesideASlowClockAndASilentNodeCountsAll` and `TestAPreviewCountsByALoneClockThatHasJumped`, under the mutant `count-latest`.

**Cost.** With a node down and another's clock fast, a count is too high.
