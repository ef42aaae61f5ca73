# A CSV table that was cut short looked whole

State: fixed

**Found by** a reviewer, a model.

**How it showed.** It was read from the manual, and then shown by cutting a saved table at the end of a row: `import` stored the rest, and exited with 0. Only the broken connection told of a cut, and a proxy can hide that.

**Cause.** Only the CSV of `shardline export` marked its ends.

**Fix.** A table has the times of its first and last rows in quotes too, and `import` refuses one that has only the first mark.

**What we did not do.** A last line that says "end" would be a row to every other reader. A table of bins, or of the one window of all time, has no time to mark: some readers take a quoted integer for text.
Programs other than `import` do not look at the marks. For them there is still the broken connection, and the header `X-Shardline-Rows`.

**Tests.** `TestATableThatIsCutShortIsNotImported`.

**Cost.** A script that splits rows at commas sees quotes in two of them.
