# A fix to the budget made LTTB pick a wrong point

State: fixed
Covers: lttb_keeps_walk_from_wrong_rival (a regression of a try at K29, never released)

**Found by** the model that tested the fixes to queries, in a random test: 2 of 10,517 refreshed lines.

**How it showed.** With no fault, a sealed chart had +1e300 where the definition gives -1e300. It took two candidates that nearly tie, and huge values that cancel in the next bucket.

**Cause.** To move fewer bytes, only the pieces in doubt were walked again. But a later piece had already walked from the rival that the rough sum chose, and walks are found by their anchor alone.

**Fix.** The change is undone, so one doubt again voids all of a series' walks. The tester had a patch, but also saw a second hole of the kind by reading, and the old bug only moves too many bytes.

**Tests.** `TestADoubtVoidsTheWalksOfLaterPieces` failed before the change was undone. The property tests had passed with it.

**Cost.** K29's script moves 97 MiB again, and not 46.
