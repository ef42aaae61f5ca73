# A running node serves a slice that holds another's bytes

State: partly fixed

**Found by** the tester of the core.

**How it showed.** The only block of a small slice was overwritten with that of another, of the same size and series, as by a misdirected write. The running node answered with the other's points: 800 of 1,600 were wrong. A flipped bit was caught, and so is this at the next start or scrub.

**Cause.** A unit's checksum is seeded by its series and place, and not by its file. A read does not compare the file's hash, or a run's bounds, with the manifest.

**Fix.** From cluster version 8, a slice's checksums are seeded with a salt that the manifest has too. A read does what it did, and opening a file compares two numbers. A run takes 2 more bytes, and a reference to a file 3.
Each run has its own salt, so a merge still copies runs without touching their units. Backups with such slices need version 8.

Side files had the same hole. Their checksums now start from a hash of the slices that they are of.

**Not chosen.** Comparing a run's bounds with the manifest misses two slices of the same times, as those of two groups often are. Hashing a small file when it is opened misses pages that are read again later.
A checksum for each page of a local copy would also guard older slices, but costs every read from the disk a second pass, and a table for each file.

**Older slices.** Once the version has risen, upkeep codes those of up to 1 MiB again, with a salt. Another file's block passes only at the same offset of the same layout, and that is common only among small files, which have few of the bytes.
A merge also compares each input that has no salt with its whole checksum, or it would have given the wrong points a salt, on every holder. That is one more pass over bytes that it reads anyway.
The cost is one rewrite of the small slices, at the pace of the background, and their upload with the next backup.

To rewrite all would code the whole history again, and double the backups, for a fault that the scrub finds within a week. The whole checksum cannot guard a query's read of one page without reading the file.

**Still open.** Runs have no salt below cluster version 8, in a larger slice from before it, or in a window that has an offloaded slice. Blocks of clocks have none, and pass only if they also have the first time that their leaf names.

**Tests.** `TestASliceThatHoldsAnothersBytesIsNotServed`, `TestNoPartOfAnotherFilePassesForItsOwn`, `TestAnotherFilesBlockIsDamage`, `TestSmallSlicesGetASaltOnceTheVersionRises`, and those in `salt_test.go`, of which `TestAnUnsaltedSliceThatHoldsAnothersBytesIsNotServed` is expected to fail.
