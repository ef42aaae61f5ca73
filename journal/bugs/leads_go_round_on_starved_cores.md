# Leads go round while all nodes are short of cores

State: fixed

**Found by** a tester, whose nodes logged "this node is unfit to lead" 93 times on cores that all of them lacked alike.

**Cause.** A node gives up its leads when two peers have found it slower than a witness, unless it uses over half of its cores. Where other programs take the cores, no node uses half, and each is the slow one now and then.

**Fix.** A node heeds no such complaint while most of its peers' timers are over 2 ms late, and its own are no worse by the measure that makes a node sluggish. Silence, lost echoes, stalls and sluggishness still move a lead.

**Test.** `TestNoNodeIsUnfitForALackOfCoresThatAllShare`.
