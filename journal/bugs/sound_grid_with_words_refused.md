# A sound file with two rows of headings and a column of words is refused

State: open

**Found by** the model that fixed [sound_grid_with_state_refused](sound_grid_with_state_refused.md).

**How it showed.** `Pump,Pump,Pump,Tank,Tank` over `flow,speed,mode,level,temp` is refused if `mode` holds words, and `--print-mapping` gives no mapping. 0.6.0 loads it.

**Cause.** The file has the shape of one whose sensor says only `fault`, and its heading does not say that it holds words.

**Fix.** None. Print the mapping of a copy in which the column is headed `state`, put the real heading back in it, and pass it to `--mapping`.

**Tests.** `TestWordsUnderAnyHeadingAreNoOutage` is expected to fail.
