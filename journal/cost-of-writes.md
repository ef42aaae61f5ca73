# What is left of a write's cost and wait

These decisions stand. They follow [express.md](express.md) and [rows-of-devices.md](rows-of-devices.md). **Every target for CPU time is still missed.**

## The problem

The targets were 3 times 0.5.0's points for a CPU-second from posts, 2.5 times from collectors and remote write, and twice from a backfill. Posts had a p99 of 270 to 470 ms in the whole job, against 250.

All figures are CPU ns a point, of three nodes with TLS and a token, and with a last seal. Only the backfills reach merges.

```sh
W="go run -C experiments ./waysin -binary PROGRAM -cpus 0-4 -tls"
$W -devices 8000 -steady -warm-up 30s -duration 30s   # also -each 40, and -each 27 -format remote1
$W -devices 200 -backfill 80m -fleet scada            # also -backfill 60m -fleet wide
```

| 0.5.0 / new | Posts | Collectors | Remote write | `scada` | `wide` |
|---|---|---|---|---|---|
| Before: medians of three on a quiet host, 35 s without `-steady` | 5,293 / 2,078 | 2,860 / 1,748 | 3,629 / 1,736 | 1,218 / 786 | 952 / 968 |
| Midway: one old run and two new, on a quiet host | 4,847 / 1,941, 1,881 | 2,786 / 1,551, 1,488 | 3,291 / 1,560, 1,524 | 1,298 / 685, 727 | 981 / 650, 664 |
| Gain | 2.5 | 1.8 | 2.1 | 1.8 | 1.5 |
| `9ab91eee`: one run each on three busy cores with the generator, of 4,000 or 6,000 devices | 5,740 / 2,598 | 3,179 / 1,645 | 3,545 / 1,820 | 1,412 / 791 | 1,039 / 841 |
| Gain | 2.2 | 1.9 | 1.9 | 1.8 | 1.2 |

The midway build lacks the last two changes below, and took too many bursts off the tick. Both left out some heartbeats, which gained up to 6% and has been taken back. The final code has not been timed.

## What each change gained

Single runs on the quiet host, unless they say otherwise. Runs of one build differ by up to 6% there.

| Change | Before | After |
|---|---|---|
| Raft's messages and bundles use their memory again. They were a third of the garbage | Not timed apart | |
| Raw calls for a socket's age and a round's events. An ordinary call wakes Go's monitor, which then polls | Collectors 1,588 | 1,497 |
| Hurried writes share rounds of the logs, in steps of up to 24 ms | `scada` 899, `wide` 1,128 | 760, 958 |
| Large late posts of the same devices are not joined, as their rows spanned the requests between them | `wide` 958 | 650, 664 |
| A burst leaves at once, and a tick closes by the 80th percentile of its parsing time | p50 77, p99 144 ms; 1,443 ns | 49, 115 ms; **1,607** |
| Rounds for bodies of up to 512 KiB | Collectors 1,607 | 1,551, 1,488 |
| A post's tags are not counted as points. On three busy cores, with `-nodes 6 -gateways 1 -cores 4 -devices 5000 -every 4s` and no TLS | p99 213 ms; 2,433 ns | 144 ms; 2,099 |
| A busy group's state is copied 2 s after its seal, if no merge follows. MB to disk, on three cores and with the copy compressed | 908 in 30 s | 857 |

The rule for bursts cost a tenth more CPU, so it now leaves alone those that fit in a tick. The count of points was every `=` in the body, which is three for each point of `mixed`. So a tick made three trips, and the line let a burst in by thirds.

## What lost

The patches are in `experiments/lost`.

| Design | Outcome |
|---|---|
| `fewer-heartbeats` | None while all followers have every entry: collectors 1,405 against 1,497. But beside a deaf node a write then took 2.6 s on 4 seeds of 60 of `TestOneOutageStopsNothingOnColdFiles`, and on none with heartbeats. We did not find how |
| `corked-raft-messages` | Lanes made five times the writes that a tick needs, but joining them gave 1,443 against 1,405 |
| `larger-inline-parts` | `scada` on three busy cores: 824, 779 and 800, against 729, 817 and 697 |
| `deep-stacks`, on top of that | 803, 703 and 822. Growing stacks is 1 to 3% of a profile |
| Never joining late posts of the same devices | A flood on slow syncs timed out on 4 seeds of 4. They are joined while the cluster is slow |

## The whole job

On one host, midway and with 8 days of history, one run had a p99 of 220 ms when healthy, 260 with a node paused, 210 for posts of every second, and **440** while all groups sealed at once. A seal's entry holds its group for up to 280 ms, and its checkpoint for 160.

On eight separate machines it was **300 and 510 ms** with posts alone, before the count of points was mended. The slow seconds are those in which a quarter of the fleet posts at once. By arithmetic those 3 million points are 250 ms of all cores there. Posts of every second beside dashboards left those machines 5 to 15% idle, and fell behind.

- **Bytes between nodes.** Of 40 a point on one host, the log was about 10, bundles 4, queries 9, slices 5 and the [copies for heirs](manifests.md) 5. Only the last are new since 0.5.0. They were mostly heads that had grown for 16 s.
- **Disk after loading** was 16 GB against 13. With three days of history both releases had the same bytes at every moment: 308 MB of slices when loaded, 684 after 25 s and 375 after two minutes. So we infer that the figure counted replaced slices, of which a quicker load leaves more.

## A million series in 4 GiB was not confirmed

Three nodes of 1,365 MiB stayed under 1,307 for 200 s of collectors. But on three cores with the generator they stored only 71% of the load. Half the fleet on 730 MiB kept up, with 13 failed tries, and the collector took a fifth of the CPU.
8,000 devices that posted each 4 s under TLS, on 680 MiB and before messages were recycled, collapsed: 38% was marking. A connection that has had a full TLS record keeps 28 KB, which nothing accounted for.
[million-series](million-series.md) has the fixes, and the runs that then held.

## Wrong guesses and leads

- We blamed the missing heartbeats for refusals in `TestWritesBeginOverUnevenLinks`. It failed on 2 seeds of 40 with them too.
- Short runs mostly measure a fleet's start. `mixed` goes on defining series for half a minute, and a part with one new series gets no rows. Such a device's first seal then gets no tally, and costs twice as much.
- The profile is now flat. For posts, sockets and TLS are a quarter, the scheduler 11%, seals 13%, parsing 8%, the collector 8%, Raft's messages 7%, the check 6% and the log 5%.
- Marking is mostly the series' records. Lists of IDs in place of pointers would help small nodes most.
- The log appends to a growing file, so each sync also writes its inode. Reused segments need another framing.
