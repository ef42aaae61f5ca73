# A wide table lacked the numbers of a field that also had text

State: fixed

**Found by** a tester, a model.

**How it showed.** With `type=all`, one string among the numbers of `power` emptied all their cells.

**Cause.** Both series got the same columns, and the later replaced the earlier.

**Fix.** Each kind fills only its own columns, and text gets some for its counts and times.

**Tests.** `TestAWideTableHasAFieldsNumbersAndItsText`, which failed before.

**Cost.** A wide table with `type=all` has more columns.
