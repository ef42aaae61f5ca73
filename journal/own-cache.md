# A cache of our own
Status: current.

## The problem

[Release 0.3.0](cold-reads.md) mapped its files, because we took the disk for the limit. The limit turned out to be the cores, and mapping had three costs.

- A miss through the page cache took 1.4 to 2 us of CPU a KiB, against 0.2 for a direct read.
- The kernel cannot tell a summary from a scan. With a 64th cached, a burst took 8 s.
- One query of over 65,530 files killed a node. A count of mappings stopped that (`72af9d8`), but had to refuse a query of more large files than the count.

## The design

`slice.Source` returns bytes, and is told whether they are points or a summary. The bytes last until the next call, and may end early. The few units that lie across two pieces are copied.
`de19956` is that interface over the mapping, which is the design that lost, and `6ff818f` replaced it.

| Memory for the cache | Verdict |
|---|---|
| Buffers on Go's heap | Not built. No pins, but every miss is garbage, and the collector's room is lost to the cache |
| An anonymous mapping for each file, filled by direct reads | Not built. It pays the page faults that make the page cache dear |
| Frames of 4 KiB | Not built. Nearly every page of a sieve would be copied for each use |
| A log of segments, with survivors copied forward | Not built. With four fifths surviving, the copies cost more than the reads |
| **A clock whose face is the memory** | The hand leaves holes between the extents that it spares, and one `preadv` fills several. Nothing moves, and a pin holds one extent |

Summaries age on every 16th lap, unless they hold over three quarters of the cache. We did not tune either number. A file is only an index of its extents, and descriptors come from one bounded list.

**Its size follows the heap and the machine.** The brake already looks at the heap every 2 ms, and the cache gives way then. It also leaves 128 MiB of what Linux calls available, in the machine and in
each cgroup, since the kernel cannot take our memory as it takes page cache. We considered a default `--memory` of three quarters of the machine, but that would raise the heap's shares too. So without
the flag the shares are still those of half the machine, and the cache may use the rest.

## Against the mapping

16 machines of 4 cores, `scada`, disks of 16,000 reads and 500 MiB a second, one run each. The mapping is 0.3.0 beside a ballast that held its page cache and free memory at the same size as our cache.
The tiers of five of the 40 turbines were late, so those were deleted and the rates raised by a seventh. Rates below are without that seventh. There were no live writes, answers were not checked, and no request failed.

| | Mapping | Own cache |
|---|---|---|
| A 64th (100 MiB), 700 users and the burst, all boards alike: p99 of 1 hour, 1 day, 200 x 90 days, ms | 1,487, 1,627, 2,537 | 82, 112, **419** |
| Its reads, MB and CPU ms for each dashboard | 425, 19, 143 | 304, 13, 90 |
| The same load with room for all, from an empty cache | 55, 97, 341 | Not run |
| 200 x 90 days at 45, 61 and 77 a second: p99, ms | 364, 453, 482 with all cached | 342, 450, 682 with an eighth |
| 240 x 90 days that nobody has read, in a full cache: CPU ms | 2,276, of which a tenth was cached | 1,776 |
| The same chart again | 583 to 865 | 635 to 713 |
| The same as the first chart after a restart: wall ms | 509 | 380, 499 |

The mapping was not run with an eighth cached. Its row has all cached, which can only flatter it.

One idle host with six nodes and everything in the page cache, seconds after they start. Medians of three, with the range. The middle column is from an earlier session, in which 0.3.0 gave about the same:

| | 0.3.0 | Own cache, direct reads only | **Own cache that consults the page cache** |
|---|---|---|---|
| 700 users and the burst: p99 of the widest, ms | 161 (140-183) | 447 (366-811) | 139 (132-143) |
| Its CPU ms a dashboard | 38 (37-41) | 50 | 44 (43-47) |
| 200 x 90 days, one at a time: CPU ms | 349 (331-350) | 472 (456-491) | 380 (370-395) |
| The same after a restart with nothing cached: wall ms, CPU s | 460, 5.7 | 347, 4.1 | 368, 3.8 |

**So with everything cached the mapping still wins on CPU, by 9 to 15%, while our cache grows.** A virtual machine's first touch of memory costs about 3.6 us a KiB, and that was 8.5% of a profile. Finding and pinning
extents was 3%. The builds also differ in the sampler. With the same sampler and nothing left to read, ours took 4 to 7% less than the mapping at 1, 7 and 90 days, which is within that busy host's noise.

## What each step gained

One node of 4 cores on a busy host charts 240 series of 90 days again and again with a cache of 64 MiB. That needs about 6,100 reads, and takes 210 ms of CPU when warm.

| | CPU ms | Reads | Context switches |
|---|---|---|---|
| A goroutine waits in `preadv` for each read | 1,600 to 1,680 | 10,400 | 17,500 |
| Linux's asynchronous I/O, ended through Go's poller | 1,100 to 1,160 | 10,200 | 4,000 |
| That, and a task that was parked goes first at the cores | 1,130 | 10,200 | 4,100 |
| **Asynchronous, and a call's tasks go in the order in which they began, at the disk too** | 890 | 7,360 | 3,300 |

- **Our first version was dearer than the mapping**, 555 ms against 380 for 60 cold series. The trial of single reads had left out what Go's scheduler does around a thread that blocks, and the first touch of memory.
- Asynchronous I/O gained 30% of a cold chart's CPU on the idle host (1.96 s against 2.81, three runs each), but only 5% in one run on the machines of 4 cores. We chose it over io_uring, which containers often forbid.
- **Read-ahead evicted itself.** 128 tasks took turns at the disk, so each waited for its last leaf while 90 MB of the others' sieves passed through. We first blamed the queue for cores, which gained nothing.

## Read-ahead that the cache cannot hold

A trace of each read's caller showed that a fifth of a cold 90-day dashboard's bytes came twice. Sixteen tasks each asked ahead for up to 2 MB of leaves, pushed out each other's, and read them again in small pieces, with a wait for each.

The table has 60 series of `mix` on six nodes with 12 MiB of cache each, which is about what the lean target has for a device. Each row has those above it, and is the mean of ten dashboards.

| | Reads | MB | Waits of a parked task |
|---|---|---|---|
| Before | 1,948 | 103 | 1,411 |
| Reads stay pinned until their tasks end, and long stretches are postponed | 1,800 | 89 | 1,012 |
| A stretch's first use does not count as a use | 1,764 | 88 | |
| A summary of under 16 KiB stays eight more laps | 1,558 | 91 | 997 |

The pins made the hand evict more summaries, and 208 of the reads were then of files' directories. That is what the last row mends.
All three together save 4% of the CPU (0.95 to 1.00 in five rounds), where we had reckoned on a fifth. A cold dashboard still took 80 ms more than a warm one's 110. Of that, 13 were `io_submit`, 11 Go's scheduler, 7 the clock's hand, and about 35 the sampler on bytes that no cache of the processor has.
A wait costs about 45 µs and a read that shares a trip about 10, so the number of waits matters most. The rest of those are the sieves' misses.

## A small `--memory` on a large machine

Such a user had all of the machine as page cache. So a cache that has been full reads through the page cache, if the machine has more idle memory than the cache may take. With `--memory 256MiB`, the chart above
misses our cache every time, which is the worst case. It took 230 ms of CPU mapped, 700 when those reads queued like any other, and **430** when the task copies them at once with `RWF_NOWAIT`. With 512 MiB it fits, and takes 236.

That call may start a read, so it cannot ask whether bytes are cached. `cachestat` can, from Linux 6.5 on. An older kernel reads each byte from the disk once, as in the middle column above.

## What falls short

- **A cold chart takes 2.7 times a warm one's CPU**, where the mapping took about 4, and 4.3 while the cache is still growing. Of a series' 27 reads only 12 are sieves. Ten are single leaves that depend on the
  range's start, one after the other, so no cache keeps them.
- **One cold chart of 240 x 90 days takes 380 to 500 ms, and not 280.** It took 274 at `5fc5b4f` and 515 in 0.3.0, on different machines. On the same machines and files `5fc5b4f` took 424, with as many reads and
  bytes as 0.3.0, which took 509 while its ballast was filling. The same warm chart took from 200 to 450 ms within ten minutes. So we put the rise down to the machines, though single runs cannot rule out a fifth from the code.

## The simulation

Reads that are under way are now shared. The overload tests have a few dozen pages of history, so their slow disks stopped being the limit, and a flood of three times the capacity was all answered. The tests are
unchanged. Their fault "short of cache" now gives each reader a file of its own, as a far larger history would. The clock's eviction is therefore tested in its package, and by the history check's `--cold`.

## Three aids to speed, each measured alone

| Aid | Load | Gain | Verdict |
|---|---|---|---|
| Our own CRC-32C, against `hash/crc32` | 240 warm series of 1, 7 and 90 days; medians of five on a busy host | 11, 8 and 11% of the CPU | Kept |
| The gateway's copies of unsealed points | 16 nodes, short charts beside live writes for ten minutes, all variants at the same moment | 7% of the dashboards' CPU (4% of the nodes'), and 4.3 calls a dashboard in place of 6.6 by the end. Sending whole heads saves as much, but moves five times the bytes | Kept |
| The writer of format 1, and the tag `previous` | None: every release that can share a cluster with this one reads format 2 | None | Removed by `d311352`. Release 0.3.0 (`c4c6424`) has them |

## How it works in 0.7.0

### What the cache keeps, and how reads are queued

The cache takes the [memory](../docs/reference/operations.md#memory-and-cores) that the rest of the node leaves, and gives it back as soon as the node or another program needs it. It is empty after a restart.

From Linux 6.5 on, a node takes bytes from the system's page cache if they are there anyway, as those of a new file are. It adds to the page cache in three cases:

- The cache is full, and the machine has more idle memory than the cache may take. A small `--memory` on a large machine thus still uses all of the machine.
- The file system refuses direct reads.
- The system is not Linux.

`--cache SIZE` bounds the cache, and keeps reads out of the page cache wherever they can be direct.

The queue is [fair](../docs/internals/load.md#cores), so a short chart does not wait behind a long one. Scrubs, repairs and backups take turns in it too. If a read fails or stalls, its task goes to another copy.
A node may hold any number of files, since it keeps at most a sixteenth of its limit on open files for reading them.

A chart visits each run in up to three [rounds](../docs/internals/queries.md#charts), and the first reads ahead for the others. If a quarter of those bytes are evicted before their round, each round reads only its own part for the next 8 s,
so a busy disk does not read a summary three times.
