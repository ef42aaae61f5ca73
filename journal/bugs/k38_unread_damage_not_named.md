# An `unavailable` error leaves out damage that nothing has read

State: partly fixed
Covers: K38

**Found by** reading the promise's history.

**How it shows.** All copies of two slices are ruined while their nodes run. A chart stops at the first, and its error does not name the second. No answer is wrong.

**Cause.** Holders know of damage only when they have read it.

**What is fixed.** A node reads all its slices at its start, and again as soon as one goes bad. So damage from while it was away, and other damage on a disk where a read has failed, is found without the scrub.

**What is left.** Damage on a running node where no read has yet failed. To name it, a failing query would have to read all its files in full, which for a long chart takes far longer than its timeout.
Doing so in the background was rejected by reasoning, and not built: in an outage every dashboard would keep the remaining disks reading, out of the budget that repair needs, and the first error would still be short.

**Tests.** `TestOneDamagedCopyHasAllChecked`. `TestAnErrorNamesDamageThatNothingHasRead` is expected to fail.
