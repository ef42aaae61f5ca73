# A changed alert leaves an old episode open for good

State: fixed

**Found by** a tester, a model, on real nodes. No release had it.

**How it showed.** The cut-off lay within an episode, and the alert's threshold was raised. The start was final and stayed, but the end was erased.

**Cause.** Stored points were kept or erased by their time alone.

**Fix.** Where final time ends, and the condition has no episode that goes on, an open one gets its end.

**Test.** `TestAChangedAlertLeavesNoEpisodeOpen`.
