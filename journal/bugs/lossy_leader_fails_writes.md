# Writes through other nodes failed while a leader's link lost some of its packets

State: fixed

**Found by** a tester (a model), on real processes.

**How it showed.** The link of one node of five lost 13% of its packets. The node kept its leads, or got them back, and up to a sixth of the writes through the others got `unavailable`. From 20% on it mostly lost its leads soon.

**Cause.** At such a loss TCP carries far less than the node's groups need, and pulses mostly pass. A link counted as narrow only if one echo was missing for 1.6 s, and a group needed that verdict from both followers at once.

**Fix.** One [rule](../../docs/internals/failure-detection.md#whether-to-replace-a-leader) for lossy links, thin links and starved nodes. Peers time a course of echoes beside a witness's, and a node about which two complain has all of them shut it out. Complaints wait for cluster version 6.

**What failed.** With shorter limits and each peer judging alone, verdicts seldom overlapped, and lucky trials gave the leads back. Whole courses for busy nodes failed `TestAFloodOnSlowSyncsIsStillRefused` at 6 seeds of 16.

**Tests.** `TestNoWriteFailsWhileALeadersLinkCarriesOnlyEchoes` was the expected failure. `TestANodeIsUnfitOnlyIfTwoPeersComplainWhileItHasCoresToSpare` has the rule. The simulator has no TCP, so loss itself was tried only on real processes.

Five nodes on four cores took 800,000 points a second, with late writes and deletes, for 10 s of each fault. With 1, 10, 13, 20 and 50% lost, 25% lost inwards, and a policer of 3 MB/s, no request failed, and no write took over about 1 s.
With two such clusters on those cores, writes took seconds at any fault, and three of 5,520 requests failed, at a healthy leader.
The independent check failed no request in five thin links, two lossy ones and five starved nodes, and only those nodes gave way. Eight starvations failed none before the fix either, but see [starved_leader_fails_writes](starved_leader_fails_writes.md).

**Cost.** While a leader with idle cores has late calls, each peer exchanges 650 kB a second with it. A node that gives way pauses its groups for an election.
A node that uses over half its cores is judged only by the limit of 1.7 s. It, and any node of a large cluster, gets a whole course only every 30 s. Neither was tried under loss.
