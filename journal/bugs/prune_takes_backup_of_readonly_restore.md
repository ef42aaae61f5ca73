# A prune does not spare the backup of a restore that cannot write

State: partly fixed
Covers: prune_takes_backup_of_readonly_restore

**Found by** the model that tested the operator's tools, in this round.

**How it showed.** A restore with a read-only S3 key took no lease. A prune dropped its backup, and the restore exited 1.

**Cause.** A restore and a prune spoke only through the store, and this restore cannot write to it.

**Fix.** Such a restore leaves its lease with every node of its cluster, and renews it there. A prune asks all nodes, and treats what it hears as leases in the store. So it does not matter which node is asked, or that the restore's node is paused or killed. A node of 0.4.0 does not ask.

**What is left, and why no fix is possible.** The prune runs on another cluster. The two share only the store, which the restore cannot change. So that prune sees exactly what it would see with no restore, where it must drop the backup.
Refusing the restore would save nothing: the prune would still drop the backup, and a second site could never restore. A delay before deleting would only move the moment, and keep a prune from freeing a full disk.

**Tests.** `TestAPruneSparesTheBackupOfAReadOnlyRestore` and `TestTheLeaseOfAKilledReadOnlyRestoreLapses`, which fail under `prune-asks-nodes`. `TestAnotherClustersPruneSparesTheBackupOfAReadOnlyRestore` is expected to fail.

**Cost.** A prune calls each node twice, and waits up to 10 s each time for one that hangs.
