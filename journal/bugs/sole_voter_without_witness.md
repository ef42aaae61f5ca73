# A sole voter with a dead joiner and no 0-synced set its only log aside

State: partly fixed
Covers: sole_voter_without_witness

**Found by** a second reader, a model, in the fix of [dead_joiner_only_log_set_aside](dead_joiner_only_log_set_aside.md). The simulation then showed it.

**How it showed.** The layout names a joiner that never came to vote, and there is no `0-synced`, as in an earlier release's directory or after it was deleted. A damaged log was renamed, to be rebuilt from peers that have nothing. With a damaged checkpoint, the group's entries were dropped too.

**Cause.** Only the layout and `0-synced` could say that the node was alone.

**Fix.** The node also reads its last segment backwards, past the damage, and refuses if the last sound batch names it as a group's only voter. The start of the log cannot tell: see [first_node_damage_refused](first_node_damage_refused.md).
A checkpoint that is there but damaged is judged by the voters in the log.

**Tests.** `TestASoleVoterWithNoWitnessKeepsItsDamagedFiles` failed without the fix. `TestOnlyTheEndOfADamagedLogSaysThatItWasAlone` damages each byte in turn. The mutants are `log-ends-alone` and `checkpoint-alone`.

**Cost.** A first node whose log has lost all since it was alone, and which has further damage too, refuses to start though its peers have everything. An empty directory brings it back.

## Still open

With no `0-synced`, the node still takes its joiner to have a copy if the checkpoint is missing altogether, if no batch of the last segment can be read, or if the last batch is of a group in which the joiner had begun to vote.
The first two look like [a first node whose log was cut short](first_node_cut_log_refused.md), which must be rebuilt. `TestASoleVoterWithNoWitnessMissesItsCheckpoint` is expected to fail.

Left to try: change nothing on the disk until a peer has said that it votes in the group.
