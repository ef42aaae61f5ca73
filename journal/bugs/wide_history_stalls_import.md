# Wide history gets 503 for minutes, and `import` gives up

State: open
Covers: wide_history_stalls_import

**Found by** the model that tested the fix of no_room_on_empty_index.

**How it showed.** At `--memory 256MiB`, ten years of weekly rows with 600 fields got 503 until `import` gave up after three minutes, with 88% stored and the rest of its file unsent. Before that fix it stored 13%, and went on.

**Cause.** Each repeat gets only a few more series into each window, and then waits for seals and merges. The client cannot see that it is getting on.

**Fix.** None was built. The client could begin its retry time anew on a 503 that says it advanced, or new windows could be priced by their points.

**Tests.** `TestWideHistoryIsAnsweredWithinHalfAMinute` is expected to fail, and was seen to.

**Cost.** None.
