# Late points can be refused for good when the index is full

State: partly fixed
Covers: K39

**Found by** the project's records (K39). The model that was to fix it found that it also hit data which fits.

**How it showed.** Late points get 400 `no_room`, and most senders drop them. In the simulation, a backfill in no order lost 23,140 of 60,000 points, although all of them fit once their files were merged.

**Cause.** Each seal of such a backfill leaves a file in each window, and merges wait for the load to end. Those files filled the index, and the refusal took a passing shortage for a lasting one. New series were refused too.

**Fix.** While merges that are due would free a sixteenth of the index, and leave as much free, such a write gets 503. The merges then no longer wait for the load.
The three windows with most to gain are left out of that count. They may be written without end, and a 503 that never ends would hold up a sender's live points.

**Tests.** `TestABackfillInNoOrderLosesNothingIfItFits` and `TestNewSeriesOutlastABackfillInNoOrder`, which fail under the mutants `room-after-merges` and `room-hastens-merges`.
On a real node of 256 MiB, with a seal after each of 20 requests, 13 had got 400 in 7 s. None does, and they take 81 s.

**Cost.** Such a backfill goes at the pace of the merges. One of 100,000 points, into an index of 1.5 MiB, took 9 simulated minutes in place of 3, in which it had lost 3,133.

**What failed.** 503 alone. The repeats counted as a load, so the merges waited ten minutes each time, and that backfill took 69.

## Still open

Points that do not fit even when merged get 400. `TestLatePointsAreTakenAtAnyAge` shows it, with 30,000 points that each need a window of their own. So may points that would only just fit, within that sixteenth: the backfill that lost 23,140 still loses one, and leaves the index 0.92 full.

Each window takes a kilobyte of the index, and `--memory` bounds that. Taking the points would let one device fill every node's memory, and 503 would have senders repeat a batch for ever.
A fix needs files that span windows, or a manifest on disk. Placement, merges, expiry and queries all go by a file's one window, and we did not attempt either.
