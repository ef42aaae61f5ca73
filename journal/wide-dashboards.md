# Seventy of the widest dashboards a second
Status: current as a diagnosis. The limits that it tuned are replaced by [one-rule](one-rule.md).

## The problem

The worst case is 70 dashboards a second, each 200 series of 90 days. On 48 virtual machines of 2 cores with all 23 billion points, the first run had a
median of 2.9 s and a p99 of 17 s, with 6,237 refusals in 20 s. Yet the nodes were using 41 of their 96 cores.

## What it was

A profile showed nothing to remove: 77% of a node's time was sampling, and the rest was spread thin. There were two other causes.

**The files were not all in memory.** Loading had pushed a part of them out of the page cache, and most nodes took 100 to 700 major faults a second, each while holding a core's place.
Reading the files once gave the first row below. A long run at this rate would warm them too, but it begins overloaded.

**Admission saw congestion that was not there.** A gateway's window shrinks when its queries queue, and a round's queueing was that of its slowest call. Such a
dashboard calls 45 nodes in each of five rounds. At 60% load some call in every round lands behind another dashboard's, so the sum always passed the target, and the windows stood at 1.2 on
average. A dashboard then waited at its gateway for the whole of the one before, though other gateways and most cores were free.

| 70/s, files in memory; three windows of 10 s | p50 ms | p99 ms | Requests | CPU ms |
|---|---|---|---|---|
| A round queues as long as its slowest call | 605, 411, 398 | 1,423, 1,183, 1,043 | 227 | 571 |
| **Pass over the worst third of the calls beyond seven** | 463, 484, 467 | 826, 871, 852 | 219 | 609 |
| That, and probe before guessing from 4 series a node on, not 10 | 613, 600, 523 | 1,191, 1,092, 986 | 321 | 592 |

The first row had 2 s of warm-up where the others had 6, which weighs on its first window. The final run, with live writes, had p99s of 1,018 and 991 ms.

Rounds of up to nine calls are judged as before, so small clusters, on which admission was tuned, do not change. A full cluster queues on most nodes, and
is still noticed: [the scale-out runs](popular-series.md) refused their excess and kept their CPU in use. What this rule can miss is a wide dashboard that
overloads only a few of its nodes. Steering by backlog has to deal with that.

## Wrong guesses

- **That guessing was the extra CPU.** A dashboard cost 330 ms on 17 machines, which probe, and 600 on 48, which guess. Probing on 48 saved 3% and added two rounds. The 17 had
  a tenth of the data, of which every dashboard read nearly all, and their hosts were less busy. We did not separate those two.
- **That hedges were the load.** They were 1.4% of the calls.
