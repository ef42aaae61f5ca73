# Ten million series on eighteen machines

**The question.** `wholejob --size next` needs 144 cores for its nodes, so one host can run only a sixth of it. At 3% of its load, on six nodes of one core, every class had a p99 of at most 210 ms, also with a zone lost, and nothing failed.
That run has no cells, which need twelve nodes. Do cells, the control group and the tick hold with 10 million series and a burst on one farm, and with six nodes lost at once?

## The first run, at `0b83b198`

Eighteen virtual machines of 8 cores, and twelve of 4 for the generators, which were at most 23% busy. A round trip took 2 ms. The hosts withheld 1 to 24% of a node's time over the run, and up to 43% for seconds.

The backfill of 23 billion points took about 90 s, and left the three cells with 11.3, 10.5 and 8.3 GiB a node. The balancer then moved 40% of all series, and began on more. It had not come to rest after 11 minutes, so the run began with a transfer under way and 7,000 files that lacked levels.

| p50/p99, ms | 1 h | 1 day | 30 days by 200 | Posts | Failed dashboards | Cores, of 144 |
|---|---|---|---|---|---|---|
| Healthy | 33/240 | 39/280 | 160/**1,800** | 130/420 | 1 | 38 |
| On the grid | 24/140 | 24/150 | 39/220 | 120/360 | 0 | 26 |
| A zone is lost | 38/650 | 45/780 | 280/**2,300** | 150/1,600 | 19 | 32 |
| On the grid, 30 s later | 48/**1,900** | 50/**1,400** | 150/**1,800** | 150/990 | 4 | 28 |

All 1,057 checked series were exact.

- Every failed dashboard was refused at admission, with three quarters of the cores idle.
- The last row's burst fell on the moment when the zone counts as dead, and all 36 groups copy their states to new replicas.
- The generator's turbines try a random node every 5 s. A third of the nodes were silent, so 35 posts had found no live one after 30 s, and were reported as failed.

## After the balancer and admission were changed

Does the balancer come to rest, and do the widest charts get the idle cores?

Two runs at `e19392ff` are in [the published figures](figures-0.6.0.md#the-peak-as-published). No dashboard is refused any more, and the slow ones that we looked at were admitted within 0.1 ms. What is left:

- **The popular farm's cell.** In a burst its busiest nodes were 11 to 17% idle, and most other nodes over 50%. The longest calls of eight slow charts, drawn at random, all went to two of its nodes. One of those also lost a third of its time to its host. With a zone gone, four nodes serve that farm. A burst of 5 s is too short for the balancer, so other cells could help only by reading from this one.
- **Rebuilding replicas.** From 28 s after the loss, all 36 groups copy their states at once, and even an hour's chart waits 2 s. We did not try pacing that.
- **The balancer.** It was at rest 6 minutes after the backfill began, with 6.1 to 7.3 GiB a node. Four minutes later it was moving devices again, so these runs too began with a transfer under way. Twelve farms may be too coarse for its limit of 1.08 times the mean.

As before, 55 and 47 posts tried only silent nodes for 30 s.
