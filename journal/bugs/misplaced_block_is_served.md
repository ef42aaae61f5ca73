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

**Older slices.** Once the version has risen, upkeep codes all those on the nodes again, with a salt. Offloaded ones need none, as the checksums of an object's blocks have always named their slice.
A merge also compares each input that has no salt with its whole checksum, or it would have given the wrong points a salt, on every holder. That is one more pass over bytes that it mostly reads anyway.

At first we rewrote only slices of up to 1 MiB, where equal layouts are common, and none beside an offloaded one. That saved work, but left most of an upgraded cluster's bytes unguarded for good.
Now the cost is one rewrite of the history at the pace of the background, and its upload with the next backup. A slice that shares a series with an offloaded neighbour brings that one back for the rewrite.
On three nodes, 58 million points of release 0.7.0 in 90 MiB took 17 s of a core in all, and were done within 30 s. The old files stayed for a minute more. That is one run on a busy machine.

**Still open.** A slice has no salt until the version has risen and upkeep has come to it. Release 0.7.0 must be able to read it until then, so its bytes cannot change, and the only checksum that names it is that of the whole file.
That cannot guard a query's read of one page without reading the file. Checksums of its pages in memory would take such a read after each start, before any query, and were not built for a state that the upgrade ends.

Blocks of clocks have no salt, since any part of one may be copied for runs that share it. Another file's block passes only at the same offset, with the same length and the same first time. A salt for those would have to pass through each copy and read of a clock. That was not tried.

**Tests.** `TestASliceThatHoldsAnothersBytesIsNotServed`, `TestNoPartOfAnotherFilePassesForItsOwn`, `TestAnotherFilesBlockIsDamage`, `TestSlicesGetASaltOnceTheVersionRises`, `TestSlicesBesideOffloadedOnesGetASalt`, and those in `salt_test.go`, of which `TestAnUnsaltedSliceThatHoldsAnothersBytesIsNotServed` is expected to fail.

A tester found that older slices which came back from an offload store got no salt until a restart. Their windows are now planned again, as `TestOlderSlicesThatComeBackGetASalt` shows.
