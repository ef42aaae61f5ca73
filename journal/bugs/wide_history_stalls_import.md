# Wide history gets 503 for minutes, and `import` gives up

State: fixed
Covers: wide_history_stalls_import

**Found by** the model that tested the fix of no_room_on_empty_index.

**How it showed.** At `--memory 256MiB`, ten years of weekly rows with 600 fields got 503 until `import` gave up after three minutes, with 88% stored and the rest of its file unsent. Before that fix it stored 13%, and went on.

**Cause.** A request that passed its share was cut by series. So each repeat left a small file in each of 520 windows. Those files took the room of the next repeat, which then waited for 520 merges.

**Fix.** Such a request is given whole windows, earliest first. A repeat then adds no file to the windows that are done, and waits only for one seal.
We did not lower the price of a run, since that price also bounds the memory of the seal.

**Tests.** `TestWideHistoryIsAnsweredWithinHalfAMinute`, which was expected to fail, and does under the mutant `room-whole-windows`.

**Cost.** A part that is refused any window is gone through twice. A request still gets a 503 for each step, of about 80,000 pairs of a series and a window at 256 MiB.
