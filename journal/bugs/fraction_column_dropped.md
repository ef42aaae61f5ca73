# `import` dropped a time's fraction that had a column of its own

State: fixed
Covers: fraction_column_dropped

**Found by** a tester of import, a model, as a lead. The lead developer, a model, reproduced it.

**How it showed.** `sec,nanosec,x`, as ROS writes it, was stored at whole seconds with exit 0, and `nanosec` became a series. So it was with `tv_sec,tv_usec`, and with `usec` after a full time.

**Cause.** Only four headings of milliseconds were known as parts of a time. Those were also joined to a count of milliseconds, as if it were one of seconds.

**Fix.** Milli-, micro- and nanoseconds follow one rule (`timefraction.go`). The column is joined on if it follows the seconds or tells rows apart, and otherwise the message asks. Only a count of seconds takes a fraction.

**Tests.** `TestAFractionOfASecondInItsOwnColumnIsKept` and `TestOnlySecondsTakeAFraction` failed without the fix. `TestADurationIsNoFractionOfTheTime` holds what must not change.

**Cost.** Whole durations of under a second, under a bare unit such as `ms` next to the time, need `--value-column`.

**What went wrong.** The first try took the fraction's heading for the unit of the whole count, and refused `sec,us`. The second joined a bare `ms` after `seconds` without asking, though it may be a latency, as a tester, a model, saw.
