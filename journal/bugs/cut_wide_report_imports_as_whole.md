# A report that was cut short was imported as whole

State: fixed

**Found by** the tester of the clients, after release 0.7.0.

**How it showed.** Half of a report of `aggregate --by site --wide` was stored with exit 0. Any table that was cut in its first row gave the cut value, 1 for 1234.25.

**Cause.** Import looked for a table's marks only under `name`, `_db` or `_measurement`, and only in a first row that had its line break.

**Fix.** Any table with an unquoted heading `time` or `start` is marked if its first time is in quotes, unless its middle rows have theirs in quotes too. A table of one row has no marks, so under those three headings it must end with a line break.

**Tests.** `TestATableStoresNothingWhereverItIsCut` cuts four tables at every byte. `TestAFileThatQuotesEveryTimeHasNoMarks` keeps other programs' files loading.

**Cost.** Another program's file of one row, with its time in quotes and its headings not, is refused. A cut wide report of one row with none of those headings is the same bytes as a typed file, and is believed.
