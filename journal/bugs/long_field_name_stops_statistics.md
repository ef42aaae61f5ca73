# One series stopped a group's statistics and expiry

State: fixed
Covers: many_labels_store_no_episodes

**Found by** a tester, a model, on release 0.7.0.

**How it showed.** A field's name was legal, but too long to take `_mean`. The other devices of its group got no statistics, none of their points expired, and the rule's state named no series.
A device with 128 labels had the opposite fate: its episodes needed one more, were never stored, and the rule said `ok`.

**Cause.** A step had one outcome for all its series. Its error ended the round, or was dropped.

**Fix.** A result that cannot be stored is rejected alone, and a step that fails is halved until the device at fault is alone. That stays marked, and is named. See [failing-by-series](../failing-by-series.md).

**Tests.** `TestASeriesThatARuleCannotStoreHoldsUpNoOther`, `TestAnAlertOpensAndSaysSoWhenItsEpisodesCannotBeStored` and `TestOnlyTheDevicesAtFaultStayMarked`, which also has steps that panic.
