# An alert closes though nothing has changed at its device

State: fixed

Covers: silent_alert_closes_as_cluster_grows, election_closes_new_silence_alert, full_disk_resolves_alerts, expiry_resolves_dead_device

**Found by** testers of rules, models, on release 0.7.0.

**Cause.** Each round judged an open alert anew, and took a lack of evidence for an end. Alertmanager was then told that it is resolved.

| How it shows | Why | Test |
|---|---|---|
| A cluster that is placed by a label grows. Of 256 silence alerts, 129 closed for another `silent_for` | A new group takes all the time since the rule was applied for an outage | `TestASilenceAlertStaysOpenInANewGroup` |
| A node is paused for a second. Of 64 new silence alerts, 21 closed and opened again | A new leader counts an outage from 2 s before the last entry, which takes back time that had been counted | `TestANewSilenceAlertOutlastsAnElection` |
| Disks are full for longer than a field's hold. The rule says `cannot evaluate`, yet its alerts close | Only a silence leaves out the time in which writes were refused, and a round whose write fails still reports its closes | `TestAnAlertStaysOpenWhileFullDisksRefuseItsPoints` |
| A dead device's last point expires. Its alert is resolved, and its episode ends | A silence needs a point before it | `TestASilenceAlertOutlastsItsDevicesLastPoint` |

**Fix.** [A lack of evidence closes no alert](../open-alerts.md). An open silence needs only its length, a condition outlasts its hold by an hour without outages, and the record of lost points tells expiry from a delete.
