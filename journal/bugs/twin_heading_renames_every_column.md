# One repeated heading renamed every column

State: fixed

**Found by** a model that tested the fixes of import.

**How it showed.** With `Status` as a code and as a word, `power` became `power kW`, or took a word of the title.

**Cause.** Any repeated heading had the next row joined to all columns.

**Fix.** The other columns are joined only in a grid of devices and sensors, or if two columns of numbers share a heading.

**Tests.** `TestATwinOfWordsRenamesNoOtherColumn`, seen to fail.

**Cost.** The twins themselves are joined, as in `Status code` and `Status text`, also with a title that has a cell over each.
