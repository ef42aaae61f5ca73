# A removal counted checks from one that had been taken back

State: fixed
Covers: new

**Found by** a model that read the fixes to copies and removals.

**How it showed.** A node was asked to remove a member, another node took that back, and the first was asked again within five minutes. Copies that had been read for the first removal were not read again.
One that had rotted in between would have counted as sound. No loss was shown.

**Cause.** Only the node that was asked to undrain forgot the removal.

**Fix.** Every node forgets a removal when its topology shows the member as active, or when it has missed a version.

**Test.** `TestRemovalThatWasTakenBackVouchesForNoCopy` failed without the fix.

**Cost.** If the node that was asked misses a version of the topology, the holders read their copies again.
