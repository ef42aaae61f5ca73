# A preview of retention hung without the control group

State: fixed
Covers: retention_preview_hangs

**Found by** the model that tested with the history check.

**How it showed.** With two nodes of three down, `admin retention --keep` printed nothing and did not end.

**Cause.** The route allows an hour, for long counts, and the first read of the rules had no shorter limit.

**Fix.** That read has 20 s, as on the other routes. Each later call already had a limit of its own.

**Test.** `TestAPreviewFailsSoonWithoutTheControlGroup`, which waits the whole hour under the mutant `preview-timeout`. The script gets 503 after 20 s.

**Cost.** None.
