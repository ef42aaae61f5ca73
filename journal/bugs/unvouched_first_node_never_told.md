# A first node with a damaged log waited for good, though the cluster called it

State: fixed
Covers: unvouched_first_node_never_told

**Found by** the model that tested the third session's fixes for lone nodes and readiness.

**How it showed.** It had no seeds, and all the peers that it knew had been replaced.

**Cause.** [Its wait for a peer's word](sole_voter_without_witness.md) learned of new peers only from seeds. That fix brought this bug.

**Fix.** It also asks the members that have called it.

**Tests.** `TestFirstNodeWithAnUnreadableLogAsksItsCallers` fails under the mutant `vouch-callers`.

**Cost.** None.
