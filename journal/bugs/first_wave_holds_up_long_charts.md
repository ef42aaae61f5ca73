# A flood's first wave held up another client's long charts

State: fixed

**Found by** a developer, a model, when a change to the rounds made an older test fail.

**How it showed.** In the simulation, another client's long chart took 1.6 s beside a flood that had just begun, where it takes 0.15 s alone. The test's one seed had hidden that.

**Cause.** The flood's first requests were counted at a guess, far under their cost. The other client asked once the cost was known, and so did not seem modest. On the nodes the flood lay in several classes, and had the share of each.

**Fix.** Running requests are counted at the true cost once their kind's is known. At a jammed gate, an address whose long queries hold half of it goes last. [slow-machines](../slow-machines.md#a-floods-first-wave) has the figures.

**Test.** `TestAFloodOfLongChartsDoesNotHoldUpAnotherClientsLongOnes` and `TestAFloodInSeveralClassesLeavesHalfOfAJammedGate`.
