# Two overridden nodes went on as a second cluster

State: fixed
Covers: overridden_majority_runs_on

**Found by** the model that tested the core in the third session.

**How it showed.** Two nodes of three were cut off, and the third overrode them. After the network had healed, the two stayed ready and acknowledged 1,388 writes that the cluster never got. If the survivor was among their seeds, that ended after up to 18 s.

**Cause.** The two were a majority, so they asked nobody. The survivor refuses a removed member's Raft messages, so the leapt term did not reach them. Their leader did call it twice a second, but asked for no topology.

**Fix.** That call asks for a topology that comes from an override, and the caller adopts it. The two then stop as removed. Until they reach the survivor they cannot know, as the manual says of an override.

**Tests.** `TestAnOverriddenMajorityStopsOnceItReachesTheHeir` fails under the mutant `remind-learns`.

**Cost.** None.

**What went wrong.** The test first passed without the fix, because simulated nodes take a removed member's Raft messages. It now mutes those.
