# A gateway took its own pause for an overload

State: fixed

**Found by** a model that ran `TestANodeTakesItsOwnPauseForNoOverload` on new seeds: 30015.

**How it showed.** A chart that timed out while its gateway was paused got `overloaded`, and so named no unreachable ranges.

**Cause.** A reply that was read just after the pause counted all of it as time in a queue.

**Fix.** A gateway that has just woken calls no timeout an overload.

**Test.** That test keeps the seed, which was seen to fail. There is no scripted test.

**Cost.** None.
