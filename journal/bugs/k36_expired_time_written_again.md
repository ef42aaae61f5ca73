# An expired time could be written again when clocks went back

State: fixed
Covers: K36

**Found by** the simulation, with one slow clock. That was mended, and the case of a majority was left.

**How it showed.** When most of a group's clocks stepped back, the cut-off followed, and a time whose point had expired took another value.

**Cause.** The cut-off went back so that a group could recover from clocks that had been ahead. It did so for any step.

**Fix.** No cut-off goes back by itself, and a write that only a cut-off refuses gets 503: see [closed-times](../closed-times.md).

**Test.** `TestAnExpiredTimeStaysRefusedWhenClocksStepBack` and `TestALivePointIsNotDroppedAfterAFastClock`, with the mutants in `scripts/mutants/cutoffs.sh`.

## The first fix, in 0.5.0

The cut-off stayed where it was, unless the clocks have gone back by more than half of the rule's time. It also stays for clocks that say a time before 2025, which have been reset.

**Cost.** After such a step, up to half of the rule's time is closed to late points until the clocks have caught up. Clocks that were reset get their own stamps refused as too old.

## What that left open, as we saw it then

A step back of more than half the rule's time, to a plausible date, still opens expired times. `TestAnExpiredTimeStaysRefusedWhenClocksGoFarBack` shows that.

No fix is possible, with any amount of state. Take a rule of one hour, and what a group sees:

1. Its clocks say 12:00. A point at 11:02 is stored, and expires at 12:02.
2. At 12:04 they step back to 11:24, and a point at 11:02 is sent.

If the clocks were right before the step, that point is 62 minutes old and must be refused. If they had been 40 minutes ahead since the cluster began, it is 22 minutes old. It was then expired by mistake, and must be stored, as any late point within retention.
Every message, wall clock and monotonic clock is the same in both histories, so any rule gives both the same answer, and breaks a promise in one. A cut-off for each series, or even a list of all expired times, changes nothing.

So we choose the lesser harm. A refusal loses data, and with a step of over an hour it would refuse live points too. Storing keeps a point too long, until the clocks are right again.

**What failed.** After a step of 24 h the expired time lies 23 h ahead of the clock, so a second reader, a model, proposed to refuse times that once expired and are also ahead of it. A trial did that, and mended that step, though not one of 40 minutes.
But points from the future are valid. If it was the earlier clock that was wrong, the trial refused a forecast that a right clock accepts, and would refuse every point of a device whose clock is some minutes fast, for a day.
The node sees the same in both cases, so refusing only the very times that had points is no better. We took the trial out. `TestAForecastThatAFastClockExpiredCanBeSentAgain` failed under it, and stays.

**A smaller step, and a new rule for a bucket.** Until the clocks have caught up, such a rule counts from them, and may open up to the step's length of expired times. `TestABucketsNewRuleAfterAStepBackOpensNoExpiredTime` shows that.
[Other new rules](new_rule_opens_expired_times.md) start from the cut-off that their series had. A bucket's series may come from several rules, an exemption among them, so no one cut-off is right for all.
A fix is possible: replicas would keep each series' own cut-off unless its time grows. That changes how a logged entry applies, and was not built.
