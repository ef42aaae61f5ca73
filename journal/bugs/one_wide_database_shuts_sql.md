# One wide database shuts SQL for the others

State: fixed

Covers: one_wide_database_shuts_sql

**Found by** a tester of 0.7.0, a model.

**How it shows.** One database has 100,001 names of fields. A token that may read it can then connect to no database, not even one with a single point.

**Cause.** `Snapshot.Take` asks for the schema of all databases, at sign-in and for each statement. That look-up ends at 100,000 pairs of a field and a set of labels.

**Fix.** A statement asks only for the schema of the database that its connection names. Only a name that has no series leads to a second look-up, of all databases. Their names, as in `pg_database`, come from the values of `_db` and `_rp`.
The wide database itself still gets `54000`.

**Test.** `TestAWideDatabaseLeavesTheOthersToSQL`. `TestSQLIsWholeOrAnError` signs in with an unknown name, so its proxy now passes two requests for that.
