# A pattern went on matching text after its query had ended

State: fixed

**Found by** a model that tested release 0.6.0.

**How it showed.** Twelve queries got `unavailable` from a sound node, which then kept its cores busy.

**Cause.** Matching strings never looked at its context, and ran outside the turns on the cores.

**Fix.** `selector.Search` pauses every few milliseconds, also inside a string. Replicas, holders, scans of short strings and the gateway all match through it. A pattern that has used up the timeout gets 422. No core is busy afterwards, also with ten times the strings and the queries, sealed or not.

**Tests.** `TestAPatternThatOutlastsItsTimeoutOnTextIsStopped` and `TestASlowSearchEndsInsideAString` fail under their mutants. `TestMatchingShortStringsEndsWithItsQuery` has the scan.

**Cost.** A few looks at the clock for each string. The refusal comes at 95% of the timeout, since [no count tells](many_patterns_get_unavailable.md) what a pattern will take. A holder still matches outside the turns.
