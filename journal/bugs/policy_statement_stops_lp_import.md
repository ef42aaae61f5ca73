# A statement under `# DDL` stopped an import

State: fixed
Covers: policy_statement_stops_lp_import

**Found by** a model that tested release 0.6.0.

**How it showed.** `CREATE RETENTION POLICY ... REPLICATION 1` was taken for a point at the time 1. With more statements than points, the file was taken for a table.

**Cause.** Only `CREATE DATABASE` was known as a statement.

**Fix.** Every line between `# DDL` and either `# DML` or the first point is one, if it starts with a verb of InfluxQL. The report says that they are not run.

**Test.** `TestStatementsUnderDDLAreNoPoints`.

**Cost.** None.
