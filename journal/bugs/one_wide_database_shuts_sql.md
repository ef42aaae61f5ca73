# One wide database shuts SQL for the others

State: open

Covers: one_wide_database_shuts_sql

**Found by** a tester of 0.7.0, a model.

**How it shows.** One database has 100,001 names of fields. A token that may read it can then connect to no database, not even one with a single point.

**Cause.** `Snapshot.Take` asks for the schema of all databases, at sign-in and for each statement. That look-up ends at 100,000 pairs of a field and a set of labels.

**Fix.** None was tried. It should list the databases, and then ask for the chosen one's schema at the same snapshot.

**Test.** `TestAWideDatabaseLeavesTheOthersToSQL` is expected to fail.
