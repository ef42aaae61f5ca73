# `follow --wait` returned while the former source's points showed

State: fixed
Covers: follow_wait_returns_on_former_source

**Found by** a model that tested release 0.6.0.

**How it showed.** `promote --now` then kept those.

**Cause.** Any later ID that the new store did not list would do. The standby's clock for retention also stayed at the former source's time, so it lacked points of an earlier backup.

**Fix.** A standby is `settled` only once it shows its present source. Its clock goes back with a new source or a retreat, by a reset of retention.

**Tests.** `TestAStandbyGoesByTheTimeOfItsNewSource`, under `standby-new-source` and `standby-clock-back`.

**Cost.** None.
