# A running restore wrote into a new standby

State: fixed
Covers: running_restore_writes_into_standby

**Found by** a model that tested release 0.6.0.

**How it showed.** The standby showed points that no backup of its source had, also after its promotion.

**Cause.** A standby's fence kept only clients out, and a restore looked for a standby only as it began. A running delete or replacement could go on in the same way.

**Fix.** A group that opens a round closes all other epochs, and a restore looks again once it has opened its own. A leader checks the fence just before it logs a delete or a replacement.

**Tests.** `TestARestoreThatWasRunningWritesNothingIntoAStandby` and `TestADeleteThatWasRunningStopsAtAStandbysFence`, under `standby-ends-restores` and `standby-ends-deletes`.

**Cost.** None. A group that release 0.6.0 leads does not do this.
