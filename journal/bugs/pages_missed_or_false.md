# Pages that are missed, false or merged

State: fixed

Covers: late_device_never_alerts, silence_pages_for_statistics, two_devices_share_one_alert, upgrade_leaves_alert_firing

**Found by** testers of rules, models, on release 0.7.0.

In each case the rule is accepted, and names no problem.

| How it shows | Cause | Test |
|---|---|---|
| A bearing is hot for an hour, and its points come 5 minutes late under a hold of 2. No alert opens | An alert's span must reach the present, and a rule cannot wait for late points | `TestADeviceWhosePointsComeLateAlerts` |
| A silence alert on `{site="north"}` pages for every healthy turbine | The selector also takes their statistics, whose newest point is always a window old | `TestTheStatisticsOfAHealthyDeviceAreNotSilent` |
| Devices labelled `水泵=1` and `风机=1` are one alert in Alertmanager, so the close of one resolves both until the next post | Each letter of a label's name that is not ASCII is sent as `_` | `TestDevicesWhoseLabelsAreNotASCIIHaveAnAlertEach` |

**Fix.** An alert also opens if it was due at its device's newest point, and that is under an hour old. A silence that names neither a measurement nor a field skips the series that rules claim.
A post that respells a label also has the exact labels, as `_device`. A tester found that this made a second alert of one that was open at the upgrade, so those now keep their labels (`TestAnAlertKeepsItsLabelsThroughAnUpgrade`). [open-alerts](../open-alerts.md) has the choices.
