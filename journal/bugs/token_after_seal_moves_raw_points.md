# A token from before a seal moved all the sealed points

State: partly fixed
Covers: token_after_seal_moves_raw_points, token_after_seal_short_runs_move

**Found by** the model that tested crashes and limits.

**How it showed.** A dashboard at a token from before a seal had the nodes send each other over 200 MiB, and its header said 2.

**Cause.** The replica rebuilt the snapshot's head by fetching each of the seal's runs, in every round.

**Fix.** The plan names the run itself, with holes over the points that came after the snapshot. The replica knows their ranks, and asks a holder for their times (`state/keptruns.go`). If the runs' price would get the query refused, it is planned the old way. An older replica would meet the points twice and take the slice for damaged, so this waits for cluster version 4.

**Tests.** `TestATokenFromBeforeASealMovesNoRawPoints`, `TestATokenFromBeforeASealSeesKeptAndFetchedRunsOnce`, `TestASealDoesNotGetATokenRefused`, `TestAKeptRunShowsExactlyItsVisiblePoints`, and the state's model test. The script passes.

**Cost.** A few small calls for a read at such a token.

**What went wrong.** The first fix searched for each time in rounds, which made 240,000 short runs time out. Fetching all runs under 512 points mended that, but the model that tested the mend then saw a plain chart move 176 MiB. One call gives the times at once (`holder.TimesAt`), and runs are kept from 64 points for each edge: that chart moves 12 MiB, and both scripts pass. `TestAFewMinutesOfReadingsAreKept` holds the threshold.

**Folds** at a token keep the runs too, and are quoted again the old way if that gets them refused. The first test checks them, with `TestASealDoesNotGetAFoldRefused`. A fold at a token that is over budget either way is quoted twice.

**Still open.** The runs are fetched as before for a refresh, when the seal ends between two rounds of a query, and when earlier and later points alternate over 32 times in a run, or more often than once in 64 points. So a run of under 64 points with a later one is fetched, which adds up over very many series. `TestATokenAmongMingledPointsMovesThem` shows the alternating.

The header counts all of these.

**Why they are not refused.** This was weighed from the code, and not built. A seal between two rounds comes after reading has begun, so no refusal of it could be up front. In the other cases a replica fetches while it plans, and sees only its own groups.
A sum over all groups needs a further round before any plan, and an even share for each would refuse queries that fit. And the refusal would break another promise: a token that was answered before the seal must give the same answer after it.
