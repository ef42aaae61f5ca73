# The close of an alert is sent once, or never

State: fixed

Covers: slow_clock_keeps_alert_firing, alertmanager_restart_mutes_next_page, second_alertmanager_keeps_firing, alert_replaced_by_store_never_closes, silence_never_ends_after_restore

**Found by** testers of rules, models, on release 0.7.0.

**Cause.** An open alert is posted again and again, with an end 24 hours ahead. Its close was posted once, and only by a group that still had the alert on record.

| How it shows | Why | Test |
|---|---|---|
| An Alertmanager whose clock is 5 s behind goes on firing | It keeps the later end unless the new one is past, and still answers 200 | `TestAnAlertEndsInAnAlertmanagerWhoseClockIsBehind` |
| Of two Alertmanagers behind one address, one goes on firing | They share no alerts, and `notify` takes one URL | `TestAnAlertEndsInEachAlertmanagerBehindOneAddress` |
| Alertmanager restarts just after a close. The receiver hears of neither the end nor the next episode | It forgets its alerts, but not whom it has paged | `TestARestartedAlertmanagerHearsOfARecentClose` |
| An alert's rule is replaced by a `store` of its name. It goes on firing, and its episode has no end | Only an alert's watch inherits the open alerts | `TestAnAlertClosesWhenStatisticsTakeItsRulesName` |
| A device is silent at a backup, and sends to the restored or promoted cluster. Its episode has no end | That cluster has no open alert, and takes all the past for an outage | `TestASilenceEndsOnARestoredCluster` |

The first three were found with a real Alertmanager. The tests model the part of it that each needs.

**Fix.** A close is repeated for five minutes after Alertmanager first took it, as its page on the alerts API asks. Each post has a new connection and a random delay, so that it reaches any replica in time.
Statistics inherit the alerts of their name and close them. A group that begins to watch recalls the alerts whose stored episodes have no end. [open-alerts](../open-alerts.md) has the choices.
