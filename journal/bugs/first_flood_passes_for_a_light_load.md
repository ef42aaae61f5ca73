# A gateway's first flood passed for a light load, and timed out

State: fixed

**Found by** `TestAFloodThatCannotBeJoinedIsRefusedOnSlowSyncs`, on about one seed in sixty.

**How it showed.** 150 to 440 of 9,000 writes got `unavailable` after 4 s, where they should have been refused early.

**Cause.** In those seeds one gateway had stored no write in the 3 s before the flood. It scaled up its new meter of the usual rate, took the flood for a light load over slow links, and let in 650,000 points. Those were 4 s of the cluster's work.

**Fix.** Once a slow write has shown the distance, that guess covers only the distance (`lane.lightLimit`). A rate that has really been measured keeps its whole allowance.

**Tests.** `TestAGatewaysFirstFloodIsNoLightLoad`. The first test passes on seeds 1 to 200.

**Cost.** If links that were slow already get much slower in a gateway's first ten seconds, it lets in less until its meter has filled.
