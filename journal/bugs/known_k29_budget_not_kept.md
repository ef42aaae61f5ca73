# Long sums are not counted, and some refusals come after reading

State: partly fixed
Covers: known_k29_budget_not_kept

**Found by** the developers, and repeated by the model that tested crashes and limits.

**How it shows.** (a) 200 series of 400 slices, whose huge values cancel, move more than 64 MiB. (b) Too many gaps or distinct values, and an aggregate's long sums, are refused only after slices were read.

**Cause.** The manifests tell neither a slice's values nor its gaps. In (a), one pick in doubt also had all of a series' sums fetched in full, and all its pieces walked again.

**Fix.** A piece in doubt gets only the sums that it looks ahead to, and the other pieces keep their walks (`stitch/sharpen.go`). The script's chart moves 46 MiB in place of 97, and 34 with ordinary values.

**Test.** `TestAFewDoubtsFetchAFewSums`, which fails under its mutant.

**Cost.** Such a chart may take more rounds: its doubts are met up to six times before all sums are fetched. Each piece in progress holds 24 more bytes.

**Still open.** A signal that leaves a large share of its pieces in doubt needs their long sums, and these are not counted. Refusing it would refuse a dashboard that is promised for any signal. And (b) is as it was: two slices with the same manifest can have no gaps or very many, so a refusal up front would have to go by the worst case, and hit most charts with gaps that are answered today. That needs more in the manifests, which was not tried. `TestGapsAreRefusedBeforeReading` shows (b), and is expected to fail.
