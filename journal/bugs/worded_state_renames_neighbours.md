# Words under a heading like a state's renamed the columns beside them

State: fixed

**Found by** a model that tested the fix of [sound_grid_with_state_refused](sound_grid_with_state_refused.md).

**How it showed.** Under `T1,,T2,` and `power,yaw error,power,yaw error`, `T1 power` was stored as `T1` if each `yaw error` had only words. Exit 0, as in 0.6.0.

**Cause.** The columns that had numbers decided how the headings were read. Several rules guessed which of the others were sensors that were out, and each wrong guess renamed a series.

**Fix.** Names follow from the rows above the data. A file is refused if the reading of 0.6.0, by its columns of numbers, names one of those otherwise. `--print-mapping` then gives a draft with the joined names, and `--heading-line` the plain ones. Words such as `state` and `spare` only choose which of two files with the same headings is the one that is refused.

**Tests.** `TestWordsUnderAHeadingLikeAStateRenameNoNeighbour`, and `TestAnOutageRenamesNoColumn` with more layouts and no exception, seen to fail.

**Cost.** Where two sound files have the same headings and got different names, one now needs a flag or a mapping: `p,,w,` over `kW,flag,m/s,flag` with flags in words, or captions merged over `p,w,status` with a numeric status. [So do some more](merged_captions_with_words_refused.md). Text under a repeated heading takes its caption, as in `T2 state`. Text under a heading of its own still takes none.

**Wrong guesses.** Storing under the names of the headings without refusing [renamed sound files](twins_take_words_of_a_title.md). A trial of 900 random layouts with random outages still renamed columns in two, which had no heading over the time, and more did where columns had no heading. [That is open](outage_changes_row_of_headings.md).

That fix and its tests have since given way to [a rule for names](../import-asks.md#names), which `TestAnOutageRenamesNoColumn` and `TestNamesFollowFromTheRowsOfHeadingsAlone` check.
