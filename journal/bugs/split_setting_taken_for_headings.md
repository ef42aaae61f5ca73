# A setting with a list was taken for the headings

State: fixed

**Found by** a tester of release 0.7.0.

**How it showed.** A file with semicolons, no headings and the line `Heights=40;60;80;100 m` was refused, as its rows of seven cells did not fit four headings.

**Cause.** Only a first cell that ended in a colon marked a setting.

**Fix.** A row that starts `name=value` or `name: value` is a setting if it goes on with numbers, or is narrower than the data and does not name the time.

**Tests.** `TestASettingThatTheDelimiterSplitsHeadsNoColumn`.

**Cost.** None.
