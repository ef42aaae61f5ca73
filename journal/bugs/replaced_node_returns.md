# Two processes ran as one member

State: fixed
Covers: replaced_node_returns, replaced_node_wakes, cloned_node_runs_twice, replacement_of_hung_node

**Found by** the testers of the core, of the operator's tools, of the history check and of open leads, which are models, on real processes of 0.4.0.

**How it showed.** A node was replaced by name and its old machine woke or booted, or its directory was copied and both copies started. The member's address flipped twice a second.
After restarts of the other nodes in turn, 1 to 385 acknowledged points were gone, at times with a green `status`. While the old process only hung, its replacement never caught up.

**Cause.** The transport admitted by ID alone, and a lane stayed with whichever process it had first reached. The restart rule covers a process that forgets, but not one that goes on living. Each of two peers could have a majority with another twin.

**Fix.** Ranked runs, in `internal/net/roster`: see [members.md](../../docs/reference/members.md). A peer hangs up on a lower run before it reports to a higher one, and saves that. The process that lost exits with 3. A lane's dial ends when the address changes.

Three more holes were found by reading, and closed:

- A peer on an old or empty disk has forgotten the fence, and could count the old process's report. Its fellows' introductions tell it, and it then asks again.
- Two new nodes that joined at once under one name got one ID. They still do, and one of them stops.
- Raft's messages from removed members were taken.

**Tests.** `TestAHungNodeThatWasReplacedStopsWhenItWakes`, `TestAReplacedDirectoryStaysDisplacedAcrossRestarts`, `TestOnlyOneCopyOfADirectoryRuns` and `TestOneOfTwoNewNodesKeepsTheirName` use real processes.
The history check has the faults `replaced-wakes`, `replaced-returns` and `cloned`, each of which fails on 0.4.0. There they fail because the twin runs on or the heir is never ready; the loss itself is a race.
`TestTheReportOfAReplacedProcessElectsNoLaggard` loses a committed entry in the simulation without the second asking. The mutants are in `scripts/mutants/twins.sh`. The simulation of whole nodes has no twins, as it has no connections.

**Cost.** One more frame on each new connection between members, and nothing for each message. A start writes one more file, and calls its own address. A peer syncs that file once before it hears a restarted node's votes.
A start with a new directory or address waits 2 s for a seed that hangs, and so does every start until the cluster's version has risen. A copy from before the member's last move no longer starts at a third address, unless its `runs` is deleted.

**What is left.** Processes of older releases have no runs, so two of them can still be twins until the version has risen. Two nodes of one group that are replaced at the same time are two lost disks, which the restart rule does not cover.

**What failed.** In the first version of the fix, a replaced process of an older release was refused, but its hellos still sent the peers' calls to its address, so that `status` showed groups with no leader.
A run with both releases found that. `TestAReplacedProcessDrawsNoCallsAway` covers it.

**Options that lost.** A token for each directory, committed in the topology, does not tell a clone from its original, and makes a replacement wait for a control group that may be waiting for it.
A commit at each start deadlocks a full restart. Ranking by start alone is safe, but lets the old machine's supervisor take the place back, again and again.

**Since.** [Stated membership](../stated-membership.md) has replaced this fix in whole or in part, and lists the tests that took the place of any named here.
