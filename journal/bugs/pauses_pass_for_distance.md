# A starved leader's pauses passed for distance

State: fixed

**Found by** a model that ran `TestNoWriteFailsWhileALeaderIsStarved` on 200 new seeds.

**How it showed.** At seeds 30011 and 30058 the [starved node](starved_leader_fails_writes.md) got its lead back, and at 30186 it kept that for 6 s. Writes through others got `unavailable`.

**Cause.** A course of echoes is allowed 16 times its node's distance, which is the least time of a call. A peer whose only pings had waited for that node's pauses took those for distance.

**Fix.** An echo that comes sooner corrects the distance. All 200 seeds then passed.

**Tests.** `TestAPauseThatAPingMetDoesNotPassForDistance`.

**Cost.** None.
