# Reads that hung held a promotion up for six minutes

State: fixed
Covers: hung_reads_hold_up_promotion

**Found by** a model that tested the fixes to standbys, before their release.

**How it showed.** Release 0.6.0 took 93 s.

**Cause.** The fix for unreadable objects took the deadlines off reads, and each of three tries waited two minutes.

**Fix.** One stalled try ends the catching up. The first damage also ends a round, so objects that hang are not waited for in turn.

**Tests.** `TestReadsThatHangHoldNoPromotionUpForLong`, under `standby-hung-reads`.

**Cost.** None.
