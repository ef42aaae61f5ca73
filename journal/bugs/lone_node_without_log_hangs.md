# A lone node with no log hung

State: fixed
Covers: new

**Found by** the fixer of first_node_damage_refused, a model.

**How it showed.** With `log/` gone, the only node of a cluster started, answered 503 for good, and did not say why.

**Cause.** No log is what an empty disk has, so the replicas waited for peers.

**Fix.** A directory whose `topology` puts the control group on no other node must have a segment. Otherwise the node exits, names the directory, and changes nothing.

**Test.** `TestLoneNodeWithNoLogRefusesToStart` failed without the fix.

**Cost.** None.
