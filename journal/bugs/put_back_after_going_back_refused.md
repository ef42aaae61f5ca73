# A disk that is put back at an address that an older release gave the member is refused

State: open
Covers: new

**Found by** The tester of the last fixes to members and damaged logs..

**How it showed.** Under `--hold`, a member was replaced by this release, and then by 0.4.0 at another address. Its first disk, put back there, exits with 3. No data is lost, and deleting `runs` mends it.

**Cause.** `roster.Next` takes the highest run's address for the present one, and the older release began no run.

**Fix.** None was tried.

**Tests.** `TestADiskIsPutBackWhereAnOlderReleaseMovedItsMember` is expected to fail.

**Cost.** None.
