# A state keeps the memory of its longest column

State: fixed

**Found by** a developer, a model, in heap profiles of a short soak on three nodes.

**How it showed.** In ten minutes a node's heap at rest went from 27 to 46 MiB. Over a third of the rise was the scratch memory with which states apply their entries.

**Cause.** A state let go of that only after an entry of over 1 MiB. But the scratch follows the points of a column or a head, at up to 60 bytes each, and half a million points can pack into tens of kilobytes.
So each replica kept what its longest column had taken, and no limit counted it.

**Fix.** After any entry, a state lets go of such memory beyond 512 KiB.

**The rest of [the soak's rise](../runs/release-0.7.0.md#the-soak).**

| Part | Bound | Test |
|---|---|---|
| The record of deletes | 2 MiB a replica, which takes about 4,000 deletes to reach. It is promised, so it stays | `TestTheRecordOfDeletesLevelsOffInTheHeap` |
| The cache of runs | Its share of `--memory`, which [short runs passed](short_copies_pass_their_cache.md) | `TestCopiesOfEverNewFilesLevelOffInTheHeap` |
| Free buffers | 64 MiB, and none when idle | `TestReuseAndTrim` |

In a long soak from before both fixes, the highest heap stayed near 210 MiB from the ninth round to the fourteenth, while resident memory went from 536 to 579. That rise is not traced, and no long soak has had the fixes.

**Test.** `TestAStateKeepsNoMemoryForItsLongestColumn`.
