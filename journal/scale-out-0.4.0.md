# Scale-out on data that gateways cannot keep
Status: current.

## The problem

From 6 to 48 machines we had reached 70% of linear, and half of the loss was put down to the network without being measured. The aims were 85% at 48 machines, and 75% at 200 of one core. **We are far from both.**

## The runs

Commit `8a3796e`, one node on each virtual machine with `--memory 2GiB`, mutual TLS, and every node a gateway. There was one `scada` turbine for each machine, with 14 days of history that fitted in memory, and no live writes.

```sh
bench --fleet scada --devices MACHINES --history 14d --no-load --end END --uniform --class 1d:4,7d:3,14d:3 --no-retry --clients 20 --step RATE:6s,... [--grid]
```

A cluster's rate is its last step with no failure and a p99 under 1 s. Each ran once, with the other clusters busy beside it. Answers were not checked.

| Machines | Method | Dashboards/s | Of linear | Requests each | CPU ms each: in the nodes, and outside them |
|---|---|---|---|---|---|
| 6 of 2 cores | `lttb` | 112 | | 16 | 45, 16 |
| 48 | | Under 505, where 0.8% were refused | Under 56% | 53 | 66, 44 |
| 6 | Grid | 621 or more | | 5 | 8, 5 |
| 48 | | 1,200 | 24% at most | 16 | 20, 23 |
| 6 of 1 core | `lttb` | 63 | | 17 | 47, 21 |
| 174 | | About 308, where one failed | 17% | 74 | 97, 107 |
| 6 | Grid | 147 | | 5 | 12, 12 |
| 174 | | 1,087 | 26% | 24 | 24, 37 |

A first try on 174 machines began at 1,200 a second, by `lttb`, and 46% failed at once, many by timing out. The grid, begun at 3,100, lost 73%.

## The network's share

We ran no separate control. Instead each machine counted its busy time, and that of its node. The rest is nearly all the tunnel that carries its traffic.

- **The network is over half of the loss.** From 6 to 48 machines a classic dashboard costs 49 ms more, of which 28 are outside the nodes. For the grid it is 30 and 18. On 174 machines it is 136 and 86, and for the grid 37 and 25.
- **With a free network we would still miss.** By the nodes' own CPU, 48 machines would reach 68% for `lttb` and 40% for the grid, and 174 would reach about half for both.
- **Each further call costs 0.6 to 1 ms in the nodes**, if all of the growth is put down to calls. That is several times what we had assumed, and why `CallCost` of 0.5 ms may be too low here. On one machine, 2 ms saved only 8% of the calls.
- **The slowest machines set the rate.** At the first step on 174, the median machine was 38% busy, and five were over 60%, with up to 19% more taken by their hosts. None ever passed 80%.

## What makes it look worse than it is

- The job is not the same. A board of 200 series of one field lies on 200 turbines if there are that many, and on 6 turbines it becomes 4 to 6 turbines of many fields. So the larger fleets' boards touch more groups.
- The first steps are the dearest. The grid on 6 machines cost 13.6 ms at first and 8 ms a minute later, as memory was touched for the first time. The larger clusters were full while still in those steps.

## What to try next

A grid chart asks each group twice, for the plan and then for levels that the same replica has. One call would do. A group for each turbine also gives no call more than one turbine's series, so fewer groups would help
wide boards. A repeat should use one fleet for all sizes, and warm up for a minute.

## Later, on one host

This shows only how a dashboard's cost grows with the nodes. It is no measure of throughput, and has no network. `experiments/scale/network` is a control for that share, and has no recorded run.

`experiments/scale/many-nodes.sh` ran with every node a gateway of `--cores 1 --memory 512MiB`. All sizes had the same 32 turbines with 4 days of history, about 830 million points, and `--class 1d:4,4d:6`.
Each figure is one run of under 30 s, on a host that other work overloaded. CPU includes the idle nodes.

| `fe3264d`, then `7f5d394` | 6 nodes | 48 | 200, at half the rate |
|---|---|---|---|
| `lttb` at 30 a second: calls | 5.7, 5.8 | 17, 16 | 16, 18 |
| CPU, ms | 36, 29 | 67, 55 | 118, 89 |
| Grid at 60 a second: calls | 3.9, 3.4 | 14, 9 | 19, 13 |
| CPU, ms | 15, 9 | 30, 22 | 66, 54 |

- **The newer build is a fifth to a third cheaper at each size, and grows no less.** From 6 to 48 nodes its cost rises 1.9 times for `lttb`, and 2.4 times on the grid.
- **At 200 nodes much of the cost is idleness.** At one dashboard a second they took 1.3 and 0.8 cores. With only 32 turbines, the calls also stop growing. The side files of that cluster were not all built.
- **A first try at 200 nodes failed.** It ran both builds at once at the full rates, when the host had no cores to give. By `lttb` 553 of 796 and 821 of 836 dashboards failed, and on the grid 0 of 1,235 and 666 of 1,302. We did not find why the newer build fared worse.
