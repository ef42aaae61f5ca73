# An episode ended falsely once all of its device's points had expired

State: fixed

Covers: corrected_point_leaves_false_end, expiry_closes_alert_with_two_holds, expiry_ends_episode_of_long_hold

**Found by** a tester of [the fixes to such alerts](expired_alert_ends_wrongly.md), a model, on a real node. No release had it.

**How it showed.**

- A late cold point was corrected to a hot one, and the episode kept its end while the alert was open.
- One input held forever and another had a hold. Expiry closed the alert, and stored an end.
- The hold was longer than the retention. Expiry stored an end, while the alert stayed open.
- With two inputs, a late cold point of one did not end both the alert and the episode. A device that returned hot got an end.

**Cause.** A dead device loses its spared values. Rounds inferred from what was left which values had held, and for how long.

**Fix.** The entry that takes such a value [records it](../../docs/internals/erasing.md#recorded-values) if an alert rests on it, and rounds evaluate the condition with it.
The inference is left for values that nothing has recorded, and goes by each input's own hold. [open-alerts.md](../open-alerts.md) has the options and the costs.

**What the model found besides.** With `a OR b`, a round over history stored an end where the hold of `a` ran out, although the value of `b` there was lost and had been true. A live device had that too.
An earlier episode now ends in such a time only where the condition is false.

**On real nodes,** with a retention of 14 s, devices died as they moved, before their new group had their alerts. That group now marks a device that brings spared values, and so records them.
An alert that waited for late points had once resolved under such a retention. Its log shows the [false end at a spared value](expired_alert_ends_wrongly.md), which made its episode too short. It has not shown since that fix, in `TestAnAlertWaitsForLatePointsUnderAShortRetention` or on real nodes.

**Test.** `TestExpiryEndsNoEpisodeOfADeadDevice` has each case. `TestAlertsAreTheSameWithAndWithoutExpiry` gives pairs of turbines the same seeded points, markers, deletes, restarts, moves and changes of the rule, and lets only one of each expire.
`TestAChangedAlertEndsNoEpisodeForLackOfALostValue` has the model's find.
