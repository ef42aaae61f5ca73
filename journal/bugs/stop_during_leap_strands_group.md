# A lone node that is stopped as it goes on from a cut log leaves a group without a leader

State: open
Covers: stop_during_leap_strands_group

**Found by** the model that tested the fixes for a lone node's cut log.

**How it showed.** After `0-synced` was deleted, a kill during the next start's leaps left one group down, in 5 of 5 runs. `admin override` of the node itself mends it, though it exits with 1.

**Cause.** `leapPast` stops the group durably, and then revives it. A group that is stopped never leads, so the next start does not look at it.

**Fix.** None was tried yet. Left to try: while `0-cut-ahead` exists, also leap a group that is stopped.

**Tests.** `TestLoneNodeThatIsKilledAsItLeapsGoesOn` is expected to fail, and was seen to.

**Cost.** None.
