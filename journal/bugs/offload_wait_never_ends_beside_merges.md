# `offload --wait` need never end beside merges

State: fixed
Covers: new

**Found by** the simulation of spans under faults, whose [test was then loosened](../loosened-tests.md).

**How it showed.** With short windows and retention, each copy left its node within 21 s, but a merge had always just made another. The wait ended only with expiry stopped, after over eight minutes.

**Cause.** It wanted one moment at which no group had a slice to move, and no node a copy.

**Fix.** The wait carries a [mark](../../docs/internals/offloading.md#waiting-for-the-moves) of each group's own first such moment, and only copies within it must go. No group may name a former store, as before. Below version 8 the old rule holds.
We did not go by the log index at which a slice's points came. A merge takes the latest of its inputs, so one late point would hide old ones that had never moved.

**Cost.** About 15 bytes a group in each request and answer, and nothing stored. A group whose late points never pause must still be seen once with nothing due.

**Tests.** The offloading cases of `TestSpansUnderFaults`, `TestAMarkNeedsEachGroupOnceAndNoOtherStore` and `TestOnlyCopiesWithinAMarkAreLeftovers`.
