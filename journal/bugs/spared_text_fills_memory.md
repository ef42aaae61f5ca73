# Expiry of text filled the nodes' memory

State: partly fixed

**Found by** a tester of the core, a model.

**How it showed.** Three nodes of 256 MiB had 60,000 series, each with a string of 4,000 bytes. Once those expired, the nodes passed their `--memory`, and none started again. The index's fullness stayed at 0.47. Release 0.7.0 does the same.

**Cause.** Each series' last expired value moves from its slice into the index of every replica. Nothing bounded its text.

**Fix.** That text has room of its own, a quarter of the index's limit. A value that finds none stays in its slice, hidden, where scans already read it until it is logged. So answers are the same, and only the purge waits.
Replaced values that old snapshots need may take a third as much again. Values that a restore, a standby, a rename or a move brings are refused once they have also taken the rest of the index.

| The tester's case | Most memory after the expiry | After a restart |
|---|---|---|
| 0.7.0 | 312 MiB | All three exit |
| Now | 183 MiB, as after the load, and then about 105 | 40 MiB |

**Not chosen.** Counting the text in the index's fullness would let an expiry get new series refused, which most senders then drop. Bounding the whole of a spared value would stop the purges of a full index of numbers.

**Cost.** Two counters in each state, and one number in a group's summary. Only leaders decide, so no format changes. Where most of the room is used, series with new values take several delays of the floor to be purged.

**Still open.** Past that room, expired text stays on disk. A rule that would take those series' cut-off back waits, as it would erase their values, and their group's other cut-offs wait with it.
A backup has all values, so a cluster of the same size may refuse to restore it. A whole fix keeps such text in files, which is a new format.
An index that 0.7.0 has already overfilled does not shrink.

**Tests.** `TestSparedTextStaysInItsSlicesOnceTheIndexHasNoRoom`, `TestSparedTextThatFitsFreesItsSlicesAgainAndAgain` and `TestSparedTextFromElsewhereIsRefusedOnceTheIndexHasNoRoom`, with the mutants in `spared-room.sh`.
`TestSparedTextThatDoesNotFitFreesItsSlices` is expected to fail.
