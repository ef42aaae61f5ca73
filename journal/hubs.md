# Shuffled requests of all devices, on 1,000 nodes
Status: current.

## The problem

The `uneven` fleet's history is to load at 6 million points a second on 1,000 small nodes, as shuffled requests of 5,000 points. With one device in each request it loaded at 8.4 million.
With 30 s of all 600 devices in each, it did not reach 0.45 million.

## The least that it needs

Such a request has about 21 points for each of 232 groups, and the target is 1,200 requests a second. On these machines a call costs about 0.7 ms, for its two ends and their wake-ups, and there are 128 cores.

| Calls a second | | Cores for those |
|---|---|---|
| Each part alone, as before | 278,000, and nearly as many rounds of the logs | 195, before the rounds |
| Each of 64 gateways bundles for each leader, 5 times a second | 74,000 | 52 |
| **8 hubs, which bundle for all gateways 4 times a second** | 9,600 and 1,000 | 7 |

A gateway has only 19 requests a second, so no tick of its own can fill a bundle. Something must gather across gateways. We built only the last row.

The parts themselves remain: 278,000 a second, each checked once and applied three times, with 18 columns of one point or so. An even share of the cores allows 460 µs for each.
But every request waits for every group, so the slowest machine sets the pace, and those were 1.5 to 2.5 times as busy as the others.

## What was tried

A quarter of the size: 250 nodes on 16 virtual machines of 2 cores, 64 groups, 150 devices and requests of 1,250 points. Groups and hubs then see the same parts and rates, and the target is 1.5 million.
Each row adds to the one before, in one run of 60 to 150 s, with 256 to 768 requests in flight.

| | Million points a second | What it showed |
|---|---|---|
| Before | 0.05 to 0.09, until the generator gave up | |
| Hubs, a bundle's parts checked together, and a Bloom filter for each head | 0.15 to 0.24 | Searching heads took half of the nodes' CPU |
| A hash table in place of the filter | 0.27 to 0.34 | A third of the points were replays |
| A cheaper generator, and no cancelling of shared bundles | 0.48, falling to 0.24 | 20 rounds a second filled the slow machines |
| A tick of 200 ms, with admission loosened | 0.69, falling to 0.22 | Parts that went alone, and probes of files |
| Gaps of irregular files, and patient hubs | 0.96, falling to 0.41 | Merges of windows that seemed quiet |
| Fewer seals and no such merges | 0.83 over 150 s | Side files of passing slices |
| Those held back | 0.91 | |
| A tick of 256 ms | 0.94 | The machines were 60% busy on average |

### Hubs

A [hub](../docs/internals/large-clusters.md#hubs) is the gateway's own code for ticks, run for other gateways. Like a bundle it is only a first try, so it adds nothing to what must be proved, but for its word that a cut covers its receipts.

Three things made it collapse at first, and each was a fall-back that cost more than what it fell back from.

- A write that stopped waiting cancelled its bundle. At a hub that sent everybody's parts alone, 2,700 a second. A bundle now ends when its last write has left.
- A hub gave up after 1 s, and gateways left it after one late ping. Both happen whenever it is busy. They now wait 2.5 s, and until it counts as down.
- Admission took the wait for the tick for a queue, and let in fewer writes. That empties the bundles and shortens nothing. Writes by way of hubs now get three ticks more.
  Our first version left those ticks in their class's mean age, and all the runs above have that fault.

### Heads

A head is a list of fragments in the order that they came. In random order its marks rule out nothing, and each column walked the whole head, on three replicas.

We first built a Bloom filter. It errs on one time in 100, and each error or replay still walked up to 60,000 fragments. Clients that hedge or retry send replays just when the cluster is slow.
The hash table has two bytes a slot, with the page of the head to look in, so a hit is cheap too. Only a head that a search has found shuffled gets one.

### Files

Each seal makes a file in each of 13 windows, and every later point lies inside about five. The [sets of times](backfill-checks.md) that rule out such probes gave up on jittered clocks.
A Bloom filter of a group's points would take 7 to 24 MB of a 256 MiB node. But requests are stretches of time, so the next one lies in a gap between the earlier ones. An irregular file's set is now its widest gaps,
at most one for six points. A part is ruled out as a whole, by the gap around its first time. Points that are shuffled one by one still pay for every probe.

### Upkeep

A window counted as quiet 5 s after its last file, and was then merged in full. Side files were built after a lull of 8 s. Seals came less often than either, so both ran all through the load.
Both now see that the head is still filling. A scattered head may also hold three times as many late points before it is sealed, since each seal costs 39 copies of small files.
The price is that a long chart of such a series meanwhile carries more late points.

### Wrong guesses

- **Syncs.** Writing the log over zeros, so that a sync needs no journal entry, cut the median sync of 12 writers from 1.3 to 0.3 ms, and saved no CPU. Rounds took 20 ms and more, so we left it.
- **The generator** took 6 ms for each of these small requests, as it computed 8,192 steps of a random walk for sensors that had no point in it. Starved, it took nodes for silent and sent requests twice.

## On 1,000 nodes

60 virtual machines of 2 cores, with 16 or 17 nodes each (`--cores 1 --memory 256MiB`), 256 groups and 60 gateways, on `f4be87a`, in one run. Two generators each sent 45 of the 90 days.

```sh
bench --fleet uneven --history 45d --end END --lines shuffled --batch-points 5000 --workers 640 --load-only --no-seal
```

| | Million points a second | Nodes' cores | Notes of a missed ping, on all nodes | Changes of leader |
|---|---|---|---|---|
| All devices in each request, for 140 s and a third of the history | **2.9**, from 2.6 to 3.2 | 35 | 923 | 4 |
| Then one device in each (`--lines jumbled --workers 128`), for 20 s | **11.9** | 34 | 27 | 70, whose cause we did not find |

So the first **misses 6 million**, although it is over six times as quick as before, and nodes still miss pings. Admission refused three requests in five, which the generators sent again.
We did not run the load to its end, and merges were still growing.

The median machine used 1.0 of its 2 cores, tunnel included. The busiest used 1.55, and its host took another 0.3. Twice the rate needs about half the cost of a part.
At a quarter of the size, applying took 10% of all the machines' time, planning and building seals 6%, and look-ups 4%, beside 14% for the tunnels and the kernel's workers. All of the first three is by the column.
The next step is one log entry for a whole bundle, with 47 columns of some 100 points in place of 4,000 columns of one. That needs a new kind of entry with a receipt for each part, and is not built.

## On three nodes

There five groups share one cache of the files' gaps. At 8 MiB it thrashed, and fetching sets again took 22% of the CPU. It now grows with the node's memory, and a set is fetched only after eight times as many probes.
50 million shuffled points of 37 devices then took 574 CPU-seconds, against 845 at the same moment.

## Under faults

48 nodes on one machine took 75 million shuffled points by way of hubs, while three nodes were paused for 2 s in turn and a fourth was killed. No write failed, the slowest took 1 s, and the 18 series that were checked were exact.
The simulation pauses and kills the hub itself.

## How it works in 0.7.0

### What a hub keeps and costs

A hub gathers the parts of all gateways, sends each leader one call in each period, and waits for the cut. Its period is about as long as its slowest leader takes, up to 256 ms. A write to 256 groups thus makes 8 calls.

A hub is one of the replicas of the block's first group. It keeps nothing, so if it falls silent, gateways just turn to the next replica. They send any part that a hub has failed to store straight to its leader, under the same ID.

Such a write waits for the slowest of all its groups, often for half a second. Loading history that way needs about a thousand requests in flight. Requests that each hold a span of one device are several times cheaper.
