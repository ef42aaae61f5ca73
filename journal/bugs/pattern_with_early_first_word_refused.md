# A plain pattern still timed out if its first word came early

State: fixed

**Found by** the tester of [pattern_on_long_text_now_refused](pattern_on_long_text_now_refused.md). No release had it.

**How it showed.** `ALARM [0-9]{4}: .{1,200}` was refused after 5 s over strings that also say `ALARM none`. Release 0.6.0 answers in 0.5 s.

**Cause.** Package regexp can be stopped only through a reader, and with one it has none of its short cuts. The earlier fix restored one of them, once for each string.

**Fix.** No search goes through a reader. Where regexp may have a quicker engine, which is for small programs on short strings or with an anchor, it gets the string as it did in 0.6.0. Any other search is a walk of our own, with regexp's algorithm and short cuts, which counts its steps and pauses. In `BenchmarkSearch` that takes 45 to 87% of regexp's time.

**Tests.** `TestASearchWorksOnlyWhereAMatchMayBe`, seen to fail. `TestAWalkAgreesWithPackageRegexp` and `FuzzWalk` check the answers.

**Cost.** A small pattern with an anchor pauses only between strings, which is after at most four million steps.
