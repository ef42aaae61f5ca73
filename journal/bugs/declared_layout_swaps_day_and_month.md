# Import swapped the day and month of dates that a file declared

State: fixed

**Found by** the tester of [declared_tags_merge_devices](declared_tags_merge_devices.md). Release 0.6.0 refused that file.

**How it showed.** Dates under `dateTime:2006-02-01` were stored as year, month and day, with exit 0.

**Cause.** Import takes a column's declared type and not its layout. A date that begins with its year has only one reading there.

**Fix.** A file that declares the day straight after the year is refused.

**Tests.** One was seen to fail. `TestADeclaredLayoutIsUsed` took its place with [a wider fix](declared_layout_still_misread.md).

**Cost.** None.
