# Faulty points under `# DDL` passed for statements

State: fixed
Covers: bad_points_under_ddl_vanish

**Found by** a model that tested the fixes to import.

**How it showed.** In a file without `# DML`, they were dropped with exit 0. No release had this.

**Cause.** Any line there that was no sound point counted as a statement.

**Fix.** A statement must start with a verb of InfluxQL.

**Test.** `TestABadPointUnderDDLIsNoStatement`.

**Cost.** None.
