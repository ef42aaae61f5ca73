# A long delete dropped other devices' posts

State: fixed

**Found by** a model that tested release 0.6.0 on real processes.

**How it showed.** While 1,500 series were deleted by one request, live posts of other devices, whose senders did not wait, were dropped.

**Cause.** The leader kept 128 KiB of requests, forgot a larger one at once, and then refused every post that was on its way.

**Fix.** The record of [late_write_undoes_erasure_after_move](late_write_undoes_erasure_after_move.md) packs selectors and hashes names, and always keeps the latest erasure exactly. When it is full, the oldest lose their names but keep their times.

**Tests.** `TestAWriteWhoseSenderLeftOutlivesDeletesOfOtherPoints` has a delete of 150 KiB, and fails on 0.6.0. `TestAFullRecordForgetsNoErasure` fills the record.

**Cost.** A leader decodes an extent for each overtaken post whose sender has left and whose times it spans.
