# A report of energy loses rows as a subquery

State: fixed
Covers: filter_drops_rows_of_energy_report, filter_on_daily_energy_is_refused

**Found by** a tester of release 0.7.0.

**How it showed.** A report of 24 hours had a `count(*)` of 2.

**Cause.** An aggregate that nothing reads was dropped. But `energy` also gives a row to each window that a line passes through.

**Fix.** A function says whether it draws lines. Such a call is always kept, and no condition on its window moves below it. The first fix had only the first half: its tester found that a filter on the report's hour lost that hour's row.

**Test.** `TestSQLTotalsOverTimeFollowTheLines`.
