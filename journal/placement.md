# Where replicas and files go
Status: current, but for its bands of 128 nodes, which [placement-at-scale](placement-at-scale.md) dropped. [placement-by-weight](placement-by-weight.md) adds exceptions.

## Files

Any node must work out a window's holders from the topology alone. The newest window takes most reads, so it must be even.
No node may hold a whole series, and a change of members should move little.

Each group ranks the nodes by a hash, keeps the best 128 as its band (since [dropped](placement-at-scale.md#dropping-the-band)), and splits them into a side for even windows and a
side for odd ones. The open choice was how to pick 3 from a side. `TestHoldersAreEvenAndStable` prints these, over 26 windows.
Each cell is the most files of one window on one node, then the copies that a join moves, as a multiple of the newcomer's fair share.

| Nodes | Mean files | Hash alone | Capped at 9/8 of the mean, rounded up | Capped at the mean + 1 (chosen) |
|---|---|---|---|---|
| 6 | 8.0 | 8; 0.82 | 8; 0.82 | 8; 0.82 |
| 12 | 6.0 | 11; 0.97 | 8; 1.22 | 8; 1.22 |
| 24 | 6.0 | 14; 1.01 | 7; 1.48 | 7; 1.48 |
| 48 | 6.0 | 14; 1.10 | 7; 1.58 | 7; 1.58 |
| 300 | 2.6 | 10; 2.10 | 3; 4.84 | 4; 2.80 |
| 1,000 | 0.8 | 8; 2.46 | 1; 6.37 | 2; 2.66 |

The hash alone puts 2.3 times the mean on one of 48 nodes. A tight cap is even, but a displaced copy displaces another.

Two mistakes. Rounding the mean *up* made the cap jump from 7 to 8 when one of 48 nodes died, since the default number of
groups makes the mean exactly 6; that death moved 3.47 shares, against 1.53 with plain rounding. And 6 nodes on 3 machines
could split as (a, a, b) and (b, c, c), so that each side borrowed and one node held every window.

Beyond 128 nodes a join moves two shares even with no cap, because another node leaves each band that it enters.

## Replicas

We first broke ties by a hash, so that a node's groups had many different partners and a failure would spread its load. At
100 nodes an idle node then used 2.8% of a core, against a target of 1%. The profile showed the pulses that partners exchange.
Preferring nodes that already share groups leaves 2.3 partners a node, where 6 replicas could have 12.

| 100 nodes | Median idle CPU |
|---|---|
| many partners, 5 s after the start | 2.77% |
| few partners and the cheaper transport, after a minute | 0.48% |

The two runs differ in more than partners, so this overstates their part. The price is that a failed node's leads and reads of
unsealed points fall on about two nodes. In return, two failures rarely hit the same group.

A join first moved 8 replicas where 7 would do, as a node that was not the heaviest gave one and had to be filled again.
The heaviest now give first.
