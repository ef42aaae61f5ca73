# A farm with a night mode had its yearly total doubled

State: fixed

**Found by** a model that tested the fix of [seldom_on_device_counts_twice](seldom_on_device_counts_twice.md). No release had it.

**How it showed.** 200 turbines whose tag `mode` changed each night for a year had an `integral` of 3,500,700 for 1,751,900.

**Cause.** They had more pauses than a second pass cuts. A burst then spanned pauses, and the other mode's points in those counted as side by side.

**Fix.** All the points that a series' uncut pauses could hold are taken off the evidence. Two such bursts no longer count just because they begin together.

**Tests.** `TestTagsThatChangeTooOftenToCutCountNoTimeTwice`, and `TestAFleetWithTooManyPausesToCutAddsUp` for farms.

**Cost.** This farm is refused, where 0.6.0 gave its total.
