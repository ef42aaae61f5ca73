# A flood can hold up a bystander, above all as it begins

State: partly fixed
Covers: K24, K26

**Found by** the history check's overloads, and the project's records.

**How it showed.** With five nodes on two cores, 3 seeds of 10 failed: another client's request took up to 1.43 s in `write-flood`, and a dashboard was refused in `slow-readers` (K24). A flood's first refusals took as long (K26).

**Cause.** A write is priced by its points alone, and the door learns of a queue only from writes that are late. So a calm door lets in hundreds of small writes that each go to every group. Leaders take no turns over writes, and messages none at all, so a bystander waits behind them.

A build that logged each write of `write-flood` showed two more causes. As the flood began, each gateway had 8 to 11 writes in flight under a limit of 3, which the usual rate allows until the first refusal. Then a seal cut the rate of stored writes to a fifth, and even the least limit, three at each of five gateways, was a queue of 0.6 s.

The refusal in `slow-readers` showed again, 0.5 s into the flood and after 41 ms. Only a client that is not modest is refused so soon. The likely cause is that modesty counts the last 2 to 4 s, in which the bystander had sent its full load and the flood almost nothing.

**Fix.** A trip with few points for each of many groups is mostly messages, and costs the same however many posts it has. While one is overdue, later posts wait for it and go as one (`write/pilot.go`). A post whose client sends far less than the others goes apart.

| Rule, in the simulation | The bystander's slowest write, 6 seeds |
|---|---|
| Hold trips once they take over 75 or 250 ms | 1.0 to 1.7 s. Each gateway had sent three to seven by then |
| That, and slight posts go apart | 0.7 to 1.7 s |
| One thin trip at a time | 0.4 to 1.4 s. The bystander waited for one trip and then took another |
| That, and slight posts go apart | 0.2 to 0.6 s |
| **The same, but only once the trip is 25 ms old**, so that a quick cluster holds nothing | 0.4 to 0.8 s, on 18 seeds |

A modest client's queries now also [go first on the nodes](../deadlines.md#one-line-for-long-charts). In the simulation, its slowest long chart beside a flood of the same size fell from 943 ms to 296.

**Still open.** With the check itself on the nodes' three cores of a busy host, `slow-readers` held a bystander's dashboard for up to 1.2 and 2.05 s in two runs before that change, and 1.5 s in one after it. The host's load decided more than the build did.

Three earlier rounds held up nobody. In one of those, 7 of the flood's own requests got `unavailable` and no early refusal. That was not traced.

**What failed earlier.** With the [line](../line.md) in place of that door, the simulated bystander still waited up to 1.8 s, on 4 seeds of 4. With two trips under way at a gateway in place of three, it did on 2 of 4. A least limit of one large write for an overloaded door shortened a modelled queue from 1.03 s to under 0.8 s. The real test still failed with it, so it was left out. A price for each group would narrow the first wave, but bundles make a group cheap where writes are many, so it needs measuring.

**Tests.** `TestAFloodsFirstWaveHoldsUpNoBystander`. Two other simulated floods held up no bystander: writes whose points were 400 times as costly as they seemed, and a load that crept past the capacity. That points at messages, and not at points.
`TestLargeOverloadsHoldUpNoBystander`, behind the tag `large` (docs/internals/history-check.md), repeats the real overloads. All its runs were on a busy host, the last two on four cores.

| Build | First seed to fail | In `write-flood` |
|---|---|---|
| Before `33e73bc` | 1 | A dashboard took 1.3 s |
| `33e73bc` | 1 | A write took 1.06 s |
| With the lower least limit | 4 | A write took 1.05 s as the flood began, and one 1.27 s later on |

In 20 runs of `slow-readers`, three held a chart or a write for 1.03 to 1.11 s, and one of those had the refusal. All were within 5 s of the start.

**With the line.** Four runs of `d33b5771` had the five nodes on two cores of a busy host. `slow-readers` held up nobody. In `write-flood`, three held a few of another client's writes for up to 1.36 s.
In all four, the p99 of the flood's own stored writes was 3.1 to 3.9 s, where the check allows 2. **That is worse than 0.5.0**, which had 1.2 and 1.3 s, and held up a chart for 1.05 s in one of those two runs.
The line lets 1.5 s of work wait, and all that comes before it stands. We did not trace the rest. One run also held up dashboards in `crowd` and `flood-and-kill`, and refused one.

**`write-flood` passes again.** A trace of each lane and a profile showed three causes. Each row adds to those above it. The five nodes had two cores of a busy host, and the check four more.

| Change | Runs that passed | p99 of stored writes | Stored, where the capacity was over 130 a second |
|---|---|---|---|
| None | 0 of 3 | 3.3 and 3.6 s | |
| A seal cuts the rate to a fifth, so a line of 1.5 s took 3. A flooded lane now refuses the flood's posts after 0.1 s | 1 of 3 | 1.4 to 1.7 s | 790 to 820 |
| Joined posts of one device made rows that spanned those of other gateways. Checking and sealing those took over a third of the cores. Large posts of one device now go apart | 7 of 11 | 0.9 to 1.2 s | 1,070 to 1,760 |
| Bystanders still waited up to 1.1 s behind what the flood had in the cluster. A flood of three times the usual rate now has half as much there | **9 of 9** | 0.8 to 1.1 s | 1,180 to 1,690 |

Three of those nine were rounds of the run in which `slow-readers` failed. In four we also listed the bystander's writes, of which the slowest took 0.46 to 0.73 s.
Refusing posts after 0.4 s broke the promise that most refusals come at once. A first test of whose posts are the flood's looked only at what still waited, and refused a bystander once.
The tests are in `internal/gateway/write/flood_test.go`, and `TestLargePostsOfTheSameDevicesAreNotJoinedInASlowCluster`.

**Cost.** Once a line has refused a write, senders that go on offering too much are refused where they would have waited. Where writes take over 25 ms, a small write to many groups can take up to twice as long beside others like it.

In the simulation, `TestLateMessagesAreNoOutage` passed 47 of its seeds 1 to 48 at `4e03bb7`. At seed 28 nothing was refused, but the slowest write after the outage took 1.05 s of the 1 s that is allowed. One gateway had 12 writes in flight, and the cause is not proved.
The host cannot change such a verdict. That test and the six of `TestFloods` gave the same traces with 1, 4 and 32 threads, and `TestFloodSeedsRepeat` checks that a flood repeats.
