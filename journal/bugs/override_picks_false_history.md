# An override chose a false history over the replica that had every write

State: fixed
Covers: new

**Found by** the tester of the fixes to members and overrides, a model, by reading. Its fixer showed it in the simulation.

**How it showed.** A group ran for a moment on three old disks, and served nothing. One node got its true disk back, and another was overridden. The group restarted from an old disk, and acknowledged writes were gone.

**Cause.** The heir was the log that would win an election. That is right within one history, but the false one had the later terms.

**Fix.** A log is passed over if it ends before entries that the cut names and another survivor has committed. Of the rest, one that has not diverged comes first.

**Tests.** `TestOverrideChoosesTheReplicaThatHasTheCut` lost points in all six seeds without the fix. `TestWhoIsTheHeir` has the other cases.

**Cost.** One more field in `node.Standing`, which no release has.

**Wrong guess.** The lead was only to avoid diverged replicas. But that mark ends with a restart, and the replica that bears it may be the true one.

**A lead that did not hold.** The same tester thought that `standing.cut` could keep the index of a child that an override had dropped, and hold `/ready` at 503. A child is dropped only if its parent's heir lacks the split.
The parent's index has then leapt and no earlier group's has fallen, so `laterCut` takes the next cut whole, within 10 s. A child that is born again begins at its parent's index, above the old one. This is by reading; no test was written.
