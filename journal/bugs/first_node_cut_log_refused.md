# The first node of a grown cluster never started if its log was cut short

State: fixed
Covers: first_node_cut_log_refused

**Found by** a model that tested in the second session, on real processes.

**How it showed.** One node grew to three, and its last segment was cut to a point before that. It stayed at 503 with "no other node has a copy", though both peers had everything.

**Cause.** What was left of the log named the node as the only voter, and a checkpoint that had since been replaced. The fix of [first_node_damage_refused](first_node_damage_refused.md) had left out damaged checkpoints.

**Fix.** The topology and `0-synced` decide there too.

**Test.** `TestFirstNodeIsRebuiltFromALogThatEndsWhenItWasAlone` failed without the fix.

**Cost.** None.
