# A backup hides an unfinished rename

State: fixed

**Found by** a tester of the operator's tools, a model.

**How it showed.** A backup fell into a step of a rename. The restored cluster had 4,000,000 points for 2,000,000, and `status` exited with 0.

**Cause.** The record of unfinished renames was only in the topology.

**Fix.** A backup has that record as of its snapshot, and a restore or a standby takes it over. Having the backup wait for the step would not cover a rename that was interrupted.

**Test.** `TestABackupKeepsTheRecordOfAnUnfinishedRename`.
