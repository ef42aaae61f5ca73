# An interrupted rename leaves a false start or end in an episode

State: open

**Found by** a tester of the operator's tools, a model.

**How it showed.** A condition held while the sender switched names. The rename was killed after it had moved the episodes, and all the old name's points expired before it was run again.
The new name then had two starts in a row, or two ends. The tester also saw a live device keep the start of a silence from the switch.

**Cause.** Episodes move ahead of their points, so the new name has those of both. It seems that the rule joins them only when the points arrive, and that it takes the time of the switch for final if those have expired.

**Why it is open.** It was found just before a release. To move episodes after their points, as before, lost both episodes in this case.

**Test.** `TestAnEpisodeHasOneStartIfItsPointsExpireWhileARenameIsInterrupted`, which is expected to fail. No test has the silence.
