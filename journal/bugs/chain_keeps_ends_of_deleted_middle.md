# The end of a chain keeps two windows whose middle was deleted

State: open

**Found by** a tester of the operator's tools, a model.

**How it shows.** A field and its statistics were renamed level by level, from the raw points up, after old raw points had expired. Two daily sums of each dead device stayed under the old name, one of them of only a part of its day.
The last rename then refused that one as a conflict. All results under the new name were right, and the other order of the levels leaves nothing behind.

**Cause.** A rule that finds a final stretch with no statistics records its first and last window as left out, so that the next rule stores no partial window. It infers that from what is left, so statistics that were deleted count too.
If it gets there before the next rule has followed the delete, that rule's two windows become final, and stay.

**What is left to try.** Record the times at which a user has erased a rule's results, as is done for those that a user sends, and leave nothing out there. That has not been built, and needs more care: if a whole device is deleted and only its raw points are restored, the next rule would then store a partial window.

**Test.** `TestTheEndOfAChainFollowsADeleteOfItsFinalMiddle`, which is expected to fail.
