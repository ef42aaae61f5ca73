# One rotten object held a standby back

State: fixed
Covers: unreadable_object_holds_standby_back

**Found by** a model that tested release 0.6.0.

**How it showed.** It tried that backup for ever. A promotion kept 1,000 of 3,000 points, and exited 0.

**Cause.** Its reads took every error for an outage, and a promotion forgot why it had given up.

**Fix.** All reads go through `judgedStore`. A standby passes over damaged backups to the newest whole one. The topology keeps what a promotion has left behind, and the command then exits 1.

**Tests.** `TestEveryCommandAgainstEveryFaultOfAnObject` and `TestAPromotionTakesTheNewestBackupThatIsWhole`, under `store-rot`, `store-hung-read` and `standby-left-behind`.

**Cost.** A script that promotes with the store lost now sees exit 1, or must say `--now`.
