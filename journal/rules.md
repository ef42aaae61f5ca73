# Rules mark what changes, and run in the home groups

**Stands.** [docs/internals/rules.md](../docs/internals/rules.md) has the design. This is why. What it says of finality, and of work outside the group, gave way to [final-results](final-results.md).

## The problem

Nothing ran by itself. Alerts must agree with `states`, and statistics with `aggregate`, also after a late point, a correction or a delete of any age. No failure may miss a window or an episode, and raw points must not expire before their statistics.

## Keeping statistics right

The figures are for one turbine's week of 60 series, 45 million points, on three nodes that share two cores. Queries were timed three times.

| Option | For | Against |
|---|---|---|
| A fixed look-back | No new state | A replay that is older stays wrong for good |
| Work them out at query time, until expiry stores them | Never stale. No new series while raw points last | A week of ten-minute mean and max took 104 to 175 ms, and 528 to 547 ms with `stddev`, which no summary has. All three, stored, took 64 to 82 ms. Charts, levels, exports, look-ups, SQL and backups would each need series that are half stored. Expiry would still need a writer |
| **Mark changed ranges in the log** | The results are ordinary series, and no reader changes | They lag. Each is a series in the index |

Only the last was built. The second was timed as the aggregate that it would have to run.
With marks, statistics were right 0.8 s after the end of that week's replay, 0.8 to 5.1 s after a point a month old, and 4.9 s after a delete of four days.

## Smaller choices

| Question | Choice | What lost |
|---|---|---|
| Who evaluates | Each group's leader | One node for each rule: its marks would lie in other groups' logs, and one gateway would plan millions of series |
| Where open alerts are | In the group's state | The last stored episode: retention or a delete would close an alert, and each round would look back over `for` |
| A half expired window | It is final | Rounding cut-offs to windows is simpler, but keeps points for longer than the operator said |
| How finality outlasts a restore | By the spared value, which backups and moves already carry | A history of retention rules, with a hook in each way that they change |
| A revoked owner | The rule stops and says so | Running on is what a revocation should end |
| What an outage is | Time in which the leader's own entry did not come through | Counting refused writes: one device with a wild clock would switch silence off for its group |

## Speed

`experiments/compare/rules` sends 2,500 devices of 60 fields at 1.25 Hz, a sixteenth of the target's fleet, to three nodes on two cores. Five alerts watch 62,500 series, about 3% of which are open. Three statistics are stored of all 150,000.

| Change, by itself | Before | After |
|---|---|---|
| Screen quiet devices in memory, and evaluate large groups every 4 s and not 2 | Alerts added 1.10 cores | 0.14, of which the interval is a factor of two |
| Steps of 512 series and not 4,096, spread over 30 s | The worst half minute's p99 of dashboards was 1,213 ms | 1,378 ms |

We had guessed that a `states` request for a few new points would be cheap. It took 35 µs for each input, mostly in plans and garbage.
We then guessed that the end of a window caused that p99, and spread the work. Timing each 15 s showed that the spike is a rule's first pass, which reads history and makes 450,000 series. The spreading stays, but what it gains by itself is not measured.

| Windows of 15 s, with ten dashboards a second | Cores | Their p99, ms |
|---|---|---|
| No rule | 0.42, 0.43 | 12, 14 |
| The alerts' first | 1.03 | 110 |
| Alerts | 0.53, 0.46 | 37, 9 |
| The first of statistics of a minute | 1.14 | 545 |
| Both, in the eight after that | 0.56 to 0.83 | 17 to 51 |

With ten-minute windows, before the spreading, rules took the nodes from 0.46 to 0.78 cores and from 1,060 to 2,340 MiB, first pass included. The slowest of 190 alerts reached Alertmanager 4.1 s late, and statistics lagged by at most 25 s.
With the spreading they lag by up to 45 s. Most of that memory should be the new series, in three replicas. The targets of a fifth more CPU and a tenth on the p99 are missed here, though these dashboards are far cheaper than the target's.

Beside VictoriaMetrics 1.79 and vmalert, which keep one copy, with windows of a minute and no dashboards. The runs took turns on a busy machine, and the first of each was before the spreading.

| | Cores that rules added | MiB that they added | The slowest alert, s |
|---|---|---|---|
| Shardline, three copies | 0.21, 0.21, 0.37 | 856, 854, 849 | 3.9, 3.8, 3.7 |
| VictoriaMetrics and vmalert | 0.69, 0.67, 0.64 | 827, 809, 776 | 12.3, 10.4, 13.9 |

## What the simulation found

- A late point could shorten a closed episode below `for`, and its stored start stayed.
- We had guessed that a taker which evaluates a device's whole history needs nothing from the giver. It cannot see what was deleted, nor that Alertmanager has an alert open. In 37 seeds of transfers, 17 failed. Hence the hand-over.
- Clocks that jumped ahead and came back left an episode's end in the future, and once sent Alertmanager an end seven years ahead.
- In one seed of splits an alert stayed open in Alertmanager. A deposed leader's resend would do that, so notices now have the writes' lease, and a new leader repeats each end for 15 s.

## Work and finality outside the group

The first build lost three things when points left their group, and listed them as limits. Each had a test that failed on every seed before its fix. The losing options were reasoned about, and not built.

| The rule | How | What lost |
|---|---|---|
| A copy expires only what its giver has | `Align` brings the giver's cut-off in each pass. It may go back only while the copy is empty | Waiting until the giver holds nothing back: never, if windows are longer than the retention |
| A standby expires no window that its backup has yet to store | One flag in the backup, and the standby's clock then stands at the earliest time | Always doing so with rules: a tombstone for each series in each round. Calling the retention suspended: it would stay so after a promotion |
| A backup has every erasure that rules had not followed at its snapshot | The group keeps them while that index is readable, and the restored group hands them over as after a transfer | All marks: with alerts, nearly every device has one in every round. Dropping each result that has no points: a final one has none either. Waiting for the rules: one may be stuck |
| A window that has lost points stays final while it has results | A trace for each series, which moves as spared values do | One time for the group: it would freeze series that have lost nothing. Keeping the spared value: a dead device's formulas would change with an unrelated rule |

Traces that stay for good would fill the index where devices come and go, and leave no way to load a device anew. So the leader drops one whose results are gone.

We had guessed that running the tests of faults with splits, and then with transfers, covered both. The first seeds with both at once found that [rules skipped half of a placed cluster's devices](bugs/rules_skip_placed_devices.md).
The mutant `rules-held-value` had timed out because the test of faults never noticed it, and so ran on for 5,000 seeds. It now has a test of its own.
Four of the new mutants survived at first. One test's proxy waited for the wrong path, and another gave its standby only the backup that a restore brings.

## Left

- While a backup holds expiry back, its standby erases by tombstones what the source has expired. That cost is not measured. Nor is that of traces, each of which keeps a dead series in the index.
- A device on which the condition holds is queried in every round, so a storm of alerts costs what all devices did before the screen.
- A first pass takes all of its turns, a quarter of a node's cores or at least one, and does not give way to charts.
- Marks, erasures and open alerts are not counted in a group's memory. A device has at most 48 marks for each rule.
- History gets no time while changed points fill every round.
