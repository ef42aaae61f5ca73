# Growing by splitting groups

Status: current.

## The problem

A device's home was its hash modulo the number of groups, and that number was fixed at birth. Three nodes get 16 groups, so at 100 nodes 52 had no replica and 84 led nothing. The only way out was a
backup and a restore that wrote every point anew. Cuts, tokens, refresh keys, the IDs of deletes and the images of backups all assumed the number.

## Three designs

The two that lost were weighed by argument, and not built.

- *Be born with 256 groups.* It needs no protocol. But every cluster that never grows pays: a request has 16 times the parts, and a window 16 times the files. It also does nothing for a cluster that exists.
- *Move devices to a new, empty group.* The new group is created like any other, and the old one ships points, runs and tombstones to it. That needs a state for each device in transit, a second
  set of log indexes for all that was shipped, a rule for snapshots that fall inside the move, and a transfer that outlasts both leaders. Writes must either go to both groups or wait for the copy.
- *Fork* (chosen). At one log index the child begins as a copy of the parent, on the same nodes, and each erases the other's devices. Nothing is shipped, and the child's log goes on from the parent's, so
  every index in its state keeps its meaning. Placement moves it afterwards, like any group.

The fork won because its erasure is a delete of all time. Tombstones already serve old snapshots and pins, compaction already drops their runs, backups already leave them out, and the sweep already forgets
the empty series. The new states are one flag in the topology, and the child's first state in the parent. The price is that each doubling rewrites all files once, as a delete of half the series would.

## Who is at home

- *A map from hash ranges to groups* lets any group split, such as a hot one. But a token would have to name the map's version, and gateways would need old maps.
- *All groups double at once* keeps the hash modulo the count. But the moved devices of every group then wait for the slowest group to split.
- *Linear hashing* (chosen): one group at a time, in order. The count alone says who is at home, and a cut already has a length. So tokens keep their format, an old one simply reads the parent,
  and a whole doubling has the layout of a cluster that was born with that many groups.

A cut must never have the parent past the split without the child, or devices vanish, nor the child without that, or they come twice. So every position of either group names the split, and the
control group extends the cut in the same step. No node has to remember to do it.

## Starting the child

Our first idea was to create the child's replica while applying the entry, under the restart rule. Two things were wrong with it.

- **The restart rule needs all three nodes.** A node that paused just then would have stopped half the parent's devices. Yet trusting every new replica is unsafe, since an old disk replays the entry and
  makes the child again with its votes forgotten. The parent's replica can tell the two apart: if it had caught up before the entry, the entry is newer than the process.
- **A replica that gets a checkpoint skips the entry.** Two that did so would have left the child's first state on one disk. So the parent keeps that state in its own, until the child runs.
  That also took the creation out of the applying goroutine.

## Files

Sharing a file between groups would have needed a count of its owners, in audits, moves, side files and backups. Instead the child names the parent's files with its own number, and holders make
hard links. A holder links a file when it is asked for it, and always before it deletes the parent's name, so no group waits for another. A link that the child does not need is dead at its next audit.

Each group moves its own names, though. Four splits in a row could have put 16 copies of each file on the new nodes. So a group splits again only when its files are rewritten.

## What else we found

- A client's refresh keys had the count of groups in them, and a held line keeps its key. Each of 240 splits would have made every board start afresh. Keys now change once for each doubling.
- A node on an old disk audited only the groups of its old topology, and called itself ready without the children's files.
- A delete that is repeated after a split must also ask its series' former homes, which have the counts of the first try.
- The simulation found that a backup described the groups of the topology, which has the child before the cut does.
- It also found a loss, after 2,500 seeds had passed. Holders passed on only sound copies. On a single node whose reads failed for a while, the parent's copy was marked damaged and then deleted, so the
  child never got a file that was whole all along. A copy is now passed on with its mark.

## How it is checked

`TestSplitsUnderFaults` runs the simulation's other random tests while groups split in spurts, and scripts cover what random faults seldom reach. Nineteen mutants, `fork-*`, each remove one of the
safeguards above. The history check's fault `grow` kills, pauses and empties nodes that have just had a split.

About 4,100 seeds of the random tests have passed, with some 24,000 splits, all but 120 of them before that loss was fixed. Three runs of `grow` kept every promise, one of them on a cluster that began as 0.3.0.

## Measurements

[The runs](runs/growth-0.4.0.md) have 100 nodes on one host. The 240 splits take about three minutes, and on cores of their own no request has failed since [two faults of admission](usual-rate.md) were mended. They found two more things.

- **A newcomer could be declared dead as it joined.** Its silence was counted from when the control leader began to listen, so it was dead if the warden looked before its first heartbeat.
- **Small groups held up all later splits.** A group rewrites a quarter of its points a minute, which bounds the disk that a delete needs. Groups split in order, so one of 3 MB stopped the growth for two minutes.
  After a split a group may now rewrite a full file's worth at once, and the growth fell from 670 s to 212 s. That run also had more memory, and so larger files. The same allowance for deletes tripled a small group's disk, so they do not get it.

### An earlier estimate

This is from before hubs, with the script `experiments/growth/run.sh` that `999c943` removed. It had 240,000 series of 4,000 devices, and other work kept the host's load between 60 and 350. In two of its four growths, 32 and 116 writes were refused.

**Writes afterwards.** The figure is the points written over the CPU time of the busiest node, in millions a second, which would be the limit if each node had a machine. It is an estimate, and no such rate was run.

| Cluster | Groups | Live, 12,000 points a request | History, 240,000 a request | CPU-seconds of all nodes, for the latter |
|---|---|---|---|---|
| Born with 100 nodes | 200 | 3.6, 3.1, 3.8 | 19.5, 20.6, 21.1 | 181, 169, 155 |
| Grown from 3 | 256 | 3.2, 3.2, 2.4 | 10.9, 16.4, 16.6 | 358, 212, 216 |
| Grown from 3, with `--groups 16` | 16 | 3.6, 4.3, 4.3 | 18.4, 21.1, 24.0 | 128, 105, 93 |

By medians the grown cluster takes 89% and 80% of the writes of one that was born large. Its first round began a minute after the last split, probably while files were still being rewritten.

**We had expected 16 groups to be far behind, and they are ahead.** These requests have devices of every group, so more groups mean more and smaller parts, and a part costs far more than its points.
So the cluster with 16 leaders uses about half the CPU in all, and its busiest node is no busier. More groups should pay where requests have few devices, and they spread the index over the memory of all
nodes and not of 48. We measured neither. Two groups for each node may be too many for such collectors, whether a cluster is born with them or grows to them.

## Limits

- A parent takes no writes while it makes the child: about 2 µs for each series, or 0.3 s for a sixteenth of 2.4 million (`BenchmarkSplit`). Charts of its devices can wait for that too.
- A child builds its side files anew, and the next backup uploads its files again.
- Groups never merge, and a hot group cannot split out of turn.
