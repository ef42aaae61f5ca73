# A core spun on the trial of a peer that had been forgotten

State: fixed

**Found by** the review of release 0.6.0, in `TestTextUnderFaults/in_place` with seed 71.

**How it showed.** The simulation never ended. It was not seen on real processes.

**Cause.** `liveness.Table.try` sleeps for the pause that its peer's entry has. A peer that is dropped and watched again gets a new entry, whose pause is zero, and while it is silent the loop goes on.

**Fix.** The loop ends once its entry has no open trial. A least pause would have passed the seed too, but would have left a trial running that nothing had opened.

**Tests.** `TestATrialEndsWithAPeerThatIsForgotten`, seen to fail. Seed 71 is kept in `TestTextOutlastsAPeerThatReturnsDuringItsTrial`, though any change of timing may move a seed off its case.

**Cost.** None.
