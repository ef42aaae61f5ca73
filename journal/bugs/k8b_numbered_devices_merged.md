# Import merged devices whose column had an unknown heading

State: assumption
Covers: k8b_numbered_devices_merged, decimal_ids_merged, names_under_remark_heading

**Found by** the project's own records, and the tester of import and export, a model.

**How it showed.** Several turbines, or a meter's two registers, became one series with exit 0.

**Cause.** Numbers were names only if they were whole and under a listed heading, and text under a heading like `direction` was never watched.

**Fix.** The guesser doubts a column that tells apart rows of one time, that changes where the time starts again, or whose few values come in rounds, in any order (`guess/devices.go`, `guess/turns.go`). [import-mapping](../import-mapping.md) has the figures.

**Assumption.** Under a heading that says nothing, numbers that hand over on one unbroken clock are the same file as one with a setting that was changed. Numbers that take turns on one even clock with values at one level are the same file as one with a counter. They are read as values unless a flag or a mapping says otherwise. Refusing them would refuse most files with a column of states.

**Test.** `TestNamesAreToldByWhatTheyHold`, `TestDevicesThatReportInAnyOrder` and `TestASecondDeviceFarDownTheFile`. `TestNumberedDevicesThatHandOver` checks the stated behaviour.

**Cost.** A reading that cycles as devices do needs `--value-column` or `--skip-tag-check`.

**What failed.** The first rule took the hour of the day for a device, and a counter in a file with outages. Doubting every round of numbers that does not start at 0 or 1 refused a sound file of hourly minimums.
