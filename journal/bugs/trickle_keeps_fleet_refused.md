# A fleet that posts in step stayed refused beside a trickle, or at a slower pace

State: fixed
Covers: trickle_keeps_fleet_refused, slower_fleet_stays_refused

**Found by** a tester, a model, in the fix of [fleet_in_step_stays_refused](fleet_in_step_stays_refused.md).

**How it showed.** 120 senders posted each second, and another client one point every 50 ms. Most of each burst got `overloaded` for good. With no such client and a burst every 1.4 s, a tenth or more did.

**Cause.** Each burst's refusals caused those of the next. A flood ended only if the lane was wholly idle, which the trickle prevented. A refusal also kept the lane standing for 1.5 s, with a bound by rates that had faded between the bursts.

**Fix.** A lull ends both: nothing waits, and posts come at under half their rate of the last 3 s. That compares only what comes, so storing less cannot prevent it.

**Tests.** `TestRefusalsDoNotOutlastALull` has three paces, with and without a trickle, and a flood that never lets up.

**Cost.** A flood that comes in waves counts as a new burst each time, so its first refusals take 0.6 s. A fleet beside a steady load as large as its own has no lulls.
With the check and five nodes on three cores of a busy host, `write-flood` passed 1 run of 6, and 0 of 2 before this fix. In three of those, at most 2% of the posts that followed a refusal came as the load rose again after a lull.
