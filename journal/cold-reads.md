# Reading slices that are not in memory
Status: replaced by [own-cache](own-cache.md). Parking, the queue for the disk and caching each run once are still as here.

## The problem

Release 0.2.0 mapped its files and let the kernel fault pages in. With an eighth of the files in the page cache and
disks of 16,000 IOPS, the p99 of the usual load was over 20 s. A fault asks for one page and holds a core's turn while it
waits, so a node of four cores never had more than four reads in flight. Go does not know that the thread is blocked, so a
garbage collection waits for the disk too. Nothing could put a short chart's read before a long one's.

## What a read costs

`experiments/coldreads` reads random extents of a 6 GiB file, 64 at a time, on a virtual machine of 4 cores with 900 MiB
of page cache. The CPU time is the whole machine's, so it includes interrupts and reclaim. Each cell is one run of 2 s.

| Microseconds of CPU a read | 330 B | 40 KiB | 512 KiB | Reads/s of 40 KiB |
|---|---|---|---|---|
| *Disk held to 16,000 IOPS and 500 MiB/s* | | | | |
| Page faults | 15 | 179 | 5,395 | 1,507 |
| `mincore`, then `MADV_WILLNEED` and `MADV_POPULATE_READ` | 17 | 69 | 1,014 | 13,310 |
| `pread` | 13 | 56 | 719 | 13,194 |
| `preadv2` with `RWF_NOWAIT`, then `pread` | 16 | 61 | 701 | 13,220 |
| io_uring | 69 | 126 | 771 | 13,106 |
| `pread` with `O_DIRECT` | 17 | 22 | 94 | 11,649 |
| io_uring with `O_DIRECT` | 40 | 26 | 73 | 11,586 |
| *Disk not held back* | | | | |
| Page faults | 24 | 274 | 2,431 | 3,878 |
| Populate | 21 | 89 | 869 | 34,729 |
| `pread` | 13 | 53 | 610 | 51,512 |
| io_uring | 55 | 121 | 665 | 26,175 |
| `pread` with `O_DIRECT` | 13 | 19 | 82 | 54,950 |
| io_uring with `O_DIRECT` | 35 | 19 | 84 | 64,869 |
| *All in the page cache* | | | | |
| Touching the mapping | 0.43 | 5.1 | 51 | |
| `mincore` first | 1.07 | 5.2 | 49 | |
| `pread` | 1.01 | 4.9 | 44 | |

- Every explicit way fills the disk. Faults reach a ninth of it.
- **io_uring lost** on small reads, by two to five times. Our ring submits one read a call and is reaped through Go's poller,
  and these reads come one at a time from searches that depend on them, so there is little to batch. We did not find out
  where its extra time goes. It is also often forbidden in containers.
- **The page cache costs 1.4 to 2 us a KiB** when it has to reclaim, and direct reads 0.2. A disk at its full 500 MiB/s then takes one core
  of four, against a quarter of one.

## Options

| Design | For | Against |
|---|---|---|
| Direct reads into a cache of our own | Cheapest misses. Could favour summaries, and keep a leaf in 330 bytes | Uses only a share of `--memory`, which is itself half of the machine. Data that fits the machine but not that share would go to disk, so it needs the mapping as a second mode. Buffers must be pinned and billed |
| `RWF_NOWAIT` into pooled buffers | Knows exactly what is cached | A system call and a copy for every warm access. One hour of 200 series would make about 1,000 |
| **The mapping, with pages asked for before they are touched** | No copy, no buffer, no second mode, and all free memory is cache | Dearest misses. Page tables must be bounded. What we know of the cache can be out of date |

We had decided on the first before measuring, and had its log-structured cache designed. Two things changed that. The disk,
not the cores, is the limit when reads miss, so cheaper misses would not have shortened a wait. And once each run is cached on
one holder only, an eighth of a node's files is three eighths of the data, so the summaries fit whatever the granularity.

## How it works

- `slice.File` asks a `Source` for each extent. A bit for each page answers without a system call. The bits are
  dropped every 100 ms while `pgsteal_file` in `/proc/vmstat` moves, and never otherwise.
- **Park, don't guess.** The prototype guessed past a missing leaf and repeated the walk in rounds. A goroutine can simply
  wait: it gives up its core, and its call starts another goroutine on the next task. The search keeps its logic and reads
  nothing in vain. A call in memory never starts the extra goroutines.
- Reads pass the same fair gate as cores do, with 2 MiB in flight, which is 4 ms of such a disk.
- Misses that follow each other closely double in size. That covers merges, exports and scans for gaps with no hints.
- In the simulation a byte that was not asked for reads as zero, so a forgotten request fails a checksum.

## What went wrong

- The first model of reads in the simulation hung it for ten minutes: the log is read under a lock, where simulated
  time cannot pass. Only slice files take time now.
- One `EIO` marked a copy as damaged for good. With failing reads on several nodes in turn, all three could be marked. The scrub now clears the mark
  of a copy that reads back whole.
- Gateways' copies of popular runs are the opposite of caching once. At first a holder that was short of cache gave away
  only runs of up to 64 KiB, and each gateway still collected 115 MB of those. A cold gateway now keeps a 64th of its usual copies.
- Under more `m4` than the disks could take, a node reported a disk backlog of 9 ms while 570 tasks waited to be opened, and that wait was
  counted against the cores. So gateways let in ever more disk work. The wait for a place now goes to whichever the open tasks wait for.

## On separate machines

16 machines of 4 cores with `scada`, an eighth cached, 70 dashboards a second and a burst of 700. The p99 in ms, one run each:

| Build | 1 hour | 200 x 90 days | Reads/s a node | Failed |
|---|---|---|---|---|
| 0.2.0 | 2,987 | over 20,000 | 15,100 | 64 of 1,543 |
| Explicit reads, files without tiers, while they were being rewritten (one generator's view) | 1,693 | 4,798 | | 0 |
| Explicit reads, tiers and one holder a series | 40 to 66 | 170 to 310 | 600 to 950 | 0 |

- **We guessed that the disk would stay the limit.** With tiers it is a fifth busy at 45 of the widest dashboards a second, and the cores give out at 60:
  such a dashboard takes 0.5 to 0.6 CPU-seconds, of which reading is about an eighth. So direct reads would have bought little.
- **Popular boards flatter the cache less than we feared.** With all boards alike the reads rose from 600 to 1,050 a second. With a 64th cached they were 1,600, and 3,700
  with the burst, which then missed: 3.8 s for the widest class. The disks averaged a third of their bytes, so it is the burst's five seconds that fill them.
- **`m4` fills the disks**, and short charts then waited 5 s too. The fix to the reported backlog above came from that run, but the run was not repeated.
- **The real fleet found a crash that the property tests had missed.** `lttb-time` on long, uneven series took a prefetch from an edge that was a time and not a
  rank. The gateway carried the task to each copy in turn, and killed seven of 32 nodes. A panic in sampling now fails only its task.
- **The whole job at once** (32 machines, `mixed`, 3 million points a second of 2.4 million more series, expiry, a window's close, and a node that lost its disk)
  had a p99 of 5.2 s for the widest class. Charts that were sent to the empty node fetched whole files, unpaced. It now sends them on, and the same run without the window's close had 349 to 587 ms.
- **The ballast must lock the programs' text.** With a 64th cached, the page cache was smaller than the programs, and machines thrashed until the kernel killed the ballast.
