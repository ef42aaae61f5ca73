# A slow first order to follow undid a promotion

State: fixed

**Found by** a tester, a model.

**How it showed.** `standby follow --overwrite` waited 20 s for a listing. It was run again, the cluster was promoted, and writes got 204. The first order then erased them.

**Cause.** The fix of [repeated_follow_undoes_promotion](repeated_follow_undoes_promotion.md) saw a promotion only if the order had met a standby.

**Fix.** An order is refused if the cluster has been promoted or restored since it came.

**Tests.** `TestAFirstOrderThatAPromotionHasOvertakenIsRefused` failed without the fix.

**Cost.** None.
