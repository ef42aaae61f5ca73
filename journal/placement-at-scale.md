# Placement at 1,000 nodes: the width of a band, and the number of groups
Status: current. The number of groups is no longer fixed: see [splitting-groups](splitting-groups.md).

## The problem

A group's files for one window go to three nodes of that group's band. We began by assuming that a band must be
small, lest one dashboard touch all 1,000 nodes, and that the busy recent days must still spread evenly. Nothing had measured
either claim.

Placement is a pure function, so we ran it on a topology of 1,000 nodes on 50 machines, with `bandNodes` set to each
value in turn. These numbers are counts from the real code, not timings of a cluster. Every group and window counts as
one unit of data, as in a fleet of 40,000 like turbines.

## The band, with 256 groups

| Band | Holders of a group over 13 / 53 / 301 windows | Fullest node over the mean, 13 / 53 / 301 windows | Empty nodes at 13 | Machine lost: copies lost, copies moved |
|---|---|---|---|---|
| 16 | 15 / 16 / 16 | 2.80 / 2.80 / 2.71 | 25 | 220, 428 |
| 32 | 23 / 32 / 32 | 2.10 / 1.94 / 1.88 | 2 | 189, 428 |
| **128** | 34 / 92 / 128 | 2.20 / 1.60 / 1.43 | 0 | 193, 450 |
| none | 38 / 147 / 538 | 1.80 / 1.47 / 1.20 | 0 | 200, 223 |

- **For 90 days the band hardly matters.** Thirteen windows have 39 copies, and a query needs one of each three. We had
  expected the band to be what bounds a dashboard; it is the number of windows.
- **It matters for long, finely cut series.** At 301 slices, a band of 128 caps a round at 128 requests, where no band
  allows 301.
- **A small band never evens out.** Which nodes are in many bands is decided once, so more windows do not help.
- **A band doubles the cost of losing a machine.** Each dead member is replaced by a newcomer, which then draws its share
  of *all* the band's windows, not just the dead node's. Without a band only 12% more than the lost copies move. We had not
  foreseen this.

Release 0.1.0 kept 128. With no band, a node that starts would compare its files with all 256 groups rather than about 33, and we
expected a year at 100 Hz to take more than twice the requests.

## Dropping the band

The band left 172 of 300 nodes without any of a year-long series, and made each lost machine cost double. We built both and ran them on the same
data: a year at 100 Hz on 300 nodes, on 10 virtual machines of 2 cores. The counts in the last four rows are from the placement code, for 13 windows and 50 machines.

| | Band of 128 | No band |
|---|---|---|
| Nodes that hold some of the year | 128 | 278 |
| The year, warm: nodes, requests | 65, 194 | 107, 322 |
| p50 / p99, ms | 48 / 83 | 65 / 119 |
| The same through gateways with no connections yet | 130 / 238 | 229 / 468 |
| 30 days, p50 / p99 | 25 / 39 | 26 / 41 |
| A machine lost of 300 nodes: copies lost, moved | 198, 516 | 201, 246 |
| Of 1,000 nodes | 189, 455 | 206, 238 |
| Of 1,000 nodes with 1,024 groups | 786, 2,492 | 805, 1,282 |
| Fullest node over the mean, in those three | 1.38, 1.90, 1.28 | 1.35, 2.10, 1.25 |

So it is a real trade. The band makes one rare query a quarter quicker, and does nothing for 90 days. Dropping it halves the traffic after every lost
machine, when the cluster is weakest, and a join moves 1.1 to 1.3 shares where it moved 2.7 to 2.8. We dropped it; the band is in the parent of commit `43815cd`. Widening it to 300 or 512 was not
built: it keeps the doubled repairs for any cluster beyond that size, and multiplies the audits.

Three things made that affordable.

- **A census in place of audits.** The band's real job was to tell a starting node which groups might count on its disk. Now it asks the control
  leader, which polls all groups once for everyone waiting and answers from their manifests. A new cluster makes no audit at all, and a node of 1,000 with
  90 days of data makes about 9, not 33. It is also more right: the band spoke of where files should be, and a manifest says where they are.
- **A better cover.** Each piece has three holders, and the gateway wants few nodes. It preferred a node by all the pieces that it holds, but by less than the noise
  that breaks ties. In a model of 301 pieces on 300 nodes that rule needs 105 nodes (we measured 107), a stronger preference 98, counting only the pieces that no call covers yet 89, and the
  full greedy cover 87. We took the third, which is one pass.
- **Ranking only the best dozen** of a side, as sorting 500 nodes for each group and window would have cost eight times as much as sorting 64.

**Old files.** Nothing finds a file by the rule, so files that the band placed are read where they lie, and the mover takes them to their new holders. On the 300 nodes, 673 of 714
files moved in 3.6 minutes after the restart. The 1,025 charts that we asked for during its first minute all came, the year's at 91 ms with a p99 of 333. Up to 128 nodes the holders are bit for bit those of 0.1.0.

We had expected an even spread over all nodes to even out the disks too. Over 13 windows it does not: that depends on the number of groups.

## The number of groups, with a band of 128

| Groups | Nodes with nothing of the newest window | Fullest node over the mean, 1 / 13 / 53 windows | Machine lost: copies lost, moved |
|---|---|---|---|
| 256 (default) | 450 | 2.60 / 2.20 / 1.60 | 193, 450 |
| 1,024 | 23 | 1.30 / 1.28 / 1.18 | 801, 2,486 (each a quarter of the size) |

A window has only 768 copies to give to 1,000 nodes, so with the default the recent days cannot spread evenly, whatever
the rule. [Exceptions](placement-by-weight.md) now even out the disks. For the reads, a fleet that fills 1,000 nodes should be created with `--groups 1024`. The default stays at 256 because each
group adds to every cut and token, and to the requests of a selector that names no label.
