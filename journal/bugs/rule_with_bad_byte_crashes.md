# A retention rule with a byte that is not UTF-8 ended the node

State: fixed
Covers: rule_with_bad_byte_crashes

**Found by** the model that tested the fixes to deletes and backups, in this round.

**How it showed.** A rule for the bucket `s\\xfcd.wind/raw` made the node that was asked panic, in 0.4.0 too. A node that was upgraded with such a rule stored panicked by itself.

**Cause.** A bucket's values were quoted into a pattern, and given to a constructor that panics at a pattern that is not UTF-8.

**Fix.** Such a value becomes a pattern that matches nothing, as no series can have it.

**Tests.** `TestARuleForABucketThatIsNotUTF8PicksNothing` panicked without the fix. `FuzzRuleParts` looks for others.

**Cost.** None.
