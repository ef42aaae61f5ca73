# A delete that the cut-off overtakes makes a window final

State: fixed

**Found by** the author of [lost spans](../lost-spans.md), a model, in the code.

**How it showed.** The cut-off moved between a delete's read of the expired points and its entry. The time between the two cut-offs then counted as lost wherever a run reached across it, even with no point there. Its window kept its statistics.

**Cause.** The entry can read no slice, so it went by the bounds of the runs.

**Fix.** The delete had begun before those points expired, so they count as deleted, and their time is marked for rules. A replacement still goes by the bounds, since a rename's copies of such points may be lost.

**Not chosen.** To read again would never end under a cut-off that moves each second.

**Test.** `TestADeleteThatTheCutOffOvertakesLosesNoPoint`.
