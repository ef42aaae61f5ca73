# A gateway's first flood passed for a light load, and timed out

State: fixed

**Found by** `TestAFloodThatCannotBeJoinedIsRefusedOnSlowSyncs`, on about one seed in sixty.

**How it showed.** 150 to 440 of 9,000 writes got `unavailable` after 4 s, where they should have been refused early.

**Cause.** In those seeds one gateway had stored no write in the 3 s before the flood. It scaled up its new meter of the usual rate, took the flood for a light load over slow links, and let in 650,000 points. Those were 4 s of the cluster's work.

**Fix.** That guess lets posts go no faster than a light load comes, which is 75,000 points a second for each core (`lane.lightLimit`). A rate that has really been measured keeps its whole allowance.

**What failed.** Letting the guess cover only the time of the quickest write passed 100 seeds, and failed 2 of the next 200. The first write had itself stood in the flood for 2 s.

**Tests.** `TestAGatewaysFirstFloodIsNoLightLoad`. The first test passes on seeds 1 to 200.

**Cost.** A greater load that begins where writes take over 1.5 s is refused in part until the gateway has measured it, as it was at a gateway that had been in use.
