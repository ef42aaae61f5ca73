# Import overlooks the title `ignoredst=1` and the folder `ns:turbine=T1`

State: fixed

**Found by** a model, and shown on a real cluster.

**How it showed.** Beside `Europe/Berlin`, the title `ignoredst=1` has no effect. Summer's points are an hour early, with exit 0.
Files in `ns:turbine=T1` and `ns:turbine=T2`, imported one after the other, go to the same series. Only values that clash at one time get an error. Release 0.6.0 has both faults.

**Cause.** The check of titles knows `dst` only as a word of its own, so the fix of [ignored_summer_time_taken_for_kept](ignored_summer_time_taken_for_kept.md) missed this one.
Such a folder was refused until the fix of [subfolder_hides_partition](subfolder_hides_partition.md), which takes a name with a colon or a comma before its `=` for a mounted share.

**Fix.** Beside a zone with summer time, any setting that is on or off [makes import ask](../import-asks.md#zones). So does any folder with `=`, but for the calendar's and the whole name of a mounted share.

**Tests.** `TestASettingOfSummerTimeInOneWordIsHeeded`, `TestAnUnknownSwitchBesideAZoneWithSummerTimeIsAskedAbout` and `TestALabelThatPartitionsAnyTableIsAskedFor`.
