# Rolling upgrades
Status: current.

## The problem

Going to 0.2.0 needed all nodes stopped, and four things would have made every later release need it too. The greeting demanded an equal protocol number. Nearly all
messages demanded an exact count of fields. An unknown log entry stops a replica. And a node that edited the topology dropped the fields that it did not know.

## Choices

**Lists that may grow, not tagged fields.** Both let a message gain a field. The lists' bytes are the same as before, so stored logs and checkpoints needed no second decoder, and
plans do not grow by a name for each field. The price is that a field can never be removed or moved. A test fails on any generated decoder that demands an exact count.

**One number, not a version for each connection.** A call can be relayed, and a log entry reaches nodes that its proposer never met, so what two nodes agree on says
too little. The cluster's version gates calls, entries and files alike, and the greeting only checks that the two ranges overlap.

**It rises by itself, unless held.** If an operator had to raise it, a cluster whose operator forgot would never get the new formats, and nothing would look wrong. With a hold, the
careful can run every node on the new release and still go back.

**Unknown fields of the topology.** We considered three ways.

| Way | Why not |
|---|---|
| Keep new fields zero until the version rises | Right for log entries. But the fields that steer an upgrade are needed before that |
| Let the control leader put back what an edit left out | An old node also saves the topology and passes it on. A new node that learns it from there sends explicit zeros, which look like an edit |
| **Keep the bytes that a topology was decoded from, and merge them in when encoding** | Chosen. It costs nothing when they equal the node's own encoding |

## The race that we first missed

Our first plan raised the version when the topology said that all members were new. But a node can be stopped to go back while its entry still says so. Unknown kinds of entry and unknown
file formats stop it, but a decoder that skips extra fields does not, and the replica would differ in silence. So the leader wants a fresh heartbeat from every member, and a node that has gone
back starts no home replica until its entry has been lowered. Both are changes of the topology, so one comes first. The mutants `absent-version` and `stepped-back` remove one each.

A node that goes back before it has saved the topology that raised its entry is not held back in that way. It stops at the first topology that it learns, and nodes that know the new version refuse its connections.

## Shown

`scripts/rolling-upgrade.sh` runs five nodes with TLS under the history check. The older build is the same tree with the tag `previous`: it does not know version 2, and its reader
refuses slice format 2. All nodes go forward under a hold, back, and forward again, and then the version rises: 16 restarts. A node gets no requests while it restarts, as behind a load balancer, and no failure is excused.

| Seed | Requests during the upgrade | Failed | Slowest chart, write | Copies of files at the end, format 1 and 2 |
|---|---|---|---|---|
| 1 | 16,552 | 0 | 57 ms, 640 ms | 9,642 and 3,279 |
| 2 | 16,488 | 0 | 122 ms, 181 ms | 9,474 and 3,558 |
| 3 | 16,485 | 0 | 94 ms, 186 ms | 9,003 and 3,696 |

The machine was busy with other work. With a newer build that ignores the version and writes format 2 at once, 2,624 requests failed, so the check does notice.

Earlier runs each had writes of 1.2 s, when the control leader went back. It was up again within 50 ms, so no group replaced it as leader, but it held back its replicas until its entry was lowered. And the new control
leader discarded its first heartbeat, which had come before it noticed that it led. Heartbeats are now kept with their term.

Two builds of one tree cannot show a mistake in a message that only one of them has. Before a release, run the script against the last release's commit.
