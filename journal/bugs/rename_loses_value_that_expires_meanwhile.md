# After a rename or a restore, an older value holds

State: fixed
Covers: restore_match_brings_outdated_held_value

**Found by** testers of renames, retention and backups, which were models.

| How it showed | Cause | Fix |
|---|---|---|
| Over 300 of 3,000 stopped turbines read RUN after a rename | The old device had lost its other points, so a mode that expired before its own step went as a dead device's | No device counts as dead while a rename is unfinished |
| On a slow host, 6 to 18 of them still did | A step read the expired values, gave them to the new name, and then took all that had expired from the old. A point that expired in between went unmoved | That entry leaves what has expired since the read, and a later step moves it |
| `restore --match` refused a valve's SHUT as too old, and brought back the earlier OPEN | The refused points were only counted | The write that refuses them [records them as lost](../lost-spans.md), and spares the last |

**Tests.** `TestADeadDeviceKeepsItsValuesUntilARenameEnds`, `TestARenameLeavesAPointThatExpiredAfterItsReadForALaterStep` and `TestARestoreSparesTheLastPointThatIsTooOld`.
