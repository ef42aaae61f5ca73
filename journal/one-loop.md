# One loop for each node's rounds

**Not built.** With real Raft a round costs 5 to 9 ms of CPU, and the bound for going on was 4.

## The problem

A round of the logs costs three nodes 10 to 17 ms of CPU, which is what makes a [short tick](pacing.md) dear. A stand-alone program without Raft or TLS needed about 1 ms.
The design was one goroutine on each node that steps all groups, sends one frame to a peer in each phase, syncs once, and applies small entries itself.

## The prototype

`go run -C experiments ./loop` does that with the product's Raft library and log, and TLS. Each node has 900 bytes for each of 16 groups on a tick of 12 ms, as at 10,000 posts a second.
It is a floor: it has no clients, duplicate check, heads, pulses or faults, and its sync blocks its loop, which the product's must not.

| Run | CPU of three nodes for a round, ms | From the tick to the cut, ms | Syncs |
|---|---|---|---|
| Four cores of a busy host | 6.0 | 2.6 | 8.9 |
| The same, with ticks of 6 and 3 ms | 5.7; 5.7 | 2.4; 2.0 | 9.9; 10.7 |
| One thread, and rare collections | 5.1 | 2.2 | 9.5 |
| 3 groups, and rare collections | 4.1 | 1.7 | 9.0 |
| Four cores of another host, beside two loaded clusters; three runs | 8.2 to 9.2 | 3.3 to 3.8 | 9.2 |

No run had an idle host. System calls were 37% of the profile, the scheduler 18%, and Raft's `Step` 7%.
I had expected the groups to be the cost. But with 3 in place of 16 two thirds remain: a round has about nine phases, and each wakes a sleeping process, whose reader then wakes its loop.

So a loop would at best halve a round, and would replace the code that keeps one stuck group from stalling the others.

## The steps towards it

The prototype's 2.5 ms from a tick to its cut, against 8 in the product, showed that the product's time went into its timers. [pacing.md](pacing.md#the-timers) has those steps, which were kept.

**One frame to a peer for each pass** was built too, and lost: `experiments/lost/frames.patch`. At 10,000 posts a second, with both builds running at the same time:

| | CPU, ns a point | p50, ms | p99, ms |
|---|---|---|---|
| Without frames | 2,835; 3,029; 3,219 | 15.8; 17.3; 17.5 | 37; 35; 35 |
| With frames | 2,755; 2,937; 2,878 | 16.6; 18.2; 18.3 | 109; 57; 68 |

It saves 3 to 11% of the CPU, and each run waited longer. I did not find out why, and the two builds did not swap cores. With frames `TestUnevenSlowLinksAreNoOverload` also failed on seed 1; without, it passes on seeds 1 to 40.

Applying small entries in the pass was not tried. A pass runs on a connection's reader, which must not wait, and a query may hold the state's lock.
