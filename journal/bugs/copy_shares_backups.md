# A copy of a cluster passed for the original in a backup store

State: assumption
Covers: copy_shares_backups

**Found by** the model that tested the operator's tools.

**How it showed.** A stopped cluster's directories were copied, and both ran and backed up to one store. The copy's prune dropped the original's only backup. `restore --match` on the original took the copy's backup, and stored points that were only written to the copy.

**Cause.** Backups were told apart by the cluster's ID, which a copy has too. A list of the cluster's own backups and of its addresses then guessed at copies, and took a rolling move for one.

**Fix.** A cluster owns its backups by [a token](../backup-catalogues.md) that it renews with each change. A copy elsewhere has another site and other seeds, and so gets a name of its own. Of two that nothing tells apart, the second to use the store is refused.

**What is assumed.** Until the original has used the store, a copy at its very names or addresses has the same files, flags and store as a cluster that was restarted, whose prunes must work. If it comes first, it keeps the store, and the original is refused and says so.

**Tests.** `TestAnIdenticalCopyLosesAStoreOnceTheOriginalUsesIt`, `TestACopyElsewhereKeepsItsBackupsApart` and `TestOfAClusterAndItsCopyTheFirstToUseAStoreKeepsIt`. The mutants are `ledger-owner`, `backup-line` and `backup-of-a-copy`.

**Cost.** One entry in the control group for each catalogue. A cluster that is put back to older disks needs `backup --take-over` once.
