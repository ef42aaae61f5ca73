# A repeated order to follow undid a promotion

State: fixed
Covers: repeated_follow_undoes_promotion

**Found by** a model that tested release 0.6.0.

**How it showed.** The order waited for a slow store while the standby was promoted. It then made a standby of it again, which erased the confirmed writes.

**Cause.** Whether to look for points was decided when the order came.

**Fix.** The checks are made in the lockout, as in [follow_erases_racing_write](follow_erases_racing_write.md). An order that came to a standby is refused if that has been promoted since, also with `--overwrite`.

**Tests.** `TestAnOrderThatAPromotionHasOvertakenIsRefused`, under `standby-overtaken`.

**Cost.** None.
