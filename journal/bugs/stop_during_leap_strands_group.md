# A lone node that is stopped as it goes on from a cut log left a group without a leader

State: fixed
Covers: stop_during_leap_strands_group

**Found by** the model that tested the fixes for a lone node's cut log.

**How it showed.** After `0-synced` was deleted, a kill during the next start's leaps left one group down, in 5 of 5 runs. `admin override` of the node itself mends it, though it exits with 1.

**Cause.** `leapPast` stops the group durably, and then revives it. A group that is stopped never leads, so the next start does not look at it.

**Fix.** While `0-cut-ahead` exists, the only member also leaps a group that is stopped.
An override whose named nodes all answer, and which finishes an interrupted one, succeeds. Its answer lists them under `stayed`, as they are not removed.

**Tests.** `TestLoneNodeThatIsKilledAsItLeapsGoesOn` and `TestOverrideThatFinishesAnotherSucceeds` failed without the fix. The mutants are `stopped-leap` and `finish-refused`.

**Cost.** A program that takes every successful override for a removal must look at `stayed`.
