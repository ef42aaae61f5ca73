# Moving points by an export changed what `/` selects

State: fixed

Found before any release by a tester, a model.

**How it showed.** `WHERE k / 2 = 4` held for `k=9i`, but no longer in a cluster that had imported an export of it.

**Cause.** An export stated no types.

**Fix.** The Arrow export, which is the default, has the column `type`. The API adds it only on request, as older clients refuse it. CSV and Parquet keep their columns, and still give floats.

**Test.** `TestAFieldOfIntegersStaysOneUntilItGetsAFloat` now also exports and imports, and failed before.
