# Statistics that a client sent make their windows final for every rule

State: fixed
Covers: sent_mean_drops_live_window, rename_statistics_first_freezes_them

**Found by** the tester of [the fix that keeps such statistics](restore_erases_senders_means.md). No release had this bug.

**How it showed.** An old system's daily means were written to a daily rule's series, and the raw archive of those days was loaded later. An hourly rule stored 368 of its 2,400 maxima, and retention then expired the raw points. One mean that filled a gap cost a longer rule its whole window, and a rename of the statistics before their points froze them.

**Cause.** The sent times were recorded as lost in the source's series, which all rules share. Spans were also joined across windows that had no points yet.

**Fix.** They are [recorded in the result's own series](sent_statistics_are_erased.md), and make nothing final.

**Test.** `TestStatisticsThatOthersSentHoldUpNoOtherRule`.
