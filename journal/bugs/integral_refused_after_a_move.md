# An integral was refused once devices had moved

State: fixed

**Found by** `TestTransfersUnderFaults/folds`, seeds 1 and 4. No release had it.

**How it showed.** After a round of transfers, a healthy cluster answered each `integral` and `time_weighted_mean` with "group 1 cannot tell which devices it has in this snapshot".

**Cause.** Text and stale markers now cut a line, so a fold reads those by name beside its members' IDs. A read by name must state its snapshot's generation, and this one stated none. I first suspected the gateway's new listing of a total's series, which is sound.

**Fix.** That read states the generation.

**Test.** `TestAnIntegralIsAnsweredAfterDevicesHaveMoved`.
