# A sole voter with a dead joiner and no 0-synced set its only log aside

State: fixed
Covers: sole_voter_without_witness

**Found by** a second reader, a model, in the fix of [dead_joiner_only_log_set_aside](dead_joiner_only_log_set_aside.md). The simulation then showed it.

**How it showed.** The layout names a joiner that never came to vote, and there is no `0-synced`, as in an earlier release's directory or after it was deleted. A damaged log was renamed, to be rebuilt from peers that have nothing. With a damaged checkpoint, the group's entries were dropped too.

**Cause.** Only the layout and `0-synced` could say that the node was alone.

**Fix.** The node also reads its last segment backwards, past the damage, and refuses if the last sound batch names it as a group's only voter. The start of the log cannot tell: see [first_node_damage_refused](first_node_damage_refused.md).
A checkpoint that is there but damaged is judged by the voters in the log.

**Tests.** `TestASoleVoterWithNoSyncMarkKeepsItsDamagedFiles` failed without the fix. `TestOnlyTheEndOfADamagedLogSaysThatItWasAlone` damages each byte in turn. The mutants are `log-ends-alone` and `checkpoint-alone`.

**Cost.** A first node whose log has lost all since it was alone, and which has further damage too, refuses to start though its peers have everything. An empty directory brings it back.

## Where the disk cannot tell

With no `0-synced`, the node still took its joiner to have a copy if the checkpoint was missing altogether, if no batch of the last segment could be read, or if the last batch was of a group in which the joiner had begun to vote.
The first two look like [a first node whose log was cut short](first_node_cut_log_refused.md), which must be rebuilt.

**Fix.** The node asks its peers the restart rule's question before it gives up anything. For a damaged log, each of its groups needs a peer that knows of another voter. For a missing checkpoint, that group does.
Until then it keeps its files, answers 503 with the reason, and tries again with what its seeds know. Only the first node asks about a damaged log, or after an override any node, as no other can have been a sole voter.

**Tests.** `TestASoleVoterWithNoSyncMarkWaitsForAPeersWord` and `TestFirstNodeKeepsAnUnreadableLogBesideADeadJoiner` fail without the fix; the mutants are in `scripts/mutants/vouch.sh`.
`TestFirstNodeGivesUpAnUnreadableLogOnceItsPeersAnswer` and, on real processes, `TestFirstNodeWithAnUnreadableLogWaitsForItsPeers` show that the wait ends.

**Cost.** Such a node with a damaged log rebuilds none of its replicas while all the peers of one of its groups are down. An empty directory ends the wait.
