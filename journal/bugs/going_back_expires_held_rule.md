# Going back to 0.3.0 deleted points that no count had named

State: fixed
Covers: going_back_expires_held_rule

**Found by** the model that tested the fixes to deletes and backups, in this round.

**How it showed.** Under `--hold`, a bucket was exempted and a default of 30 days was set, with no count. Going back to 0.3.0, which cannot match a bucket, deleted 700 points. This round's rewrite of the preview had caused it.

**Cause.** The count went by 0.3.0's reading only while a node ran 0.3.0.

**Fix.** It did so for as long as one might come back. Since [the guard](going_back_expires_kept_buckets.md), going back deletes nothing that this release keeps.

**Tests.** `TestAChangeUnderAHoldLeavesGoingBackNothingToDelete`, under the mutant `guard-in-change`. `TestAPreviewCountsWhatAChangeDeletes` demanded an exact count there, which is this bug. At that version, with a bucket's rule, it holds both the count and the loss to a plain model.

**Cost.** The guard's.
