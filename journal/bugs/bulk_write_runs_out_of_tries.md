# A modest bulk write spends its time on files that are built in vain

State: fixed

**Found by** a full run of CI, in `TestPromisesHoldUnderFaults`.

**How it showed.** A node had joined, and another was deadlocked and then restarted. One write through a third failed after 5.3 s, with "no leader of group 15 answered in time". Small writes took up to 3.4 s in that fault.

**Cause.** CI kept no logs, so this is inferred. The limit of 5.3 s is that of about 63,000 points, which go into files. A try at that logs a `Begin`, stores the files and logs a `Bulk`, one after the other.
A write between its points spoils the try, and so does any new term. The leader made two such tries before it took the log, and each new leader began again with two. In other runs a join moved about a group a second, with up to two hand-overs each. At that pace group 15 was moving when the write came, and a member's restart raises the term too.

Five and six nodes on two shared cores showed the cost, with a build that logged each step. The slowest such write had no change of leader:

| Try | Took |
|---|---|
| Files, spoilt | 1.1 s |
| Files, spoilt | 1.6 s |
| The log | 1.0 s |

**Fix.** A part of under four times the least bulk size, or 131,072 points, tries files once. If its gateway has already spent 0.1 s on other calls, it says so, and the part takes the log at once. An older leader ignores that word. Larger parts have more time, would crowd the head, and are unchanged.

**Test.** `TestAModestBulkWriteIsInTimeThoughItsFilesAreBuiltInVain`. With syncs of 0.2 s, a write beside rivals failed at 4 s and now takes 2.8 s. One whose leader dies took 2.4 s, and takes 2.0.

**Cost.** A byte in each part's header. After a change of leader, the modest parts of a backfill that were under way pass through the log and the head.

**What went wrong.** My first guess was a hand-over to the deadlocked node. That happened, but only in the fault's first seconds: see [the other half](deadlock_takes_most_of_a_writes_time.md).
