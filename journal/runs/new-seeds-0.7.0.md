# The simulated fault tests of 0.7.0 on new seeds

404 of the 444 tests in `sim/promises` had seeds 40001 to 40030, with `-tags checked`. No run showed lost data or a wrong answer.
Those of held and spared values, metadata, posts, deletes, renames, indexes and standbys ran at `95ee55a1`, and the others at `63e14dcf` and `fac4f6c6`.

- 32 more choose their own seeds, and passed with those.
- `TransfersUnderFaults` ran without `grid`. `TransfersOfOffloadedPointsUnderFaults` ran only `folds`, `deletes` and `backups`.
- `ByDefaultACopyFromYesterdayHasAllItsObjects` was stopped after seven minutes, with no seed failed. Each simulates 25 hours.
- **Not run:** `EveryCommandAgainstEveryFaultOfAnObject`, `EveryJobOutlastsEveryChangeOfMembers`, `ANodeIsNotReadyOverDamagedSlices`, `LoneNodeThatIsKilledAsItLeapsGoesOn`, `AChildOutlastsOneOutageAfterAnother`, both `OneOutageStopsNothing` tests, and the other packages.

| Test that failed | Seeds | Verdict |
|---|---|---|
| `TransfersUnderFaults/folds` | 1, 4 | [Fixed](../bugs/integral_refused_after_a_move.md) |
| `DerivedSeriesUnderFaults` | 1, 2, 5, 7, 8 | The test: its reference knew no spared values. See below |
| `MetadataIsPartOfASnapshot` | 40001, 40012, 40019 | The test: a change waited in a paused node, and undid a later one. Its sender had given up without closing its connection, which a real command does and the node looks for. It now closes. All 30 then passed |
| `ARestoreBringsSparedValuesBack` | 40016 | The test: it deleted a device's only kept point, and still expected its spared values. The model now buries that device, and checks that the values go. All 30 then passed |

## The reference for derived series

States with a hold of one nanosecond show each time that has a value, and those with no raw point are spared. The reference learns them so, at the question's own snapshot.
It requires at most one for a series, and the simulation also that it was sent and has a rule. That it is the *last* expired point is left to `RetentionChangesNoHeldValueInTheKeptTime`, whose model has every point.
The 30 new seeds judged 544 answers beside spared values. The history check had the same gap on its aging boards, and now asks likewise.

## Merged totals under faults

A refused fold used to be asked again as separate devices. These count the merged totals that were compared in seeds 1 to 30.

| | `FoldsAcrossSplits` | `TransfersUnderFaults/folds` |
|---|---|---|
| 0.6.1 | 68 | 103 |
| With labels that name devices, so that none is refused | 84 | 81 |
| Now that a total of single series is also asked merged | 119 | 134 |

## Changed tests, read by a model that had not changed them

| Change | Verdict |
|---|---|
| The test of spared values let only one clock be wrong | Narrower than the promise, which excuses only a majority that is ahead. Now only one may be *ahead* |
| It waited up to three minutes for a new cut-off | Right while a slow clock and a silent node hold that back. But it also waited after the faults, and no longer does. With both changes, 30 seeds of each kind passed |
| Two tests of posts in a pause now close before the delete | They no longer cover a connection whose last bytes come after it. The [new rule](../posts-in-doubt.md) stores that post, and the guarantees say so. They now also require that corrections are stored |
| `postAcrossRestart` gives its machines a boot ID | Without one, a restart counts as a reboot, and the post is stored in doubt. The guarantees did not say that this is so outside Linux, and now do |
| `AFullRecordForgetsNoErasure` and its neighbours ask what *may* name a post | As strict as the new bound, together with `TheRecordNamesAPostOnlyAsAPlainListOfDeletesDoes` |
| Three tests of regaining bars are gone | So is the code that they tested |
