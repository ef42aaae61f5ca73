# Renaming a field erases the episodes of an alert that names it

State: fixed

**Found by** the author of [alerts that follow a rename](rename_leaves_a_dead_devices_alert.md), a model, and shown in the simulation.

**How it showed.** An alert's `when` named a field, which was renamed. The alert erased its episodes that were not final, and `rule list` said `ok`.
The points expired before the rule was applied with the new name, so those episodes were gone for good. In the simulation `rule list` counted none as left out.

**Cause.** To the rule, a rename's erasure of the old name is a delete, and results follow their points.

**Fix.** From cluster version 8, the command is refused while such an alert runs. A deleted rule keeps its episodes, and those stay if their points expire before it is applied again.
To move only some wrongly named points, one applies the same rule again afterwards. The cost is that its open alerts close meanwhile.

| Option | Why it lost |
|---|---|
| Name the alerts, and go on | That was built first, but a warning saves no episode |
| Change the rule with the rename | Only the user knows whether it should follow, and the rename may be of some devices or times |
| Count the episodes as sent | A round takes that back wherever the device has a point that the rule reads: before the step's erasure, and always if there is a second input |
| Record the moved span as lost under the old name | The episodes would be final, and follow no later correction. The old name's statistics would stay too, beside the new name's |

**Test.** `TestARenameOfAFieldIsRefusedWhileAnAlertReadsIt` and `TestEpisodesOutlastARenameOfTheirField`.
