# A new field stopped JDBC's prepared statements

State: fixed

**Found by** a tester of 0.7.0, a model.

**How it showed.** Once a device sent a new field, a prepared `SELECT *` failed with `0A000` for as long as its connection lived.

**Cause.** The error had PostgreSQL's code and words. JDBC prepares a statement again only if the error also names PostgreSQL's routine, `RevalidateCachedQuery`.

**Fix.** It names that routine. With the real driver, the next 20 runs then all gave the new column.

**Test.** `TestAChangedResultNamesTheRoutineThatDriversKnow`.

**Cost.** None.
