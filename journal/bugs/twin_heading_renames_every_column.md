# One repeated heading renamed every column

State: fixed

**Found by** a model that tested the fixes of import.

**How it showed.** With `Status` as a code and as a word, `power` became `power kW`, or took a word of the title.

**Cause.** Any repeated heading had the next row joined to all columns.

**Fix.** Rows are joined only if the headings of numbers repeat. See [twins_take_words_of_a_title](twins_take_words_of_a_title.md).

**Tests.** `TestACodeAndItsWordShareTheirHeading`.

That fix and its tests have since given way to [a rule for names](../import-asks.md#names), which `TestAnOutageRenamesNoColumn` and `TestNamesFollowFromTheRowsOfHeadingsAlone` check.
