# A first node whose log was damaged as it began a reign never started again

State: fixed
Covers: new

**Found by** seed 53006 of `TestRecoveryUnderFaults` at `4c04119`, the one failure of 20,000.

**How it showed.** Four nodes, with three control voters. Node 1 claimed a reign, met damage in its log, and exited. It never opened again, and once another voter had restarted the whole cluster waited. Nothing was lost.

**Cause.** A node that may have been a sole voter gives up a damaged log only when a peer says that each group has other voters. A peer that a leap has stopped said nothing, as the asker might be an override's heir.
Reigns leap too. So the node waited for the group, the group for the control group, and that for the node.

**Fix.** A report says whether the leap was a reign's, whose heir is never alone. The seed passes on that commit with this change.

**Test.** `TestAReplicaThatAReignStoppedStillVouches` checks the rule, and not the whole story.
