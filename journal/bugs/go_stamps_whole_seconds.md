# The Go client stamped lines in whole seconds

State: fixed
Covers: go_stamps_whole_seconds

**Found by** the model that tested clients and connectors, in this round.

**How it showed.** Ten acknowledged writes with no time and a precision of a second became one point.

**Cause.** The client's stamp had the request's precision, where a node's has nanoseconds.

**Fix.** If any line needs a stamp, the client sends all in nanoseconds.

**Tests.** `TestLinesWithoutATimeGetNanosecondsWhateverThePrecision`. It tests a new signature, so what failed before the fix was the tester's script.

**Cost.** None.
