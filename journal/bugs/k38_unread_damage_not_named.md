# An `unavailable` error leaves out damage that nothing has read

State: partly fixed
Covers: K38

**Found by** reading the promise's history.

**How it shows.** All copies of two slices are ruined while their nodes run. A chart stops at the first, and its error does not name the second. No answer is wrong.

**Cause.** Holders know of damage only when they have read it.

**What is fixed.** A node reads all its slices at its start, and again as soon as one goes bad. So damage from while it was away, and other damage on a disk where a read has failed, is found without the scrub.

A query that finds a file with no copy left also has the holders read all its other files again, before it fails. That ends with the query. Each holder reads one file at a time, in the budget for background work, and at most 256 MiB in 10 s.

**What is left, and why no fix is possible.** Files that cannot be read in that time. Only a read tells a damaged copy from a sound one, and the error is due at the timeout. Naming all that is unread would call most of a long chart unreachable in every outage, which breaks the promise that the ranges are exact.

**A wrong guess.** We first rejected the rereading, since in an outage every dashboard would keep the disks busy. A limit for each holder settles that.

**Tests.** `TestOneDamagedCopyHasAllChecked` and `TestAnErrorNamesDamageThatNothingHasRead`, which fails under `reread`. `TestAnErrorNamesDamageThatTakesTooLongToRead` is expected to fail.

**Cost.** Up to 26 MiB a second of reads on each holder, while queries fail for a lost file. A holder of 0.4.0 does not read again.
