# Statistics could lag by over a minute while leaders keep changing

State: fixed
Covers: known_e4_statistics_lag_while_leaders_change

**Found by** the [history check](../runs/history-check-0.7.0.md#restores-renames-and-the-release), once.

**How it shows.** One node stuttered, and then all were restarted in turn, on saturated cores and beside steady corrections. 39 comparisons found a statistic that did not yet follow a change, one of them 79 s after it. All were right once the load had ended.

**Cause.** For 15 s after a change of leader or a failed write, a group's rounds cleared no mark, and the next round waited for the end of that time. A round gives older times about a second.
So while leaders changed that often, a group did the same few marks again and again.

**Fix.** Rounds go on in that time, and move what they have done to the backlog, where it is checked once the doubt is over. That is logged, so the next leader goes on with the rest.

**Tests.** `TestStatisticsFollowCorrectionsWhileLeadersKeepChanging` has 30 corrections, links of 30 ms, and a restart of the leader every 10 s. On real nodes that were paused in turn, 2.8 million windows followed 9 s after the last write.

**Cost.** What is done in doubt is read twice. A new rule's history still waits for a leader that lasts 15 s.
