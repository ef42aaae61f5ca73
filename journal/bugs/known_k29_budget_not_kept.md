# Some refusals come after reading

State: partly fixed
Covers: known_k29_budget_not_kept

**Found by** the developers, and repeated by the model that tested crashes and limits.

**How it shows.** (a) 200 series of 400 slices, whose huge values cancel, move more than 64 MiB. (b) Too many gaps or distinct values, and an aggregate's long sums, are refused only after slices were read.

**Cause.** The manifests tell neither a slice's values nor its gaps. In (a) a shortened sum kept only its huge part. When that cancelled, a pick was in doubt, and the series began again with every sum in full.

**First fix of (a), since removed.** A sum whose first digits were followed by a gap also kept three digits after it. The bound on the rest is as true as before, and older nodes read such sums. The script's chart moves 52 MiB in place of 98. Huge values of several sizes left no gap, and still moved about 83 MiB.

**Fix, of (b) in part.** A chart could have only 262,144 gaps, which is a quarter of the budget. If it fits with as many gaps as its range and points allow, it now reserves those, and is never refused after reading (`TestGapsThatFitTheBudgetAreNeverRefused`).
The script passes, because its chart of 300,000 gaps is answered. One whose worst case does not fit still has the old limit.

**Cost.** Such a chart may reserve up to 64 MiB in place of 16. Ordinary sums are never shortened.

**What failed.** Fetching only the sums that a piece in doubt needs took the script from 97 to 46 MiB, but [gave wrong picks](lttb_keeps_walk_from_wrong_rival.md), and was undone.

**Fix of (a).** That try kept the walks that had been in doubt. Now no such pick is kept or passed on: the walk is dropped, and its piece alone waits for the two sums that it needs, in full. All other walks stay true.
These are MiB moved by 20 series of 400 slices, where a tenth of the budget is 6.4, at `points=400`. At 1,500 points all are 2.7 or 2.8.

| Huge values | With the digits after a gap | Without, as now |
|---|---|---|
| Of one size | 4.1 | 3.5 |
| Of two, which moved about 8.3 before | 3.6 | 3.3 |
| Of seven | 3.1 | 3.0 |

**Tests.** `TestHugeValuesThatCancelKeepTheBudget`, `TestHugeValuesOfSeveralSizesThatCancel` and `TestPicksInDoubtAreNeverKept`. The last was run once on 100,000 charts, of which 21,635 had a doubt, and again on 30,000 once the digits after a gap were removed.

A signal may be built so that most of its slices end in a tie to over 100 bits, which needs [all digits of their sums](../shortened-sums.md). We did not build one. Such a chart is no longer answered past its budget, as the gateway [counts all its messages](late_points_pull_whole_slices.md) (`TestAQuerysOwnMessagesKeepTheBudget`).

**Still open: (b).** Gaps and distinct values are counted where they lie, and the refusal comes before any of them moves, but after a read (`TestTooManyGapsAreRefusedBeforeAnyMoves`). `TestGapsAreRefusedBeforeReading` is expected to fail. These ways were weighed, and none was built.

| Way | Why not |
|---|---|
| Refuse by the plan | It has each run's count and ends. A series with a million gaps and one with a single long gap can share those, and the second must be answered |
| Refuse by the worst case | That refuses long dashboards with a short `gaps`, which have next to none |
| A histogram of steps in the manifests | It is a new format, which no stored run has, and it tells nothing of a range that cuts a run |
| Answer the test's chart, by pricing a gap lower | The same refusal comes at twice the gaps |

No rule can refuse (b) from the manifests that are stored. Take two runs of 2 million points with the same ends, one evenly spaced, and one dense but for a single pause. They have the same plan. With `gaps` just under the even step, the first has too many, and the second has one, which 0.6.0 answers.
So a refusal before reading refuses both or neither. What is broken is only that the refusal comes late: the gaps never move.
