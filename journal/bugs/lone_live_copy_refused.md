# A lone node refused a copy that was made while it took writes

State: fixed
Covers: new (caused by the fix of K7)

**Found by** The tester of the fixes to copies and removals..

**How it showed.** A `tar --sort=name` of a running lone node did not start: "it has 1614372 good bytes, though log/synced says that 1616516 were synced". Release 0.4.0 started on it.

**Cause.** The file that notes how far the log is synced sorted after the segments, so it was copied later and was ahead of them.

**Fix.** The file is named `0-synced`, so a copy in name order reads it first. The error says that deleting it accepts the loss. A copy in another order can still be refused, with that advice. The manual asks for a stopped node or a snapshot of the disk, as slices and checkpoints also change during a copy.

**Tests.** `TestACopyInNameOrderOfARunningLogOpens` failed without the fix.

**Cost.** None.
