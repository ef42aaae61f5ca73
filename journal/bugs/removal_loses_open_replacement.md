# Removing nodes lost the files of an open job

State: fixed
Covers: removal_loses_open_replacement, removal_loses_open_seal, removal_loses_open_restore_step

Found by testers of release 0.6.0, which were models.

**How it showed.** Three nodes were removed in turn during a slow replacement, seal, import or restore. Every command exited with 0, and points were then on no member.

**Cause.** A job's files are in no list until its last entry. A removal asked only about listed files, and the entry listed the holders that the job had begun with. Only a merge and a recall looked at those again, each in its own way, and before the commit.
The simulation showed the same loss after three drains, deaths or overrides in turn, with `status` healthy between them.

**Fix.** Three rules for all jobs, which [copies.md](../../docs/internals/copies.md#the-files-of-open-jobs) has. They replace both of those looks.

The design in [formats-of-version-6.md](../formats-of-version-6.md) had a new entry that gives a node up. It proved needless: an entry already takes effect only while its job is open, so it is enough that no node is released before such jobs are closed.
That needs no new cluster version, and lets a long replacement finish where the entry would have failed it. A node that removes a member waits until a leader of an older release has no job at all.

A first thought was to count the holders that are still members. That is too weak, as a file names three holders once two have it. So they are asked.

**Tests.** `TestEveryJobOutlastsEveryChangeOfMembers` has eleven kinds of job beside five changes, of which 13 pairs lost points before. Also `TestAJobMakesUpForItsLostCopiesBeforeItIsLogged` and `TestARemovalWaitsForTheJobsOfALeaderThatIsNotUpgraded`.
`TestARemovalWaitsForAMergeOntoItsNode` replaces a test that needed a removal to end during a merge.

**Cost.** A removal lasts as long as the jobs that have files on its node. A job of over a second makes one more round of calls, and a leader's first job of a term reads the cut.
