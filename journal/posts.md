# Turbines that post for themselves
Status: current, but the tick now [follows the load](pacing.md). Posts are read by `net/http` again, since the [dock](dock.md) was removed. [backfill](backfill.md) adds a tick for writes that are behind, and [cost-of-a-post](cost-of-a-post.md) lengthens the tick to 64 ms.

## The problem

The fleets that ingest was tuned on share their timestamps and send 12,000 points at once. Real turbines each post 300 points every 4 s, one a line,
each sensor on its own clock. `bench --traffic posts` sends that. At 3 million points/s it took 20 cores, and a quarter of it took 5.1 on 4 nodes of one
busy machine. The figures below are for that quarter, from single runs whose noise is about a tenth, unless they say otherwise.

## The roofline

A post is 22 kB of text and 2 kB packed. Our estimates of what cannot be avoided, on a quiet core:

| For one post | µs | From |
|---|---|---|
| Reading it and answering, with `net/http` | 50 | A profile: 85 on a busy machine |
| Parsing and regrouping | 35 | `BenchmarkPosts` |
| The leader's check, and three replicas' 60 heads each | 80 | Two cache misses a series, and five passes over the part |
| Sealing, and 5.4 rewrites, at about 60 ns a point each | 115 | The slice builder's speed |

That is 2.8 cores for 10,000 posts a second. The profile had little to do with it: half of all time was system calls and the scheduler, for
1,100 syncs a second on each node and the messages and wake-ups around them. The rest was memory: a point took 24 bytes and a run 52, so heads were sealed every few seconds.

| Step | Cores |
|---|---|
| Before | 5.1 |
| [Packed heads and tables of runs](head-layout.md#packed-fragments), and no seal for a few late points | 3.9 |
| A tick of 25 ms, a quicker parser, and loading a device's records together | 2.1 |
| A tick of 50 ms on a shared clock, and a connection for each turbine | 2.0 |

None of these runs was long enough for a merge.

## Who may wait

Sharing a sync means waiting for it, and a sender that waits for each answer before its next request loses speed in proportion.

| How to tell who can wait | Verdict |
|---|---|
| By the rate of writes | Not built. Eight senders in a closed loop would settle at the threshold, however much the cluster could take |
| By whether waiting brings more writes | Not built. With many groups, each sees a closed loop as a steady stream |
| By the pause on a connection | Not built. A proxy hides it |
| By the age of the points (chosen) | A sender that has kept a point for 400 ms will not miss 50. If waiting makes it fall 2 s behind, it stops waiting, so it cannot be held under the rate of its own data |

Joining queued writes into one log entry had [gained nothing](write-path.md#one-call-for-each-leader) before. The entries were never the cost. The rounds were.

## Whose clock

We first aligned ticks to the wall clock, and had each leader gather for 2 ms. On one machine a node then synced 140 times a second. On 16 machines it synced
690 times, and the cluster took 12 to 14.5 cores: their clocks lay between -32 and +16 ms, so every gateway's bundle made a round of its own.
Ticks now follow the control leader's clock, which comes with every cut, and a leader logs at a fixed phase of it, so that an error costs a wait and not a round.

Late and repeated posts are 2% of all, and at first went at once. Each costs three syncs and a cut, so together they made more syncs than the ticks did. They now wait at their leader.

On the 16 machines that gave 94 syncs a second a node and 9.7 cores (8.2 to 11.8), from 15, in a run too short for a merge. Merges took about 80 ns a point on the small cluster below, so
a week's 5.4 rewrites should add 1.3 cores, and more with tiers. A tick of 100 ms might save a tenth, by the profile, but the writes' p99 has no room for it.

## Against VictoriaMetrics

`go run ./compare/ingest --dir DIR --history 30m --duration 48s --turbines 12000 --only peer,threaded,posts`, with `GOMAXPROCS=8`, on 32 cores under a load of 45 to 80 from other work.
M points per CPU-second: the median of three rounds, in turn with 0.2.0, whose posts ran once. VictoriaMetrics 1.79.5 keeps one copy and does not sync.

| Requests | VictoriaMetrics | 1 node | 3 copies | 0.2.0: 1 node | 3 copies |
|---|---|---|---|---|---|
| Live posts, 900,000 points/s | 0.35 | 0.69 (2.0x) | 0.39 (1.1x) | 0.44 | 0.22 |
| 12,000 points, 60 a line | 0.68 | 1.93 (2.8x) | 0.75 (1.1x) | 2.12 | 0.77 |
| 12,000 points, a device each | 0.62 | 1.06 (1.7x) | 0.51 (0.8x) | 1.16 | 0.58 |
| A backfill of posts, oldest first | | | 0.28 | | 0.26 |
| The same, threaded between sealed points | | | 0.19 | | 0.18 |

We had hoped for 5x and 2.5x. That is 170 and 340 µs a post, where our estimate of the unavoidable is 280 for three copies.

Large requests with shared times [then](collectors.md) cost up to a tenth more than before, and more on some runs: they lost their raw columns, and each value is packed, walked and unpacked. Loading single-series devices' heads ahead
then won back 7% of the third row. A threaded backfill costs 1.5 times one in order, and 2.1 times live posts.

## How little memory

2,400 turbines posted for 40 minutes to 3 nodes of 300 MiB, which is 6.1 GiB for a million series, beside 4 dashboards a second. No node held over 239 MiB, the index stayed at a fullness of 0.80, and
merges took 82 s in all. Heads were sealed about every 35 s, and the nodes used 1.3 to 1.9 cores. All points were stored, but in one of the eight spans 3,160 requests first got 503, for up to 4 s; we did not find out why. So the guide says 12.

## Wrong guesses

- **Late points.** One request in 100 is late, which by arithmetic leaves 17,000 late points in a group after each seal. The rule for 4,096 then seals all its 75,000 series again within 5 s. The limits
  now grow with the series, and a series' first 64 late points do not count.
- **Compaction.** Its rule was tuned on a seal every 10 minutes, and fell apart beyond that: see [storage-layout.md](storage-layout.md#compaction).
- **The generator.** With thousands of calls at once through one failing-over client, its health checks queued behind the dials. It took every node for silent, doubled its requests, and ran out of
  sockets, with waits of a minute and the nodes mostly idle. We first blamed a busy machine. Each turbine now has a connection of its own, as real ones do.
- **Pools.** Workspaces were dropped after 2 s unused, and bursts come every 4. That was a fifth of all allocation.

## The parser

Text to parts went from 182 to 120 ns a point. Fields in any order defeat the guess at the next key, so a small table by hash now follows it. A float32 printed as a float64 has
17 digits, which went to `strconv`. One 128-bit division by a power of five rounds up to 19 digits exactly.

## The vector scanner

Parsing was still the largest part of a post. An AVX2 loop now takes a device's consecutive lines while they are plain: a known key under 32 bytes, decimals of up to 19 digits, and a timestamp.
It stops before any other line and commits nothing of it, so the Go parser alone decides what odd lines mean, and is all that other processors run. `BenchmarkPosts`, text to parts, took 154, 144 and 224 ns a point with it,
and 271, 342 and 315 without, in turn on a busy machine. A device's only short line is left to the Go parser.

Random bodies and `FuzzScanner` must give the same points and refusals both ways. Bounds checks and the race detector do not see its loads, so a test puts its text against pages that fault.

In the same pass, blocks of times came to be copied into heads with only their first time rewritten, heads of one shape to share their marks, and a replica to announce small entries together. None of these was timed alone.

## What is left

The [dock](dock.md) took 12%, and logging a bundle's parts without a goroutine each, with the other steps for [collectors](collectors.md), 4% in one paired run. The profile is flat. On 3 nodes, applying on all replicas is 14%, the
scheduler 9%, the log's writes and syncs 8%, the runtime's monitor thread 5%, regrouping 4% and parsing 3%. Each part is copied six times between the socket and the head, for about 3%.

## How it works in 0.7.0

### Which writes are joined

The parts for one leader share a call and its reply. The leader leaves out a group that is applying a seal or encoding a checkpoint, and that part goes again alone.

Joining must not let one write slow down or fail another, which gives these exceptions.

- Points that are over 30 s old are not joined with newer ones, since their duplicate check may read files. Such late writes of over 1,024 points are joined only if they begin in the same 5 s.
- Points [far from the present](../docs/internals/storage.md#memory) are not joined with nearer ones, since their group may hold them back.
- A write that may have to read an object store travels alone.
- If a joined part fails, its writes go again apart. A leader that refuses it for a delete also says that none of it is stored, so the other writes end as they would alone. After any other failure, one that meets replays gets a 503, since those may be its own points from the first try.
