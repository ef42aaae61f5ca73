# After an override, a waiting promotion kept half a round

State: fixed

**Found by** a tester of the operator's tools, a model. Release 0.6.0 does the same.

**How it showed.** A standby lost the majority of group 0 during a round. `standby promote --now` waited, and the operator freed it with an override. It exited 0 with 1,913 points, where the two backups had 3,200 and 1,616.

**Cause.** An override forgets the shown backup and the round. Only the order to promote asked for a whole backup, and its later steps took no round for a finished one.

**Fix.** Each step asks as it commits. Without a whole backup the promotion is called off, and the standby compares its points again. At the last step clients may have written, so there it goes on, says that points may be missing, and exits 1.

**Tests.** `TestAPromotionThatAnOverrideMeetsKeepsAWholeBackupOrSaysSo`, under `promotion-doubted` and `promotion-late-doubt`. Its first version passed without the first half of the fix, because its heir had missed nothing. The mutant showed that.

**Cost.** Such a promotion must be ordered again.
