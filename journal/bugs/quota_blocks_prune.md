# A MinIO bucket that is over its quota cannot be pruned

State: partly fixed

**Found by** a second tester, with a hard quota of 6 MB on MinIO. Release 0.5.0 fails too. A MinIO whose disk is full can be pruned.

**How it showed.** Once backups were refused, so was `prune --keep 1`. Nothing is lost, and it says to lift the quota.

**Cause.** A prune creates a catalogue before it deletes, so that no backup under way can name what goes. That may be empty, but MinIO refuses every upload to such a bucket.

**Fix.** A backup that hears of no other ends the prune generation as it enters, which release 0.6.0 heeds too. No backup that can still enter then names a file that only the earlier ones have.
So a prune deletes those without a catalogue, waits for the store to count again, and then goes on as usual. It tells from the catalogues alone which backups qualify.

Three earlier looks failed. The control group cannot stop a copy's backup, or a request on its way. MinIO allows tags over its quota, but ignores `If-Match` on them.
A delayed prune of an older backup and a prune that names the newest can leave neither. That had seemed to rule the design out, but one after the other they do the same, as they can on a full disk.

**What is left.** The newest backup, those that may be a base, and the present generation's uploads cannot go. A catalogue that names them may be on its way, and only a write can make that fail.
For the same reason dead objects stay in an offload store, whose sweeper must warn any copy of the cluster by a write. The errors say to lift the quota.

**Tests.** `TestAPruneFreesABucketThatIsOverItsQuota` and `TestAPruneOverAQuotaSpoilsNoBackupAtAnyCall`, under the mutants `quota-*`. `TestTheNewestBackupCanLeaveABucketThatIsOverItsQuota` shows the rest.

**Cost.** Each backup asks all nodes what they are doing. One that is not heard of, and is overtaken, begins again.
