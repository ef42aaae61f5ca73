# A disk that is put back at an address that an older release gave the member is refused

State: fixed
Covers: new

**Found by** the tester of the last fixes to members and damaged logs, a model.

**How it showed.** Under `--hold`, a member was replaced by this release, and then by 0.4.0 at another address. Its first disk, put back there, exits with 3. No data is lost, and deleting `runs` mends it.

**Cause.** `roster.Next` takes the highest run's address for the present one, and the older release began no run.

**Fix.** If the newest topology shows an older release at the starting process's address, and is newer than the highest run's era, that is the member's present address.

**Tests.** `TestADiskIsPutBackWhereAnOlderReleaseMovedItsMember` failed without the fix.

**Cost.** None.

**Since.** [Stated membership](../stated-membership.md) has replaced this fix in whole or in part, and lists the tests that took the place of any named here.
