# Coming back without one machine
Status: current.

## The problem

The restart rule has a replica of three wait for both others. So after a power cut, one machine that did not boot stopped every group that it had a replica of, and the whole cluster if it was a control voter. A review found 5 or 6 of 18 groups
stopped on nine nodes, and in all 33 cases a survivor's log reached the cut. Nothing was missing, but nobody could tell. `docs/internals/replication.md` has the rules as they are now.

## Options

| Option | Verdict |
|---|---|
| Trust a disk that looks sound, as etcd does | Fastest, and loses confirmed writes when a disk is put back. It is the model's `majorityEndsRule`: two histories are confirmed |
| Five voters in every group | No new protocol, but heads, log and index cost 5/3. Not built |
| An in-sync set kept by the control group, all of which must acknowledge | A survivor in the set then has everything. But each write waits for the slowest of three, and a paused node stalls writes until the set has changed. Not built |
| Use the cut only as a higher fence, in plain Raft | The simplest, and unsafe by argument. The absent leader's cover may still be on its way, it may have used the same term, and it would answer for indexes that now name other entries. Curing those takes a bar on covers, a leap of the term and a leap of the index, which is a reign |
| A reign whose heir is a sole voter, and confirms nothing until it has a second | The first design. It would send every automatic recovery through the code for lone nodes: the record of the log's end, the refusal to start on a damaged log, the wait for the whole layout |
| **A reign that begins with two voters** | Chosen. Raft itself keeps the heir from committing alone, and the partner needs no new trust: among two voters, the restart rule asks only for the heir |

There is no coordinator. The best log claims the reign, and the control leader only batches the claims into edits.

## What each part gains

| Part | Without it |
|---|---|
| Five control voters | One machine in three to nine stops the cluster after a power cut |
| Terms in the cut | A follower stores its commit index only with its next write, so a sound survivor often cannot show that it holds the cut. Mutant `reign-no-terms` leaves groups stopped. Comparing indexes alone is unsafe, as the model shows |
| Dropping a dead voter | Three nodes never come back from a restart beside a dead one: `dead-voter-stays` |
| Dropping it at a clean stop | They do so only once `--dead-after` has passed: `stop-drops-nobody` |

Five voters cost syncs. In `TestGatewaysShareSyncsAtAHubAndOutlastIt`, the worst seed took 940 for 1,865 posts, where three voters took 843.

## The model

`internal/replication/model` visits every state of three replicas with one old or empty disk, delayed covers, and reigns that begin at any moment, also beside a working leader. It requires one confirmed history, no replica that would
answer for the cut from another, and with sound disks two logs that hold the cut. Each of four rules, when left out, breaks one of those. It leaves out splits, files, changes of members and the two rounds of the restart rule, which the simulation has.

| Entries | Elections in a reign | Reigns | States | Faults |
|---|---|---|---|---|
| 2 | 2 | 1 | 1.9 million | None |
| 3 | 2 | 1 | 15.7 million | None |
| 3 | 1 | 2 | 35.9 million | None |

`go test` runs the first, and `SHARDLINE_DEEP=1` all three. States are told apart by a hash of 64 bits.

A first version let every replica restart, and did not end in 100 s. A restart on a sound disk only takes steps away, so only the fallible replica restarts now.

## Time to serve again

`experiments/powercut` kills all processes under load, starts all but one, and waits for a write to every group and a read through each node. Nine trials each, on five cores of one host, with a small state.

| Cluster | Median | Slowest |
|---|---|---|
| Three nodes and two small voters | 2.12 s | 2.19 s |
| Five nodes | 2.03 s | 2.25 s |
| Nine nodes | 2.19 s | 2.32 s |
| etcd 3.4.16, five members | 0.34 s | 1.64 s |
| etcd 3.4.16, nine members | 0.28 s | 1.26 s |

When the machine that stays off is a small voter, no reign is needed, and it takes 0.6 s. The rest is chosen waiting: a second without a leader, and half a second for the absent node's answer. A reign has the third replica rebuilt from a checkpoint,
so a node that boots a moment late should not cause one. A heir writes its whole state and sends it to its partner, so the time grows with the heads and the index.

## Wrong guesses

- **Dropping dead voters everywhere.** A cluster of five that is shut down one node at a time would shrink to the last two, and then wait if one of those did not boot. So five voters never shrink by death, and such a cluster drops nothing.
- **Five voters wherever there are five nodes.** With domains of 3, 1 and 1 nodes, the loss of the first would take the majority. Three voters are kept there.
- **That only files rest on uncovered entries.** A child is a group of its own, so its cover could have moved the parent's cut past a `Split` that the heir lacked. Children now start only once a cut has them.
- **That a heir's own old indexes may be covered.** The replica that was away has other entries there. A position from before the leap now has no term, and no cut takes it. That failed writes which were sent again after a reign, until the leader answered those with a later index.
- **That reigns and overrides would not meet.** A lost node woke during an override, and the control group led for a moment. A survivor claimed a group that the override had just stopped, and lost the control group before it could finish: 7 of 150 seeds of
  `TestLostNodeWakesInAnOverride`. Replicas now hold back for 10 s after an override has reached one of them.

## The formats

Replies of the control group are no larger: the terms are only in its checkpoint, and a heir asks for its own group's. The topology lists only the groups that have had a reign, in order, so a difference of two topologies can name one entry. Neither depends on the number of groups being small.

## Seeds

`TestRecoveryUnderFaults` passed 25,500 seeds, on three commits, as the code moved on meanwhile.

| Seeds | Commit |
|---|---|
| 1 to 8,000 | `ff14c317` |
| 10,001 to 18,000 | `56a3baa3` |
| 30,001 to 39,500 | `94327aa1` |

They had 65,794 power cuts without one machine, 26,247 rollbacks beside an absent peer, 4,195 other old disks, 4,040 empty ones, 10,706 partitions and 81,705 splits. 44,708 groups had a reign.
They missed four faults that a tester, a model, then found with scripted runs (`reign_heirs_test.go`), two of them in what may rest on uncovered entries. Their states are tiny, and they have no restores or deletes.

The simulation of `consensus` passed 19,999 of seeds 1 to 20,000 at `94327aa1`. In seed 14653 the test took a group for settled before its leader had heard of the last move, which it now waits for.
