# A control leader whose link lost large packets gave up the healthy nodes

State: fixed
Covers: narrow_control_leader_gives_up_all (a regression of the fix of narrow_node_never_given_up, never released)

**Found by** the model that tested that fix.

**How it showed.** On five idle nodes with `--dead-after` at 8 to 20 s, three or four healthy nodes were dead within 35 s. It did not show at the default.

**Cause.** A lost echo blocks its connection for a while, so the small calls behind it failed too, and those need no witness. A call also counted as working only once its echo had ended.

**Fix.** A call counts at once. While no echo comes back from anyone, failed calls give up no node.

**Tests.** `TestAControlLeaderWhoseEchoesBlockItsCallsGivesUpNobody` failed without the fix.

**Cost.** None.

**What went wrong.** I first excused only the node whose echo was lost. The witness's connection is blocked too, as the test showed.
