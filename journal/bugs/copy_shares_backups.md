# A copy of a cluster passed for the original in a backup store

State: partly fixed
Covers: copy_shares_backups

**Found by** the model that tested the operator's tools in the third session.

**How it showed.** A stopped cluster's directories were copied, and both ran and backed up to one store. The copy's prune dropped the original's only backup. `restore --match` on the original took the copy's backup, and stored points that were only written to the copy.

**Cause.** Backups were told apart by the cluster's ID, which a copy has too.

**Fix.** A cluster enters each backup in its topology before it is published, and keeps the last 64. One that finds a backup under its name that it did not make starts a line of its own, which prunes count apart. While such a backup is the newest, `restore` and `verify` want one named. This needs cluster version 4.

**Tests.** `TestACopyOfAClusterKeepsItsBackupsApart` fails under the mutants `backup-line` and `backup-of-a-copy`. `TestAClusterLeavesItsLineOnlyForACopysBackup` holds that a cluster by itself keeps its line.

**Cost.** A backup reads the store's catalogues, and has one more entry in the control group. A cluster that is put back to older disks also starts a new line, and the newest backups of its old one stay until they are dropped by name.

**What went wrong.** A new line at each change of addresses would miss a copy that has the same ones in another network. The first version also refused a copy's backup to an empty cluster, which seven simulated tests showed.

**A second fix.** We first held that no rule could spare the backups from before the copy. A second reader, a model, saw that this holds only for a copy with the same addresses. A cluster therefore also starts a new line
when no live node is where its control group was at the last backup. `TestACopysPruneSparesTheBackupsFromBeforeIt` failed without that. It costs a cluster that has really moved the same dropping by name.

## Still open

A copy with the original's addresses, in another network, stays in the line if it backs up first, and its prunes drop the backups from before the copy. If neither had a backup before, two first ones that did not see each other share a line too.
Until the original has stored something, such a copy has the same files, flags and store as a cluster that was restarted, whose prunes must work.
`TestACopyWithTheSameAddressSparesTheBackupsFromBeforeIt` is expected to fail.

A tester, a model, showed the same for a copy at any address, if all backups so far were made by an earlier release (`copy_of_upgraded_prunes_backups`). Those say nothing of addresses, so the copy is like a cluster that was upgraded in place.
A new line at every cluster's first backup after the upgrade would spare them, but no upgraded cluster would then prune its earlier backups. We did not choose that.
