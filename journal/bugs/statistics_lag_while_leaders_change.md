# Statistics can lag by over a minute while leaders keep changing

State: open

**Found by** the [history check](../runs/history-check-0.7.0.md#restores-renames-and-the-release), once.

**How it shows.** One node stuttered, and then all were restarted in turn, on saturated cores and beside steady corrections. 39 comparisons found a statistic that did not yet follow a change, one of them 79 s after it. All were right once the load had ended.

**Cause.** For 15 s after a change of leader or a failed write, a group's rounds clear no mark, and the next round waits for the end of that time. A round gives older times about a second.
So while leaders change that often, a group does the same few marks again and again. That is from reading the code, and the test below fits it.

**Tests.** `TestStatisticsFollowCorrectionsWhileLeadersKeepChanging` is expected to fail. It has 30 corrections, links of 30 ms, and a restart of the leader every 10 s. With no restarts, the statistics follow in time. With links of 1 ms, a trial took 15 s.
