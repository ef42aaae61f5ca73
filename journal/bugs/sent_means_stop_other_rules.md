# Statistics that a client sent make their windows final for every rule

State: open

**Found by** the tester of [the fix that keeps such statistics](restore_erases_senders_means.md). No release has this bug.

**How it showed.** An old system's daily means were written to a daily rule's series, and the raw archive of those days was loaded later. An hourly rule stored 368 of its 2,400 maxima, and retention then expired the raw points.

**Cause.** The sent times are recorded as lost in the source's series, which all rules share. Spans are also joined across windows that have no points yet.

**What is left to try.** [A record in the result's own series](sent_statistics_are_erased.md). Undoing the fix would erase the sent means again, which are confirmed points.

**Test.** `TestStatisticsThatOthersSentHoldUpNoOtherRule`, which is expected to fail.
