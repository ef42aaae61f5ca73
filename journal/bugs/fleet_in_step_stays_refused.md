# A fleet that posts in step stayed half refused

State: fixed

**Found by** a tester of the fixes to floods, a model.

**How it showed.** 170 senders posted on each full second. After a slow start, 55% got `overloaded` for good. Release 0.6.0 stored all from 4 s on.

**Cause.** Each burst's refusals made the next count as a flood.

**Fix.** A lane that was idle for 0.1 s within the last second is not flooded. A first try, which ended only the last refusal's effect, failed one run of two.

That rule was not enough, and [was replaced](trickle_keeps_fleet_refused.md).

**Tests.** `TestRefusalsDoNotOutlastALull`.

**Cost.** None.
