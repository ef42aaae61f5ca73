# The mutants, in part

`99d2d296` has 1,114 mutants in `scripts/mutants.sh`. They were shuffled, and run from both ends of that order, on four shared cores. Each had its test's own seeds, then seeds 1-300, and at most 240 s. Time ran out after about a third.

| | Mutants |
|---|---|
| Run | 409 |
| Caught, none by a failed build | 396 |
| Survived | 11 |
| Out of time | 2 |
| Of those 13: mended | 11 |
| Of those 13: dropped | 1 |
| Of those 13: still not caught | 1 |
| Not run | 705 |

At that rate, about 20 of those not run would not be caught. The mutants added since that commit, about 60, were no part of the run.

## Those not caught

Each mended test was seen to pass, and to fail with its mutant on its own seeds. No product code changed, and no survivor that was traced showed a bug.

| Mutant | Why it was not caught | Now |
|---|---|---|
| `cutoff-bundle` | A gateway joins the posts for one group into one part, so the test no longer reached a bundle's check | `TestABundledPointIsNotDroppedAfterAFastClock` sends a bundle |
| `joined-probes` | The same | `TestEachPartOfABundleIsCheckedAgainstItsOwnFiles` |
| `lone-clock-again` | The test's reset of the cut-offs began the steady clock anew | The test also has a clock that needs no reset |
| `transfer-pinned` | Out of time in the simulated transfers. Whether more time would catch it is not known | `TestAPinInATransferNeverSeesTheCopies`, on the state alone |
| `sealed-heads` | Masks keep a long run in its file, so no chart read fetched points at a replica | The test also runs at a cluster version without masks |
| `level-cut-cell` | It changes nothing: only charts reach that code, and they end on a cell's edge | Dropped. The new `fold-cut-end` removes the same safeguard of aggregates, and `TestGrid` catches it |
| `dead-control` | The simulated cluster refuses no write even without the router's signal. Why was not traced | `TestACallThatFindsNoLeaderIsAnOutage` checks the signal, but not its effect |
| `offload-own-limiter` | Out of time in the simulated stores | `TestAChartThatWaitsForAStoreKeepsNothingFromOtherQueries` checks whose memory the chart holds |
| `bulk-evicted` | The queue of writes refused the flood before any of it waited for memory | The flood's bodies never end, and so wait for memory |
| `advice-travel` | A second plan, without the travelling points, made the proposed chart fit | It must fit at its first plan |
| `ranks-from-the-start` | Windows of a sensor's own interval are now found all at once, so the test compared one way with itself | It also times windows that are found point by point |
| `old-checkpoint` | The simulation needs more seeds: it once took until seed 1764 | `TestNoCheckpointOfAnOlderMembershipIsSent` |
| `offload-ready` | Not traced | **It still survives** |

## Caught only by a late seed

These count as caught, but their seeds have not been kept as tests.

| Mutant | Test | Seed |
|---|---|---|
| `fork-follow` | `TestADeleteAcrossASplitCountsEachPointOnce` | 99 |
| `fork-receipt` | `TestSplitsUnderFaults` | 51 |
| `erased-replay` | `TestDeletes` | 31 |
| `fork-early-end` | `TestAChildOutlastsOneOutageAfterAnother` | 28 |
| `level-late` | `TestGrid` | 24 |
