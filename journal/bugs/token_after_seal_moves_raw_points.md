# A token from before a seal moved all the sealed points

State: fixed
Covers: token_after_seal_moves_raw_points, token_after_seal_short_runs_move

**Found by** the model that tested crashes and limits.

**How it showed.** A dashboard at a token from before a seal had the nodes send each other over 200 MiB, and its header said 2.

**Cause.** The replica rebuilt the snapshot's head by fetching each of the seal's runs, in every round.

**Fix.** The plan names the run itself, with holes over the points that came after the snapshot. The replica knows their ranks, and asks a holder for their times (`state/keptruns.go`). If the runs' price would get the query refused, it is planned the old way. An older replica would meet the points twice and take the slice for damaged, so this waits for cluster version 4.

**Tests.** `TestATokenFromBeforeASealMovesNoRawPoints`, `TestATokenFromBeforeASealSeesKeptAndFetchedRunsOnce`, `TestASealDoesNotGetATokenRefused`, `TestAKeptRunShowsExactlyItsVisiblePoints`, and the state's model test. The script passes.

**Cost.** A few small calls for a read at such a token.

**What went wrong.** The first fix searched for each time in rounds, which made 240,000 short runs time out. Fetching all runs under 512 points mended that, but the model that tested the mend then saw a plain chart move 176 MiB. One call gives the times at once (`holder.TimesAt`), and runs are kept from 64 points for each edge: that chart moves 12 MiB, and both scripts pass. `TestAFewMinutesOfReadingsAreKept` holds the threshold.

**Folds** at a token keep the runs too, and are quoted again the old way if that gets them refused. The first test checks them, with `TestASealDoesNotGetAFoldRefused`. A fold at a token that is over budget either way is quoted twice.

**A second fix: sealed points stay where they lie.** Runs were still fetched for a refresh, where earlier and later points mingled, and when a seal ended between two rounds.

- A run that holes do not suit gets a **mask**, of one bit for each point, where fetching took 16 bytes. Its holder decodes the run and drops the hidden points. Refreshes keep runs too. Both need cluster version 5.
- Each call carries its share of what the query may still move. A replica charges points to that before it fetches them. If they do not fit, the gateway starts the query again, and the new plan names the seal's runs (`gateway/overtaken.go`).

Starting again at every seal was not built: most seals take few of a dashboard's points, and a second start costs more than those.
Nor were refusals, since a token that was answered before a seal must give the same answer after it.

The tests are `TestATokenAmongMingledPointsMovesNone`, `TestEveryKindOfQueryAtATokenOutlastsASeal`, `TestAQueryThatASealOvertakesKeepsItsBudgetAndItsAnswer` and `TestAReadAsksBeforeItFetchesWhatANewPlanWouldLeave`. The second found [a wrong answer](twins_lose_a_held_state.md).

**A third fix.** Points were still fetched past the budget after three new starts, where the plan had no memory for the seal's runs, and for very many runs of up to 16 points. A replica now draws them all on [the call's tab](late_points_pull_whole_slices.md) first.
After three starts a query fetches whatever fits its budget, and otherwise goes on starting again. `TestAQueryThatASealOvertakesKeepsItsBudgetAndItsAnswer` gets its answer after 1,000 seals, with nothing fetched.

**Its cost.** In the other two cases no wait helps. If such points take over 60 MiB, which is about 3.5 million, a token that was answered before the seal gets an error that names the budget.
