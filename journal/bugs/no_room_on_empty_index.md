# One wide request of history got `no_room` from an empty index

State: fixed
Covers: no_room_on_empty_index

**Found by** the model that tested the fix of [K39](k39_late_points_get_no_room.md).

**How it showed.** A new cluster's first request had ten years of weekly rows of 240 fields. It got 400 for 83,615 of 124,800 points, and left the index 15% full.

**Cause.** Each new window of a series is priced at its worst, 32 bytes, where these took about 2. The prices of one request passed the device's share, and that refusal was final.

**Fix.** A write that stored points in some new windows, and was refused others, gets 503. Its repeat is judged by the sealed files' real sizes. A write that opens no window still gets 400, as does one whose price is for new files but for a sixteenth or 4 KiB, since that price is right. Our first version lacked that exception, and `TestFloodsAreRefusedWhileKnownSeriesGoOn` failed. Each 503 leaves fewer points to store, so repeats end.
Points that are too old, or whose series has no room, are not progress: counting them would give 503 for ever.

Our test of that found another fault. Expired points were priced too, so they used up the share of those that followed. If all had expired, the request's own empty series passed for room that was coming, and it still got 503 after a minute of repeats. Expired points have no price.

**Tests.** `TestOneWideRequestOfHistoryLosesNothingIfItFits` fails under the mutant `room-after-seal`, `TestRepeatsOfHistoryThatFindsNoRoomEnd` under `room-endless-503`, and `TestExpiredHistoryTakesNoRoomFromTheRest` under `room-for-expired`.

**Cost.** History that does not fit gets some 503s before its 400.
