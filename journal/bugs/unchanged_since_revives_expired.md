# A replacement with `unchanged_since` brought expired points back

State: fixed

**Found by** a model that read the code. Another showed it on a real node.

**How it showed.** Points were read at a snapshot, a rule expired them, and the rule was relaxed. A replacement from that snapshot got 200, and stored them again.

**Cause.** The check for lost points knew only of deletes and replacements.

**Fix.** A group notes the last change of rules that may have opened expired times, and how far those reach. A replacement from an earlier snapshot that has points there gets 409.
Tombstones would not do, since a series that has expired whole is forgotten and gets none.

**Tests.** `TestAReplacementFromASnapshotBringsNoExpiredPointBack`, under the mutant `replace-expired`, and `TestASpanHasLostPointsIfItsExpiredTimesAreOpenAgain`.

**Cost.** It waits for cluster version 6. The note is one for all series, so a change of rules can cause a needless 409.
