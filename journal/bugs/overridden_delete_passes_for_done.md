# After an override, a lost delete's ID succeeded and erased nothing

State: fixed

**Found by** a model, from a lead of the independent history check: after an override, a repeated delete gave other counts.

**How it showed.** Two of five real nodes were overridden, while a third had missed ten deletes. 25 deleted points came back. Each repeat answered 200 with its first counts, and the points stayed.

**Cause.** The group with the ID's claim answers a repeat alone. It had kept its totals, while other groups lost their tombstones.

**Fix.** If an override may lie between a finished delete and its repeat, each group is asked. If one that was restarted lacks the delete's end, the repeat gets 400, which asks for a new ID. Erasing there again would take points that were written since.

The other counts of the lead are no fault. If the claim was lost too, nothing remembers the ID, and the repeat is a first delete. Where the survivor had the delete, the counts were the same, and later points were spared.

**Tests.** `TestADeleteThatAnOverrideLostIsNotReportedAsDone`, under `overridden-delete`.

**Cost.** One call to each group, for a repeat that comes after an override or eight million entries.
