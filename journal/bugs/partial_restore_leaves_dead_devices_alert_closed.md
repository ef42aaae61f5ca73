# A partial restore leaves a dead device's alert closed

State: partly fixed

**Found by** the author of [the fix for whole restores](restore_drops_alert_older_than_retention.md), a model, and shown in the simulation.

**How it showed.** A device had open alerts, and all its points had expired. It was deleted, and `restore --match` brought it back. Its episodes had no end, but its silence was not open.

**Cause.** Only a group's first round recalled alerts. A condition came back by its restored episode and recorded values, but a silence has no point to begin at.

**Fix.** Restored episodes of silence already mark their device. A round now recalls the alert of such a device if it has lost points and has none left. That reads the group's list of devices in each round that has such a mark.

**What is open.** If the episodes had expired too, neither kind of alert reopens. The restore then brings only records of lost spans, which mark nothing.
The records of the device and of its episodes may come in either order, and nothing tells a group that a partial restore has ended. So a mark at their arrival could be used up too soon. That was not tried.

**Test.** `TestARestoreOfADeletedDeadDeviceReopensItsAlerts`. `TestARestoreOfADeletedDeviceReopensAlertsWhoseEpisodesHadExpired` is expected to fail.
