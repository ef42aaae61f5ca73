# A dead device's last episode lost its end

State: fixed

**Found by** a tester of the operator's tools, a model. No release had it.

**How it showed.** A turbine died during an episode, and its points expired. At the next restore or change of the rule, the episode's end was erased, so it was open for ever.

**Cause.** After an input's last point, an end stayed only if its start was earlier than that. The times of all inputs were joined, so the input that stopped first decided.
In a cluster that had expired points under 0.7.0, the text of each numeric input counted too, although it had never had a point.

**Fix.** An end stays if its start is final, or is before the last of those inputs stopped. Only the kinds of series that the condition reads count.

**Tests.** `TestADeadDevicesLastEpisodeKeepsItsEnd` and `TestAnEpisodeFromBeforeAnUpgradesCutOffFollowsItsPoints`.
