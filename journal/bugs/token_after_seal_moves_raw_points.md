# A token from before a seal moved all the sealed points

State: partly fixed
Covers: token_after_seal_moves_raw_points

**Found by** the model that tested crashes and limits.

**How it showed.** A dashboard at a token from before a seal had the nodes send each other over 200 MiB, and its header said 2.

**Cause.** The replica rebuilt the snapshot's head by fetching each of the seal's runs, in every round.

**Fix.** The plan names the run itself, with holes over the points that came after the snapshot. The replica knows their ranks, and finds times for them by asking a holder for ranks (`state/keptruns.go`). If the runs' price would get the query refused, it is planned the old way. An older replica would meet the points twice and take the slice for damaged, so this waits for cluster version 4.

**Tests.** `TestATokenFromBeforeASealMovesNoRawPoints`, `TestATokenFromBeforeASealSeesKeptAndFetchedRunsOnce`, `TestASealDoesNotGetATokenRefused`, `TestAKeptRunShowsExactlyItsVisiblePoints`, and the state's model test. The script passes.

**Cost.** A few small calls for a read at such a token.

**Still open.** The runs are fetched as before for a fold or a refresh, when the seal ends between two rounds of a query, and when earlier and later points alternate over 32 times in a run, or more often than once in 512 points. `TestATokenAmongMingledPointsMovesThem` shows the last.
