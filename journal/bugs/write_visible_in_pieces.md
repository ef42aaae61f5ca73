# A write that got 503 for want of room was seen in pieces

State: fixed
Covers: write_visible_in_pieces

**Found by** a model that tested release 0.5.0. The fixes of [K39](k39_late_points_get_no_room.md) and [no_room_on_empty_index](no_room_on_empty_index.md) caused it.

**How it showed.** One device's request of 260,000 points of history got 503, and queries then saw 134,239 of them. No answer said which.

**Cause.** The leader logged the part without the points that had no room, and only then turned the receipt into a 503. Wide history relied on that, to get further with each repeat.

**Fix.** The leader judges a shortage before it logs the part. If room is coming, it answers 503 and logs nothing. Otherwise it logs the part, and the 400 lists what was refused. Entries are as they were.
Wide history must then fit in one step. So its runs are priced by the table that a seal will make of them, and not at their worst: fields that share their times take nothing.
Many new series must fit in one step too. They were priced with room for their runs even where the manifest had taken that already, and no longer are.

**Tests.** `TestAWriteThatMustWaitForRoomIsNotSeenInPieces`, `TestWideHistoryIsStoredInOnePiece` and `TestRunsAreRefusedByWhatTheyReallyTake`, with the mutants `room-series-foreseen`, `room-worst-price` and `room-rows-are-free`.

**Cost.** During such a 503 the request's other points for that group wait too. In an index that is over half full of series, a part that has a new series or long columns is gone through once more.
The worst price also bounded a seal's memory, so it still holds past about 780,000 runs of one part at 256 MiB. Those may get 400.
