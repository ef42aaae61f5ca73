# A report of energy loses rows as a subquery

State: fixed

**Found by** a tester of release 0.7.0.

**How it showed.** A report of 24 hours had a `count(*)` of 2.

**Cause.** An aggregate that nothing reads was dropped. But `energy` also gives a row to each window that a line passes through.

**Fix.** A function says whether it makes groups, and such a call is always kept.

**Test.** `TestSQLTotalsOverTimeFollowTheLines`.
