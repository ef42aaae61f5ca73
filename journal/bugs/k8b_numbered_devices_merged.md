# Import merged devices whose column had an unknown heading

State: partly fixed
Covers: k8b_numbered_devices_merged, decimal_ids_merged, names_under_remark_heading

**Found by** the project's own records, and the tester of import and export, a model.

**How it showed.** Several turbines, or a meter's two registers, became one series with exit 0.

**Cause.** Numbers were names only if they were whole and under a listed heading, and text under a heading like `direction` was never watched.

**Fix.** A reading after the times are settled follows every column that varies (`turns.go`). It doubts one whose few values come in turn, each on its own clock or with its own level in another column, or in blocks at which the time starts again. `1.0` counts as whole, and InfluxDB's `#group` row is believed.

**Still open.** Under a heading that says nothing, numbers that hand over on one unbroken clock are the same file as one with a setting that was changed. So are numbers that take turns on one even clock with values at one level, and a counter. Refusing those would refuse most files with a column of states.

**Test.** `TestNamesAreToldByWhatTheyHold`. `TestNumberedDevicesThatHandOver` shows what is open.

**Cost.** One more reading of most tables with two or more columns. A reading that cycles as devices do needs `--skip-tag-check` or `--value-column`.

**What failed.** The first rule took the hour of the day for a device, and a counter in a file with outages. Gaps are now held to half a turn, and a column that follows the hour is cleared.
