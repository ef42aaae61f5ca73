# Read each summary once, and spread the reads
Status: current.

## The problem

With a 64th cached, a burst on `mixed` waited 3.4 s, and we blamed the bytes of one series. Those were not the main fault. A dashboard of 200 series over 90 days needs 520 MB, yet on busy disks it read over 700 MB
for each answer, with a quarter of the summaries cached.

A chart asks each piece three questions: a survey, a walk from a guess, and a second walk from the true anchor. **Each read ahead all of the sieve, or all of a run that has none.** A cache of 100 MiB on a disk of
500 MiB a second turns over in 0.2 s, which is less than the time between rounds. So load made each chart dearer.

All runs below are on 16 machines of 4 cores with disks of 16,000 reads and 500 MiB a second. Each cell is one run of 6 to 8 s for each rate, with no live writes unless it says so.

## What we changed

| Change | Gain |
|---|---|
| A second walk reads ahead eight buckets. A survey reads for the walk only while the cache turns over slowly, and otherwise only its own leaves | With the next row: `mixed` goes from refusals at 6 wide dashboards a second to 12 with none, at a p99 of 536 ms |
| No probe before the guesses | A wide board of `scada` takes 7 or 8 rounds, not 16. The probe sent each zig-zag to the relay, and nearly every board has one. At 70 a second the p99 fell from 1,057 ms with refusals to 245. Zig-zags and ramps take up to twice the CPU, which is 4% of `scada` |
| A call has four readers a core, not up to 256 | One cold chart takes 2.4 to 2.9 CPU-seconds, not 2.8 to 3.3. Its wall time is the same |
| An owner sheds runs when it is 20 to 120 ms busier than their deputy, plus twice the cluster's backlog. That was 100 to 500 ms, plus four times | See below |
| A survey reads through to a bucket's end only if that is cheaper than a read of its own | 2% of the bytes |

We also tried never reading for the walk in the survey. On busy disks that is as good (15 a second, at 478 ms), but it adds 13 reads to the 23 of a cold series where the cache has room.

### How loyal to be

A few machines were 85% busy while others were at 50%, and the busiest had requests refused. The table has the p99 in ms, and in brackets the refusals. `scada` is ten turbines with an eighth cached. The simulation's column is
`TestFloodFromDiskMakesNoWorkDearer` at three times its capacity.

| Times the backlog, plus ms | `scada` at 90 a second | `mixed` at 15 | Simulated flood: answered, reads for each |
|---|---|---|---|
| 4, 100 to 500 | 1,025 (37) | 1,447 (2) | 749, 21 |
| 4, 20 to 120 | | | 734, 22 |
| **2, 20 to 120** | See the result | See the result | 703, 27 |
| 1, 20 to 120 | 551 | 843 | 594, 38 |
| 0, 5 to 35 or 65 | 442 | 1,700 (5) | 387, 60 |

Where cores are the limit, loyalty is worth little. Where disks are, too little of it brings back [the collapse](never-collapse.md). We took the middle, which gives up 6% of a simulated flood.
The `scada` runs with less loyalty also had the smaller crew.

**Loyalty now follows the disks' queues.** On eight machines with idle disks, wide boards queued for cores at some nodes while a third of all cores idled. So the cache's worth is 30 ms plus eight times the disks' backlog, up to the former 200, and the cores' backlog counts a quarter.
The table is from the simulation, with eight nodes at 70 to 77% of their cores, quick disks and uneven boards, on four seeds. It does not charge the CPU time of a miss, which is about a tenth of a long chart's.

| The cache's least worth; the cores' backlog counts | p98 of wide boards, ms | Of short ones | Reads in the flood's test: at capacity; in the flood |
|---|---|---|---|
| 200 ms; wholly | 243 to 461 | 179 to 407 | 19; 26 |
| 30 ms; wholly | 175 to 193 | 85 to 147 | |
| **30 ms; a quarter** | 136 to 156 | 76 to 100 | 22 to 23; 26 to 27 |
| 10 ms; a quarter | 128 to 166 | 69 to 97 | 22 to 23; 26 to 27 |

## A fault in the cache

`evict` looked at an extent's pins twice. Pins fall with no lock, so a reader that let go between the two looks made it report a hole that the file still listed. A later reader then panicked, or was given other bytes
and had only their checksum to refuse them. It showed once in a test of many readers, and a test of its own now hits it within 0.2 s.

## The roofline

| `mixed`, 90 days, KB | Sieves | Rest of the tiers | Leaves | Pyramids | All |
|---|---|---|---|---|---|
| One series | 1,165 | 83 | 1,141 | 194 | 2,584 in 36 reads |

With a quarter cached, 16 disks allow 21 wide dashboards a second. A third of the bytes are of seven series with no sieve: an arc, a meter, jittered states and dense sentinels. Some start picks each of their points, so
[no summary serves them](classic-costs.md), and **we found nothing new for those**.

## Tried or priced, and not kept

- **A clock that counts uses by other queries**, in place of preferring summaries. In a model it read 13% fewer bytes in the usual mix, but new bytes stayed less than half as long, which brings back the repeated reads.
  On wide dashboards alone it read 408 MB for each in place of 431, with a p99 of 1,088 ms at 15 a second. We did not measure it on the usual mix.
- **A survey from the sieves' rounded sums** would save a fifth of the bytes. About 6% of series would be left in doubt, so every wide dashboard would take more rounds. Not built.
- **Touching the cache's memory in advance.** A virtual machine's first touch is about 1 CPU-second of a cold chart in a cache that is still growing. That would only move the cost. Not built.

## The result

Both fleets had all 40 turbines, each on machines of its own, with four generators. The `mixed` cluster was held at the version of 0.3.0 so that both releases could run on its files, and so it had no side files.

| `mixed`, a 64th cached, 700 users and the burst, live writes: p99 ms, healthy / one node paused | 1 hour | 1 day | Worst class | All | GB read |
|---|---|---|---|---|---|
| First run, from an empty cache | 94 / 99 | 124 / 151 | 377 / 447 | 290 / 213 | 85 |
| Second run | 79 / 97 | 117 / 112 | 414 / 303 | 230 / 199 | 91 |

None of 5,953 dashboards failed, and the 83 series that were checked were exact. The 3.4 s was on other machines, and admission has changed since too, so not all of the gain is from this entry.

| 200 series of 90 days, all boards alike | With none refused and a p99 under 1 s | The next rate |
|---|---|---|
| `mixed`, 100 MiB of page cache, release 0.3.0 | 4 a second, at 415 ms | 6: 1,666 ms |
| `mixed`, `--cache 100MiB`, before this entry | Not even 6 | 6: 1,642 ms, 5 of 41 refused |
| The same, now | 15 offered and 12 arrived, at 699 ms | 18: 1,291 ms, 1 of 125 refused |
| `scada`, an eighth cached, now | 92 offered and 89 arrived, at 574 ms | 104: 1,015 ms, 13% refused |

**That `scada` run began just after a restart, and in its first 15 s 82 of 834 were refused, at 40 and 60 a second**, while the caches filled. At its limit the nodes use 37 of 64 cores. On the other machines, with their
network's own work counted, the busiest were 85 to 90% busy at such a limit.

| One chart of 240 `scada` series over 89 days, as Arrow | Wall ms | CPU ms, less that of idle nodes |
|---|---|---|
| First after all nodes restart, three times | **294 to 344** | 1,280 to 2,430 |
| Nine other boards, `--cache 100MiB` | 170 to 289, median 220 | 1,070 to 1,370 |
| Four other boards, while a cache of 800 MiB grows | 256 to 399 | 2,340 to 2,450 |
| A board that is cached, twice | 120, 162 | 460, 500 |

So a cold chart takes 2.5 times a warm one's CPU in a full cache, and **five times while the cache grows**. From 35 to 105 ms of each wall time is the answer's 5.8 MB on its way to the client.
The first chart after a restart also opens the files and connections. Side by side on ten turbines it took 405 and 577 ms before this entry, in 16 rounds, and 403 and 459 without the probe. We did not run `5fc5b4f` again:
[on the same machines](own-cache.md#what-falls-short) it was not much quicker than 0.3.0, so its 274 ms were mostly its machines.
