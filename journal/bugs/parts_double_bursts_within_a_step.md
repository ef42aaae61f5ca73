# Parts of a long range carried a double count into it

State: fixed

**Found by** a tester of fixes, a model.

**How it showed.** One device sent 5 points at 1 Hz in one mode, and then 10 at 100 Hz in another, for 4.7 days. Its `integral` was 815,994 for 407,999, with no error. Release 0.6.0 doubles it too.

**Cause.** The second fix of [late_points_refuse_long_total](late_points_refuse_long_total.md). It took the verdict of short parts, where a turn within one step of the slow series counts as side by side. A short range [is still doubled](events_under_a_tag_count_twice.md).

**Fix.** That fix is undone, so the long range is refused again.

**Tests.** `TestBurstsWithinAStepDoubleNoLongTotal`, seen to fail.

**Cost.** That bug is open again.
