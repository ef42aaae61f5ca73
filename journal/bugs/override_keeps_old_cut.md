# An override kept the old cut of a group that missed its last survey

State: fixed
Covers: override_keeps_old_cut

**Found by** a tester who looked for lost data, a model, on real processes.

**How it showed.** Two nodes of the control group were lost, and a home group's nodes paused for 3 s during the override. It exited with 0, and the next query had 1 of 20 acknowledged points.

**Cause.** The new cut was the highest commit among the replicas that answered a survey, and nothing checked that any had.

**Fix.** The override stops the old control group, and then asks each group's leader, which confirms its lead first. If one does not answer in 10 s, the override fails and can be repeated.

**Test.** `TestOverrideNeverKeepsAnOldCut`, which fails on 0.4.0 with every seed.

**Cost.** An override needs a leader in every group that it does not restart, on this release.
