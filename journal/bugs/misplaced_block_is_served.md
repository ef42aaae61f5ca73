# A running node serves a slice that holds another's bytes

State: fixed

**Found by** the tester of the core.

**How it showed.** The only block of a small slice was overwritten with that of another, of the same size and series, as by a misdirected write. The running node answered with the other's points: 800 of 1,600 were wrong. A flipped bit was caught, and so is this at the next start or scrub.

**Cause.** A unit's checksum is seeded by its series and place, and not by its file. A read does not compare the file's hash, or a run's bounds, with the manifest.

**Fix.** From cluster version 8, a slice's checksums are seeded with a salt that the manifest has too. A read does what it did, and opening a file compares two numbers. A run takes 2 more bytes, and a reference to a file 3.
Each run has its own salt, so a merge still copies runs without touching their units. Backups with such slices need version 8.

Side files had the same hole. Their checksums now start from a hash of the slices that they are of.

**Not chosen.** Comparing a run's bounds with the manifest misses two slices of the same times, as those of two groups often are. Hashing a small file when it is opened misses pages that are read again later.
A checksum for each page of a local copy would also guard older slices, but costs every read from the disk a second pass, and a table for each file.

**What it does not guard.** Runs that were written before version 8 have no salt until they are coded again. Blocks of clocks have none, and pass only if they also have the first time that their leaf names.

**Tests.** `TestASliceThatHoldsAnothersBytesIsNotServed`, `TestNoPartOfAnotherFilePassesForItsOwn` and `TestAnotherFilesBlockIsDamage`.
