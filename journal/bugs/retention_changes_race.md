# A change of retention was not the one that had been counted

State: fixed
Covers: retention_changes_race, rule_during_restore

**Found by** the model that followed the open leads.

**How it showed.** Two commands at once each counted no loss, and together deleted 700 of 1,000 points. A rule that was set just after a restore began counted nothing, as no
point had arrived, and the restore exited 0 with 28% of its points.

**Cause.** The preview and the change were two requests with nothing between them, and neither looked at an unfinished restore.

**Fix.** A preview returns a `basis`, which is a hash of the rules, their version and the restore's state. The command sends it with the change, and the edit of the topology
refuses another. The command then counts again. The same edit refuses a change while a full restore is unfinished, but for taking out a rule where that can cost no point.
A node of an older release can still let a rule in, so a restore also looks for one as it ends.

**Tests.** `TestAChangeIsRefusedIfAnotherCameAfterItsPreview` and `TestRetentionCannotBeChangedDuringARestore`, which fail under the mutants `rule-basis` and `rule-in-restore`. Both scripts pass.

**Cost.** After a restore that has failed, rules cannot be set until it is finished or given up.

**What it does not cover.** Old points that a client or a `restore --match` writes between the count and the change expire with the rest. A count is of one moment.
