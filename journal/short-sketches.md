# Fewer rounds for a classic chart
Status: current. It goes on from [unknown-anchor](unknown-anchor.md).

## The problem

[At full size](where-the-time-goes.md) the slowest dashboards took five rounds, each as slow as its slowest node: resolve, count, survey, walk, and walk again.
We traced each round's questions on six nodes. Since four weeks share their holders, 90 days are only 4 or 5 pieces, and 30 days two. A relay of three took six rounds.
A live hour or day took 3 or 4 wherever caches were short, as its head was then a piece apart from its runs' owner.

The four steps depend on each other. The edges need the count. A piece's last two picks need the next piece's sums at those edges. The next piece's first picks need those two.
A round can go only if something is guessed, or if some points move.

## The options

| Option | Result |
|---|---|
| Survey beside the count, at the likely edges, with the raw points around each (`experiments/lost/surveys-at-likely-edges.patch`) | It saved a round on made-up clocks, even, jittered or random. On the `mix` it failed for 114 of 120 pieces, and made 27 calls for 20. One outage in the cut run moves every edge by up to a bucket |
| Send a short head with the plan, to its runs' owner (`heads-to-the-owner.patch`) | It moved a fifth to two fifths more bytes than the chosen design, for the same CPU. Half of the hours still took three rounds, which we did not explain |
| **Short sketches**: survey and walk at once, and send the hulls of the last two buckets | Below |
| The same for the first ten buckets, to spare the second walk | Not built. That is 52,000 points a seam at 90 days, and with two seams in 100 that do not meet, a wide board keeps the round |
| Rounds with no barrier | Not built. A third of a group's series have a piece on any one node of its sides, and ask it in every round. So the board still waits for a slow node each time, but for the count |
| Resolve at the last known cut while the fresh one is read | Not built. The cut takes 1 to 3 ms of a slow board on one host, and 5 to 12 between machines. Under ingest it moves with every tick, so most such plans would be thrown away |
| Count at the replica, in the resolve | Not built. The replica often lacks the run, and plans would wait for disks before the budget has been checked |
| Encode finished series early | Not built. All series of a board end in its last round |

## What each part gains

**A first piece that counts itself, and a head that sends its points.** Eight nodes that were made to report short caches, 180 series of the `mix`, and heads of 300 points. The designs took turns on one cluster, 96 charts each.

| Live charts | Rounds, with the resolve | Calls | kB moved | CPU |
|---|---|---|---|---|
| An hour: before; now | 3; 2 | 14.3; 9.7 | 667; 663 | Equal within the noise, which was a fifth |
| A day | Mostly 4; 2 | 14.0; 9.7 | 895; 888 | Likewise |

**Short sketches, and their relay.** In `wholejob --size host` on a quiet machine, each query drew its design by lot, in three runs of healthy, slow and starved periods. All 1,197 checked series were exact.
Two of the three lots had short sketches of any bucket, and differ only by chance here, which shows the noise. The wait is the gateway's up to the encoding, as a geometric mean.

| Before; the two lots | Charts | Rounds | Workers' µs a series | Wait, ms |
|---|---|---|---|---|
| 30 days | 724 | 5.0; 3.2, 3.2 | 1,750; 1,681, 1,741 | 24.5; 20.6, 25.5 |
| 90 days | 430 | 5; 4, 4 | 2,147; 2,341, 2,472 | 22.2; 21.7, 24.3 |
| 90 days of 200 series | 526 | 5; 4, 4 | 2,279; 2,639, 2,577 | 74.0; 77.5, 77.0 |

**So on one host a round is worth too little to show.** At 30 days the two that go cost nothing. At 90 days the one costs 9 to 16% of the workers' time, which is about 60 ns for each point of a bucket.
In `experiments/cold` with four pieces, the tails are 18% of the sampler, and a series takes 15.9 reads for 11.7: one for the leaves' offsets, and one for the leaves.

Between machines a round took 4 ms at the median and 11 in the slowest boards, at a round trip of 2, and far more beside a starved node. So the gateway weighs the two for buckets of over 2,048 points, by the distance that it measures.
That rule leaves wide boards of 90 days as they were on one host, and saves them a round at 2 ms. **We did not time it on separate machines.**

## Details that mattered

- **A board takes the rounds of its worst series.** On a noise-free curve every point is a corner, and 7,800 floats are some 45 kB. Differences of the fourth order take about a byte each, so those series keep up.
- **Hulls were two thirds of a tail's time,** and three fifths of a steady counter's whole chart. Passing over blocks that others surround, and the inside of straight ones, took them to 11% of the sampler.
  The pyramid's candidates would be cheaper still when warm, but take one more read for each seam.

## Wrong guesses

- **That a relay of two is always best.** Whole sketches take `lttb-time` one round, and our first rule made that two. They now keep every tie, as only one of their rounds is heavy.
- **That counts can be foreseen.** We tested the estimate on four kinds of clock, and none had an outage.
- **That coordination was still a fifth of the CPU.** That figure is from before spans. Of a 78-day chart the gateway now has 2.8%, in which no part is over 0.7%, and the resolve 0.6%. Among short charts the gateway has 6%. We left it.

## What stands in the way

A wide board of 90 days takes 74 ms on one host, where its 455 ms of CPU would take 19 on all cores. Removing a round did not change that, so the time lies inside the walk: in the busiest node's share, and in its dependent reads.
Three pieces with long buckets are still relayed there in six rounds, as for 60 series of 60 days. The rule counts one saved round, where they would save two or three.
