# A value in the kept time hides the last expired one

State: fixed

**Found by** a tester of the core, a model.

**How it showed.** A rule of 30 days was a slip. The history was loaded again, and a year was set. The mode that held when that year began was then missing for 265 days.
In a field of both kinds, an earlier text could hold in its place.

**Cause.** A series spared one value, and the later won. The first rule had logged one that now lay in the kept time.

**What failed.** Two attempts kept one value, and had the later give way once its point was stored again. A restore brings the two in any order, so the earlier one waited unseen, by rules that a model broke three times.
Neither could help where the later point never came back.

**Fix.** A series spares its last value before the cut-off, and each one in the kept time. A stored point of the same time hides a value, and an erasure takes both.
The waiting value, the look for a point that is back, and the rules for a marker that takes another's place have gone. Lists of values already went through backups, moves and renames, so only a scan's request has a new field.

**Limits.** A series gains a value each time that a cut-off goes back past its last, and has room for 8. One that makes room is a lost point like any other, and ends the value before it.
Release 0.7.0 kept no record of the points before its spared value, so an earlier value that is brought after the upgrade ends at once.

**Cost.** A logged value takes 24 more bytes of memory and one of a checkpoint, and each further one 40 of memory.

**Tests.** `TestValuesHoldWhileACutOffGoesBackAndForth` has a model. See also `TestAnOlderArchiveLeavesAValueBeforeALoggedOne`, `TestBothValuesOfASeriesReachARestoreAndAStandby` and `TestAPointThatExpiresBehindALoggedValueEndsOneOfAnotherKind`.
