# Long sums are not counted, and some refusals come after reading

State: open
Covers: known_k29_budget_not_kept

**Found by** the developers, and repeated by the model that tested crashes and limits.

**How it shows.** (a) 200 series of 400 slices, whose huge values cancel, move more than 64 MiB. (b) Too many gaps or distinct values, and an aggregate's long sums, are refused only after slices were read.

**Cause.** The manifests tell neither a slice's values nor its gaps.

**Why it is open.** Refusing (a) once the bytes have moved would trade it for (b), and refuse a dashboard that is promised for any signal. Refusing (b) by the worst case would refuse most charts with gaps that are answered today. Both need more in the manifests, which was not tried.

**What failed.** Fetching only the sums that a piece in doubt needs took the script from 97 to 46 MiB, but [gave wrong picks](lttb_keeps_walk_from_wrong_rival.md), and was undone.

**Test.** `TestGapsAreRefusedBeforeReading` shows (b), and is expected to fail. Only the script shows (a).
