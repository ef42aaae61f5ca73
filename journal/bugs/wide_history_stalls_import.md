# Wide history gets 503 for minutes, and `import` gives up

State: fixed
Covers: wide_history_stalls_import

**Found by** the model that tested the fix of no_room_on_empty_index.

**How it showed.** At `--memory 256MiB`, ten years of weekly rows with 600 fields got 503 until `import` gave up after three minutes, with 88% stored and the rest of its file unsent. Before that fix it stored 13%, and went on.

**Cause.** A request that passed its share was cut by series. So each repeat left a small file in each of 520 windows. Those files took the room of the next repeat, which then waited for 520 merges.

**Fix.** New windows are priced by what they will take, so such a request is stored at once: see [write_visible_in_pieces](write_visible_in_pieces.md).

**What failed.** We first gave each repeat whole windows. The import then took 30 s, but the write was still seen in pieces.

**Tests.** `TestWideHistoryIsAnsweredWithinHalfAMinute`, which was expected to fail, and does under the mutant `room-worst-price`.

**Cost.** None but that of the other fix.
