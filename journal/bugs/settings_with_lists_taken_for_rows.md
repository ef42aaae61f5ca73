# Settings with lists are taken for rows

State: fixed

**Found by** a model, in release 0.6.1.

**How it showed.** In a file without headings, the numbers of `Field 2,4,6: speed` were refused, with exit 1 and advice that did not help.

**Cause.** A row above the data with a number counted as data, unless its first cell ended in a colon.

**Fix.** Such a row is a setting if it has a colon or an equals sign, no date, and another width than the data.

**Tests.** `TestSettingsWithListsAreNoRows`.
