# A running node serves a slice that holds another's bytes

State: open

**Found by** the tester of the core.

**How it showed.** The only block of a small slice was overwritten with that of another, of the same size and series, as by a misdirected write. The running node answered with the other's points: 800 of 1,600 were wrong. A flipped bit was caught, and so is this at the next start or scrub.

**Cause.** A unit's checksum is seeded by its series and place, and not by its file. A read does not compare the file's hash, or a run's bounds, with the manifest.

**What is left to try.** Comparing a run's first time, last time and count with the manifest needs no new format, but misses two slices of the same times. Hashing a small file when it is opened misses pages that are read again later. The whole fix is to seed the checksums with something of the file that the manifest also has, which needs a new version of slices. None has been tried.

**Test.** `TestASliceThatHoldsAnothersBytesIsNotServed`, which is expected to fail.
