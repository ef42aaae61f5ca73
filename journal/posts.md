# Turbines that post for themselves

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

## What is left

The profile is flat. `net/http` and the scheduler's wake-ups for it are a third, and we did not write a server of our own. Each part is copied six times between the socket and the head, for about 3%.
