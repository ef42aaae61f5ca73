# A paged wide report of coverage fails on a sensor that has only text

State: fixed

**Found by** the tester of [the fix](dead_sensor_has_full_coverage.md) that gave text columns of its own. No release has this bug.

**How it showed.** The report ended midway with "only some pages have text".

**Cause.** Only the page with that sensor had the columns of text. Other reports ask all pages for both kinds, but that would change which series a `coverage` brings.

**Fix.** If the report may have text, the client asks each page for those columns.

**Test.** The case "coverage" of `TestPagesAddUpToTheWholeAnswerAtOneSnapshot`.
