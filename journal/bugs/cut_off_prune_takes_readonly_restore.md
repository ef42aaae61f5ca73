# A prune on a cut-off node deleted the backup that a read-only restore was reading

State: fixed
Covers: cut_off_prune_takes_readonly_restore

**Found by** the model that tested the fix for read-only restores.

**How it showed.** The node's connections to its peers were reset. Its prune dropped the backup, and the restore failed with 13 files missing.

**Cause.** The prune took no answer for no reader, and ended before the guard for cut-off nodes fired.

**Fix.** From cluster version 4 on, a prune needs answers from most of the live nodes. Otherwise it fails with 503 before it deletes anything.

**Tests.** `TestAPruneThatHearsTooFewNodesIsRefused` failed without the fix.

**Cost.** No prune while half of the nodes are silent.
