# A fleet of 23 trillion points, by extrapolation
Status: current, as arithmetic from the figures of release 0.3.0. Groups can now [split](splitting-groups.md), and merges [commit in pieces](merges-in-pieces.md).

The design aims at a fleet about a thousand times larger than any that we could load. This is how we checked that nothing in it rules that size out, from the figures of release 0.3.0.

**Nothing here was run.** It is arithmetic for 2.4 million series, 3 million points/s and 90 days, which is 23 trillion points, on 1,000 nodes of 50 machines.

| What | Estimate | From |
|---|---|---|
| Disk | 105 to 220 TB in all, and up to 1.15 times the mean on the fullest node | 1.5 to 3.2 bytes a point. Random bits take 9.5 |
| Files | 1.4 million, and 4,200 copies a node | A file ends at 16 million points |
| A cold dashboard of 200 series x 90 days | 230 to 500 MB in 5,800 to 9,800 reads | The [reads of one series](runs/figures-0.4.0.md#reads-of-one-series) |
| Repair of one node, for each 115 GB | 4 minutes, or 11 on links of 1 Gbit/s | Its files go to several nodes, each at the pace of a repair |
| Repair of one machine, likewise | 8 minutes on links of 10 Gbit/s, and over 20 on 1 Gbit/s | They go to all other machines |
| One pass of the scrub, likewise | 19 hours | 8 MiB/s for a fifth of the time |
| A first backup | 25 to 55 minutes, or 5 to 10 hours if the store takes 2 GB/s | 35 to 74 TB, at nine tenths of 500 MB/s a machine. A day's new data is 0.4 to 0.8 TB, plus what was merged |
| A restore | 1.5 to 6 hours, if the store keeps up | Three copies, at 41 to 77% of that rate |

## What would break first

1. **Long `m4` charts of cold history.** They read a leaf at every column's edge, so the disks' reads set their rate.
2. **Uneven reads of the newest week, with the default 256 groups.** A window has 768 copies for 1,000 nodes, so about 45% of the nodes
   take none of it. Use `--groups 1024`.
3. **The control leader.** It has a connection to every node, and answers each query's request for a cut.
4. **One popular device.** Gateways copy its runs, but each chart of it still asks one of its 3 replicas for a plan. Very large runs, such as a week at 100 Hz, are not copied.
5. **Selectors that name no label's value**, such as `power` or `{turbine=~"T1.*"}`. They ask every group. So does any
   selector, of the groups that have gained a label in the last few seconds.
