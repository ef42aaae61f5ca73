# Long sums are not counted, and some refusals come after reading

State: partly fixed
Covers: known_k29_budget_not_kept

**Found by** the developers, and repeated by the model that tested crashes and limits.

**How it shows.** (a) 200 series of 400 slices, whose huge values cancel, move more than 64 MiB. (b) Too many gaps or distinct values, and an aggregate's long sums, are refused only after slices were read.

**Cause.** The manifests tell neither a slice's values nor its gaps. In (a) a shortened sum kept only its huge part. When that cancelled, a pick was in doubt, and the series began again with every sum in full.

**Fix, of (a) in part.** A sum whose first digits are followed by a gap also keeps three digits after it. The bound on the rest is as true as before, and older nodes read such sums. The script's chart moves 52 MiB in place of 98. `TestHugeValuesThatCancelKeepTheBudget` fails without it, and `TestShortenBoundsWhatItDrops` checks the bound.

**Fix, of (b) in part.** A chart could have only 262,144 gaps, which is a quarter of the budget. If it fits with as many gaps as its range and points allow, it now reserves those, and is never refused after reading (`TestGapsThatFitTheBudgetAreNeverRefused`).
The script passes, because its chart of 300,000 gaps is answered. One whose worst case does not fit still has the old limit.

**Cost.** Such a chart may reserve up to 64 MiB in place of 16. A dashboard of random bits in 400 slices moves 36 MiB in place of 33. Ordinary sums are never shortened.

**Still open.** Huge values of several sizes, such as 1e300 and 1e250, leave no gap, and move about 83 MiB. More digits would only move that line, and random bits already hold 62 MiB. With this protocol two promises conflict:
such a dashboard is promised an answer for any signal, and sums in full [can pass the budget by themselves](../shortened-sums.md). Counting them could only refuse it, and only after reading.
Refusing (b) by the worst case would refuse most charts with gaps that are answered today. An exact count needs the gaps of every length in the manifests, which was not tried.

**What failed.** Fetching only the sums that a piece in doubt needs took the script from 97 to 46 MiB, but [gave wrong picks](lttb_keeps_walk_from_wrong_rival.md), and was undone.

**Tests.** `TestHugeValuesOfSeveralSizesThatCancel` shows what is left of (a), and `TestGapsAreRefusedBeforeReading` what is left of (b). Both are expected to fail.
