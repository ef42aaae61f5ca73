# An upgrade stops the queries of a cluster whose restore once failed

State: fixed
Covers: upgrade_after_failed_restore_stops_queries

**Found by** the model that tested the fixes to deletes and backups, in this round.

**How it showed.** A restore under 0.4.0 lacked a file, and the cluster went into service all the same. Each upgraded node passed `/ready`, and refused every query.

**Cause.** The fix of known_k35_partial_during_restore does not ask how old the unfinished restore is.

**Fix.** The refusal is right: those answers are partial, and nobody has accepted that. What was missing is the step before the upgrade, which the manual and the changelog now give. No code changed.

**Tests.** `TestQueriesFailUntilARestoreIsWholeOrAbandoned` shows the refusal and its cure.

**Cost.** An operator who skips the step has no queries until `restore --abandon`.
