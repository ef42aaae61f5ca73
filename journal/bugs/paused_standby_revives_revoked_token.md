# A paused node of a former standby brought a revoked token back

State: fixed
Covers: paused_standby_revives_revoked_token

**Found by** a tester, a model.

**How it showed.** The leader of a standby with `--tokens` hung while it copied new tokens. The standby was promoted, and one of those was revoked. When the node woke, that token worked again.

**Cause.** The copy was checked only against the token's version, and a removed token has that of one which never was.

**Fix.** Each change that a standby copies names its turn, as the IDs of deletes do, and the group refuses it after a later round or a promotion. Below cluster version 6 the leader checks that before it logs.
A new key is also added only if the table has no trace of it, which release 0.6.0 heeds too.

**Tests.** `TestAStandbysLateCopyOfATokenIsRefusedAfterItsPromotion`, `TestLateIDsOfAnEarlierBackupAreStale` and `TestALateCopyOfANewTokenUndoesNoRevocation`, under `mirror-put-held`, `mirror-put` and `mirror-trace`.

**Cost.** None.
