# Commands destroy spared values unconfirmed

State: fixed
Covers: merging_rename_erases_spared_value, ended_hold_drops_values_unconfirmed, delete_preview_hides_spared_values, preview_hides_values_of_dying_device

**Found by** a tester of deletes, renames and retention, a model.

**Cause.** Checks and previews looked only at points.

| How it showed | Fix | Test |
|---|---|---|
| A rename onto another rating at the same time was refused before expiry, and destroyed one after it | Its checks take a spared value for the point that it was, and a series to span its lost points | `TestExpiryLetsNoRefusedRenameThrough` |
| `--merge` stored the new name's points again, which erased the value between them | That replacement says that its points are the same | `TestAMergingRenameKeepsTheNewNamesSparedValue` |
| Once retention was lifted, ending a hold of `forever` needed no `--yes` | It counts the field's values | `TestEndingAHoldOfForeverCountsItsSparedValues` |
| A delete of "0 points" took every turbine's mode | Dry runs of deletes and replacements count such values | `TestPreviewsCountTheSparedValuesThatWouldGo` |
| A delete or a shorter rule took a device's last points, and with them its other fields' values | The dry run looks for a point that would stay on each device that spares any | `TestPreviewsCountTheValuesOfADeviceThatWouldDie` |

**Left.** A change of retention is counted by each new length, so it misses a device that only two of them together leave with no point. It needs `--yes` all the same.

**Cost.** A rename's plan makes one more request for each 200 new devices, and one for each 200 spared values.
