# Placement at 1,000 nodes: the width of a band, and the number of groups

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

We kept 128. With no band, a node that starts must compare its files with all 256 groups rather than about 33, and a
year at 100 Hz takes more than twice the requests. The price is the extra movement above, which is throttled and comes
after the copies that are missing.

## The number of groups, with a band of 128

| Groups | Nodes with nothing of the newest window | Fullest node over the mean, 1 / 13 / 53 windows | Machine lost: copies lost, moved |
|---|---|---|---|
| 256 (default) | 450 | 2.60 / 2.20 / 1.60 | 193, 450 |
| 1,024 | 23 | 1.30 / 1.28 / 1.18 | 801, 2,486 (each a quarter of the size) |

A window has only 768 copies to give to 1,000 nodes, so with the default the recent days cannot spread evenly, whatever
the rule. A fleet that fills 1,000 nodes should be created with `--groups 1024`. The default stays at 256 because each
group adds to every cut and token, and to the requests of a selector that names no label.
