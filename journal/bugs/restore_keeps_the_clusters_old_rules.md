# A restore into an emptied cluster ignores the backup's rules

State: fixed

**Found by** a tester of the operator's tools, a model.

**How it showed.** After a drill with `--no-notify`, a restore with `--notify` into the same cluster paged nobody, and the other way round it paged. Rules that the cluster had deleted did not come back, so points could expire with no statistics. Each restore exited with 0.

**Cause.** Any trace of a name in the cluster won over the backup's rule, even that of a deleted one.

**Fix.** The backup's rule takes its name unless one runs there. One that runs stays, and the restore says so. If it would not page as the operator has asked, the restore is refused before it changes anything.
So a rule that is deleted between two runs of an unfinished restore comes back. Nothing stored tells that from a delete before the first.

**Test.** `TestARestoreIntoAnEmptiedClusterBringsTheRulesAsAsked`. The tester's script expects the backup's rule to replace one that runs, and now gets the refusal there.
