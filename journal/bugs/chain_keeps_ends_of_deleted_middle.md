# The end of a chain kept two windows whose middle was deleted

State: fixed

**Found by** a tester of the operator's tools, a model.

**How it showed.** A field and its statistics were renamed level by level, from the raw points up, after old raw points had expired. Two daily sums of each dead device stayed under the old name, one of them of only a part of its day.
The last rename then refused that one as a conflict. All results under the new name were right, and the other order of the levels left nothing behind.

**Cause.** A rule that finds a final stretch with no statistics records its first and last window as left out, so that the next rule stores no partial window. It inferred that from what was left, so statistics that were deleted counted too.
If it got there before the next rule had followed the delete, that rule's two windows became final, and stayed.

The same guess had a second way in. A left-out statistic that a restore had brought stayed in the record, and counted as back only while it was stored. Deleting it made its window final again.

**Fix.** A statistic that was erased is not left out while the next rule has a result for its time. A series of statistics records the times of its erasures, beside its lost spans, so they go wherever those do.
A delete, a rename or a user's replacement adds them in its own entry. A rule adds those of the statistics that it takes away, for chains of three, but none for a corrected value.
A rule that finds a left-out statistic stored takes it out of the record. All of it begins at cluster version 8.

| Option | Why it lost |
|---|---|
| Leave out nothing that was erased | If a device is deleted and only its raw points are restored, the next rule stores a part of a day |
| Record nothing, and leave out nothing where the next rule has a result | If the end of a chain is restored without its middle, a whole day's sum gives way to a part |
| Record all of a rule's replacements | One late point would give each statistic of its device a record |
| Record a rule's replacements only where another rule reads them | We built this first. A third rule that was deleted, and applied again, kept its first day |

**Cost.** A record takes 24 bytes more in memory. A series of statistics gets one with its first erasure, at about 180 bytes and at most 8 spans. A step that leaves out windows for another rule reads the record once, and that rule's results if any was erased.

**Tests.** Those in `rules_erased_test.go`, and `TestAChainThatIsRenamedLevelByLevelEndsWhole`.
