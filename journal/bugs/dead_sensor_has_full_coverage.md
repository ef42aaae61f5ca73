# A field's text passed for its numbers

State: fixed
Covers: expiry_gives_dead_sensor_coverage, week_of_bad_fails_influxql_mean, paged_wide_report_counts_text_as_numbers, paged_arrow_fails_on_text

**Found by** testers of release 0.7.0 and of the code after it, on real nodes.

**How it showed.** A sensor that sent only `"Bad"` had a `coverage` of 1, in a row just like a sound one's. Another got that once its last number had expired. A week of `"Bad"` made InfluxQL's `mean` an error.
A wide report counted text as numbers in the pages that had no numbers, and one in Arrow failed where only some pages had text.

**Cause.** Each place took a field's kind from what it had at hand: the points that had not expired, the range's weeks, or the page. Tables showed the kind only through `first` and `last`.

**Fix.** A field has numbers if it has any at the snapshot, at any time, spared or not. Every format marks a row of text. A wide table's cell depends only on its own device and window, and Arrow's columns follow the request's `type`.
We kept the coverage of a field that has only ever had text, since a mode has no other. To decide by all devices of a name would have hidden one farm's modes because another sends its as numbers.

**Tests.** `TestTextNeverPassesForNumbersInAReport`, `TestExpiryGivesADeadSensorNoCoverage`, `TestAWeekOfTextLeavesAFieldItsNumbers`, `TestAWideRowIsTheSameInAnyPage` and `TestArrowHasColumnsForTheTextThatIsAskedFor`.
