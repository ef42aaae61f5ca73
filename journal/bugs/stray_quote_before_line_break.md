# A stray quote swallowed lines if the next string began with a line break

State: fixed
Covers: new (a gap in the fix of stray_quote_swallows_lines)

**Found by** The tester of the fixes to limits, which also took the second fixes to import and clients..

**How it showed.** After `folder="C:\logs\"`, 50 sound lines up to `error="` and a line break were dropped, and the answer said "1 refused".

**Cause.** The later string's opening quote ended its line, so the whole stretch passed for one sound line with no timestamp.

**Fix.** When a string of several lines closes right after `=` in a line with no timestamp, the parser also looks at the next quote. If that can only close a string, the first was stray.

**Tests.** Two cases in `TestCases` of `lineproto`; the first failed without the fix. `FuzzChunksDoNotMatter` was run.

**Cost.** A true string of several lines that ends in `=`, in a line with no timestamp, is refused, and its inner lines are read as lines, if the next quote in the body ends a tag, as in `size=3" v=1`. The grammar cannot tell the two apart.
