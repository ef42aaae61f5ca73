# One wide request of history got `no_room` from an empty index

State: fixed
Covers: no_room_on_empty_index

**Found by** the model that tested the fix of [K39](k39_late_points_get_no_room.md).

**How it showed.** A new cluster's first request had ten years of weekly rows of 240 fields. It got 400 for 83,615 of 124,800 points, and left the index 15% full.

**Cause.** Each new window of a series is priced at its worst, 32 bytes, where these took about 2. The prices of one request passed the device's share, and that refusal was final.

**Fix.** New windows are priced by what they will take: see [write_visible_in_pieces](write_visible_in_pieces.md). The first fix stored what fitted by the worst price and answered 503, which caused that bug.

Our test of that found another fault. Expired points were priced too, so they used up the share of those that followed. If all had expired, the request's own empty series passed for room that was coming, and it still got 503 after a minute of repeats. Expired points have no price.

**Tests.** `TestOneWideRequestOfHistoryLosesNothingIfItFits` fails under the mutant `room-worst-price`, and `TestExpiredHistoryTakesNoRoomFromTheRest` under `room-for-expired`.

**Cost.** See the other file.
