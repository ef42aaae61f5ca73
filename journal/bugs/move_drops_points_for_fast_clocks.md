# A move dropped the points that only its taker took for expired

State: fixed

Found by a model, from a tester's lead.

**How it showed.** In the simulation, the taker's clocks were five days ahead under a rule of ten. The move ended, and 80 of 160 points were gone. It was not run on real processes.

**Cause.** `pageCopy.flush` ignored the points that were refused as too old.

**Fix.** The taker asks its givers' clocks, and the step fails while they would keep any such point. The move goes on once the clocks are right and the cut-offs are reset.

**Tests.** `TestAMoveWaitsWhileItsTakersClocksWouldExpirePoints`.

**Cost.** Three calls for each giver, in a step that meets expired points. Points that have been copied still expire by the taker's clocks.
