# A sound file with two rows of headings and a column of words is refused

State: fixed

**Found by** the model that fixed [sound_grid_with_state_refused](sound_grid_with_state_refused.md).

**How it showed.** `Pump,Pump,Pump,Tank,Tank` over `flow,speed,mode,level,temp` is refused if `mode` holds words, and `--print-mapping` gives no mapping. 0.6.0 loads it.

**Cause.** The file has the shape of one whose sensor says only `fault`, and its heading does not say that it holds words.

**Fix.** [Names follow from the headings](worded_state_renames_neighbours.md), so the file loads, and its words go to `Pump mode`. A file is refused only if its words would change the name of a column of numbers, and it then has a draft.

**Tests.** `TestWordsUnderAnyHeadingAreNoOutage`, seen to fail.

**Cost.** 0.6.0 stored those words as `Pump`. [Other sound files are now refused](merged_captions_with_words_refused.md).

That fix and its tests have since given way to [a rule for names](../import-asks.md#names), which `TestAnOutageRenamesNoColumn` and `TestNamesFollowFromTheRowsOfHeadingsAlone` check.
