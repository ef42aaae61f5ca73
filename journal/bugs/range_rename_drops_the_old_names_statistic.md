# A rename's range divided a statistic or an episode

State: fixed
Covers: range_rename_spoils_episodes

**Found by** a tester of the operator's tools, a model.

**How it showed.** A rename by labels with `--end` inside a day exited with 0, and the old name lost the sum of the points that it kept.
With `--start` inside an episode it exited with 1. The run that it advised left the old name's episode without an end, and gave the new name two.

**Cause.** A result moves by its own time, but stands for a span. Between the steps the rule stored the old name's part of that span inside the range. The rename took that for a result that was left to move.

**Fix.** A range that divides a result which the rename picks is refused before any change. The message names the window's edges, or the episode's start.
A start inside a window is allowed, since its statistic lies before the range. An end is also refused in the window after a series' last statistic, which may be stored while the rename runs.
The raw points can still be moved at any time, by a selector of their measurement, and the rules then follow them under both names.

| Option | Why it lost |
|---|---|
| The rename's erasure marks the window for the rule, and results at the bounds do not count as left | It would refuse nothing, but changes what a logged entry does. There was no time to test that beside final windows and chains |
| Round the range to the windows | It would move points that the user did not name |

**Cost.** One query of the picked episodes for each bound. In a large fleet some episode may span any time, so such a rename must go by the raw points, and final results need one of their own.

**Limits.** The check sees stored results, so it misses those of a rule that is still catching up, and an episode whose start has expired. Windows are checked from cluster version 8 on.

**Tests.** `TestARenameDoesNotEndInsideAStatistic` and `TestARenameDoesNotBeginOrEndInsideAnEpisode`.
