# Creating, finding and overriding a cluster
Status: current.

## The problem

A node must start from the same command line with a full, old or empty disk, and never create a cluster by accident. The hard
case is all at once: every node restarts on new ports, and one control replica's disk is empty. The control group cannot
elect without that replica, the replica does not know its ID, and the topology has nobody's address right.

These were decided by argument. The options that lost were not built.

## Identity

- *The control group hands out IDs.* Deadlocks in the case above.
- *The address is the identity.* Fails when ports change.
- *A name, looked up in any seed's saved topology* (chosen). Seeds also pass on where the control replicas now say they are.
  A wrong address is harmless, since each connection names the cluster and the node that it is for.

The simulation, which has no seeds, found 1 seed in 5,000 where an old disk knew only nodes that had since been removed.
The control leader now sends the topology to silent members.

## Creation

- *Create the groups on any node that meets a first topology.* Three emptied disks would then make an empty group, silently.
- *Create on each node in turn.* A failure half way leaves groups that can never elect.
- *Two steps* (chosen). Every node saves a plan, and then one opens the cluster. Only a node with that cluster's plan creates
  its groups, whenever it meets the cluster.

## Spreading the topology

The control leader holds each heartbeat for a period, and answers early on a change. One call gives both liveness and prompt
news. It costs a connection for each node: 1,005 sockets and 8.3% of a core at 1,000 nodes, where the period is 2 s.

On one busy 32-core machine, 1,000 processes formed in 13 s, and in 26 s in a later run. In the first, the start opened about
146,000 connections, which closed after 45 s. Of 300 nodes we killed 20, the control leader among them, and no two in one
group. No chart failed, the slowest took 0.44 s, and 48 replicas and 338 small files were rebuilt within 5 s of the nodes being
declared dead.

## Override

The surviving control replica may lack the latest cut. Raising the cut *after* the override leaves a moment, or a crash, in which
an older one is served. So the home groups are overridden first and leap past any index that a cut can name. Their
committed positions then go into the first snapshot of the new control group, which makes that one atomic step.

## How it works in 0.7.0

### Which member a directory is

| Its directory has | The process is |
|---|---|
| The file `topology`, or else `runs` | The member that the file names. It is refused if `runs` is of another cluster than the seeds'. |
| Nothing, and the process has a `--name` | The member of that name, or else a new one. |
| Nothing, and the process has no `--name` | The member that is at its address now, if that was named for an address. Otherwise it is new, and is named for its address, with `-2` added if that name is taken. |
| A damaged `topology`, and no `runs` | The member that an empty directory would be. It cannot join as a new one. |
| A log, and neither file | Refused. If the log has nothing, the directory counts as empty. |

### Members that have been removed

A removed member's calls are still answered, since that is how it finishes its requests and learns of its removal. Its Raft messages are refused.
A node that joined unknown to an override's survivors cannot be named, and exits as a removed node when it reaches them.
