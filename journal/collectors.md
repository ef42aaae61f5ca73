# Winning back large requests
Status: current.

## The problem

[Packed heads](head-layout.md#packed-fragments) suit posts, with five points of a series at a time. A collector sends one point each of 12,000 series, and
each lone value was now packed, measured three times and unpacked. Such requests cost 18 to 28% more than in 0.2.0, after the [vector scanner](posts.md#the-vector-scanner).

The figures are CPU ns a point, for `bench --fleet wide --devices 200` and `--fleet thin --devices 12000`, with `--history 20m --lines oldest --load-only`. The machine's load moved between 10 and 160,
and the same program between 410 and 560 ns. So the programs of each comparison ran at the same moment on the same 8 cores, where two copies of one agreed within 1%.

## The steps

The profile was flat, but for one place. Each point goes to the end of its own series' head, which is a miss in the cache, and probably in the TLB.

| Step, on 1 node | 60 fields a line | A device each |
|---|---|---|
| A record's head in a cache line of its own, and `PREFETCHW` for a device's heads | 628 to 602 | 1,132 to 1,126 |
| Number the series in the pass that checks the part; no branch on tags or trailing zeros | Not run alone | Not run alone |
| No goroutine for each part of a bundle | 590 to 566 | 1,024 to 983 |
| Ask for records, head ends and devices some strides ahead, in the order of IDs | 588 to 524 | 1,101 to 1,063 |
| Patch a line's device from the line before; ask for its slot before reading the fields; mend the step above | | 829 to 791 |
| With 3 copies: ask for the part's bytes and the lists of records; plan a seal from the marks | 1,256 to 1,213 | 1,712 to 1,624 |

Parts with several devices of many series are no longer numbered. A replica finds those by name about as quickly, and the leader need not touch their records.

## Wrong guesses

- **That owning the line was the cost.** `PREFETCHW` and a plain prefetch were within 1 to 4% of each other. The prefetch instruction itself still takes 8% of a node, as if it waited for the page walk.
- **That records alone were worth asking for.** Without the ends of the heads it was no better than asking for nothing: 664 and 586 against 630 and 588.
- **That short strides overlap better.** A stride of 2 was 8% slower than 8, and 32 the same as 8.
- **That taking a field's address is free.** Go checks the pointer for nil by loading through it, so the loop that was to prefetch devices waited for each.
- **That a bundle's parts should be proposed as each is ready.** That made 2,721 syncs, against 2,236 when they go together, for the same CPU time.

## Where it stands

The median of three paired runs, under a load of 30 to 70:

| | 1 node | 0.2.0 | 3 copies | 0.2.0 |
|---|---|---|---|---|
| 60 fields a line | 615 | 626 | 1,701 | 1,706 |
| A device each | 1,029 | 1,084 | 2,132 | 2,115 |

Under a load of 100, three copies cost 7 to 10% more than in 0.2.0. A bulk load with three copies cost 2 and 9% less in two pairs, and 5 and 6% more in two later ones.

Against VictoriaMetrics 1.79.5, with `--history 20m --duration 24s --turbines 6000 --only peer,posts`, in M points per CPU-second, the median of three rounds:

| Requests | VictoriaMetrics | 1 node | 3 copies |
|---|---|---|---|
| Live posts, 450,000 points/s | 0.27 | 0.74 (2.7x) | 0.32 (1.2x) |
| 60 fields a line | 0.58 | 1.83 (3.2x) | 0.67 (1.2x) |
| A device each | 0.51 | 1.03 (2.0x) | 0.54 (1.1x) |

That is about half of the 5x and 2.5x that we hoped for.

With three copies, applying 60-field lines now costs about what it did in 0.2.0. What remains is packing at the gateway, and a quarter more syncs with their wake-ups (3,302 against 2,596 on one node).
The log is nearly always syncing in this closed loop, so that is probably because it has half the bytes, and each sync is quicker.

Not tried: one goroutine at the gateway for each bundle in place of each part, which is about 2% and touches fail-over; rows of a device in place of a head for each series, which would remove the miss and
put it on every chart; and profile-guided builds.
