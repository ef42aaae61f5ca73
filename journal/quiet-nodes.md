# Fewer rounds and wake-ups on 1,000 small nodes
Status: current.

## The problem

After [messages-at-scale](messages-at-scale.md), a dashboard on 1,000 nodes still took 345 ms of CPU against a target of 150, and the p99s were 425 and 1,188 ms against 400 and 800.
On one host the waits now meet their targets, but so did the older build's. The CPU has fallen by two fifths, and **still misses**. Nothing here ran on separate machines.

## On 1,000 nodes

One idle host of 32 cores ran `PERIOD=20 WARM_UP=20 experiments/scale/many-nodes.sh`, three times for each build in turn, from the same loaded cluster. Each run had about 4,200 dashboards over its three periods.

| | `fe3264d` | `feef609` | Target |
|---|---|---|---|
| Boards of panels: p99, ms | 242, 270, 321 | **90, 81, 121** | 400 |
| 200 unrelated series: p99, ms | 691, 687, 613 | **235, 222, 389** | 800 |
| Their worst period | 895 | 440 | |
| Failed | 0 | 0 | 0 |
| CPU for a dashboard, ms | 311, 311, 310 | **186, 189, 199** | 150 |
| The gateways' part of that | 91 | 67 to 73 | |
| Calls for a dashboard | 270 to 272 | 228 to 236 | |
| Wake-ups for a dashboard | 4,040 to 4,100 | 1,730 to 1,760 | |

All 2,464 series that were checked were exact. One host flatters the waits, as it has no network and any node may use any idle core. The older build's CPU is within a tenth of what it was on 64 machines.

## What each change gains

These are of 200 nodes with 51 groups and 14 dashboards a second, on a host that other work overloaded. Each row is `feef609` with one commit reverted, in two runs of 36 s.
CPU varies by about 6% between runs, and calls by 3%. Waits say little there.

| Build | CPU, ms | Wake-ups | Calls | Verdict |
|---|---|---|---|---|
| `fe3264d` | 263, 251 | 4,480, 4,330 | 170, 168 | |
| **`feef609`** | 169, 181 | 1,700, 2,300 | 135, 138 | |
| With quick pulses after any write (no `4671e1a`) | 213, 209 | 2,740, 3,000 | 142, 133 | The change saves 17% of the CPU |
| With spare threads at all times (no `004a8f9`) | 213, 182 | 2,950, 2,880 | 143, 138 | It saves about 10%, and a third of the wake-ups |
| With no sketches (no `841233a`) | 182, 176 | 2,030, 2,030 | 158, 157 | They save 14% of the calls. Two clusters at the same moment took 168 and 158 ms |
| With eager copies (no `656b003`) | 176, 160 | 1,820, 1,890 | 133, 131 | Nothing here. It was made for [long, dense series](warm-regression.md) |
| With a goroutine for each gathering (no `56497c5`) | 165, 169 | 1,920, 2,150 | 132, 140 | Nothing here. It saves a quarter of the syncs of [live posts](cost-of-a-post.md) |

- **Pulses.** A write every few seconds kept its group's three nodes pulsing every 75 ms. A node now does that only above five proposals and reads a second, or once a caller has waited for its leader.
- **Threads.** Go wakes an idle thread whenever a goroutine becomes ready. A node of one core now has its spare threads only while it uses three tenths of that core, and for 5 s afterwards.
- **[Sketches](../docs/internals/exactness.md#sketches)** do for a survey and two walks. They took the place of fetching short series whole, which was a loss for those: at 1,000 nodes a day of 60 series went from 48 calls to 68,
  while 30 days of 200 unrelated ones went from 550 to 425. The day spanned two windows, as one in seven does.

`1f4f7d5` is no speed work. It ends the sharing of holders where that would put a whole series on one node, and we did not time it.

## What did not pay

Each was tried alone on those 200 nodes, and is compared with the same commit without it.

| Design | CPU, ms: with, without | Otherwise |
|---|---|---|
| A call lingers 20 ms, and its reply 5, to share a write (`experiments/scale/linger.patch`) | 203, 181 | No fewer writes, as two nodes seldom have two calls that close. The panels' median was over 100 ms, against 16 and 37. Another run lost its CPU figure, and failed a dashboard |
| Groups of under 24,000 points are fetched whole, beside sketches (`fetch-short.patch` there) | 150 and 165, 144 and 161 | 13% fewer calls. That may pay where a call costs more than on loopback |
| No scrub at all, as a bound on any gentler one | 134, 138 | 12% fewer wake-ups |
| All periodic loops on beats of 750 ms or more, not 250 and 500 | 146, 138 | No fewer wake-ups under load |
| A collection every 4 s, not every second | 153, 145 | |
| Spare threads only from nine tenths of a core | 149, 145 | |

## What is left

`ac4bb32` took 144 and 161 ms on the 200 nodes, between which `fe3264d` took 258. It has not run on 1,000. A profile of `7f5d394` on the 200 has no large part left.

| | Share of the CPU |
|---|---|
| Sampling at the holders | 19% |
| The rest of their handlers | 10% |
| The gateways' handlers, with JSON | 16% |
| Sending and receiving calls | 15% |
| Go's scheduler and monitor thread | 21% |
| Consensus | 8% |
| The collector | 4% |
| Handshakes | 0.4% |

A quiet node wakes 27 times a second, and half of those are Go's monitor thread, which follows each timer.

200 unrelated series of 90 days need at least 375 calls: 125 plans, and two holders for each group. They take 574. About 110 of the rest count the points of each series' first piece, since `lttb`'s buckets depend on that.
`lttb-time` has no such round, and made 116 calls a dashboard where `lttb` made 137. The holder of the first piece could count it and sketch its other pieces in one call. That needs tasks which depend on each other, and is not built.
By the profile it would save about a tenth of the CPU, which alone does not reach the target.
