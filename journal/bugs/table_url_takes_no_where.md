# A table's URL could not have a condition

State: fixed

**Found by** a tester of 0.7.0, a model.

**How it showed.** A GET of `aggregate.csv` with `where` got 400 however `fields` was spelt, with the name of a Go type in the error.

**Cause.** Parameters became lists only for `series`, `functions` and `by`. `fields` came later, and was left out.

**Fix.** It is a list like `by`. A query has no other member that is a list.

**Test.** `TestAnswersComeAsPlainTables`.

**Cost.** None.
