# Renaming a field erases the episodes of an alert that names it

State: open

**Found by** the author of [alerts that follow a rename](rename_leaves_a_dead_devices_alert.md), a model, and shown in the simulation.

**How it showed.** An alert's `when` named a field, which was renamed. The alert erased its episodes that were not final, and `rule list` said `ok`.
The points expired before the rule was applied with the new name, so those episodes were gone for good. In the simulation `rule list` counted none as left out.

**Cause.** To the rule, a rename's erasure of the old name is a delete, and results follow their points.

**What was done.** The command names each such alert before it moves anything, also without `--yes`. That is a sign and no fix. `rule list` still says `ok`.

| Option | Why it was not built |
|---|---|
| Refuse the rename | To move some wrongly named points out of a field is a fair use, and the rule must then stay. It would need a new flag |
| Change the rule with the rename | Only the user knows whether it should follow, and the rename may be of some devices or times |
| Count the episodes as sent | A round takes that back wherever the device has a point that the rule reads: before the step's erasure, and always if there is a second input |
| Record the moved span as lost under the old name | The episodes would be final, and follow no later correction. The old name's statistics would stay too, beside the new name's |

**Test.** `TestEpisodesOutlastARenameOfTheirField`, which is expected to fail. `TestARenameOfAFieldNamesTheAlertsThatReadIt` has the notice.
