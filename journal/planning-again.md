# Plan again only what was overtaken

**Stands.** It replaces the restarts of a whole chart, and the seals that a chart asked for beforehand.

## The problem

Beside a backfill, 3 to 6% of dashboards of five years got 503 with no node down. A seal took late points from a head after the plan was made. The query then dropped all its series and finished waves, and what it had moved stayed charged.

Two sums made that happen just where it could not fit:

- A call's allowance for fetching the sealed points back first set a whole new bill aside. These bills were 61 to 64 MiB, so it fell to 4,096 points.
- Copies had to leave up to 48 MiB for new starts, on top of what was spent. So copies of 240 KiB were denied with half the budget free.

## Options

| Option | Dashboards that failed | |
|---|---|---|
| 0.6.1 | 13 of 207 | From the trial that found the causes, as are the next three |
| Always fetch | 5 of 46 | A live head of an hour is 13 MB for 200 series, in each round |
| Copies leave at most 4 MiB | 6 of 46 | |
| Both | 0 of 388 | Copies can then take what the chart's own messages need |
| Plan the series again, and copies leave what is owed | 1 of 42 | The chart ran out of bytes after a new plan. Its guesses took no notice of what was left |
| The same, with the bills and guesses of [long-plans](long-plans.md) | 0 of 3,449. Six more were refused as `overloaded`, on four crowded cores | Chosen. Four weeks shared their holders by then too, so the last gain is not this change's alone |

## The rule

A series whose plan is overtaken, whose replicas have moved or whose copies are denied gets a new plan at the same cut, and starts afresh. The others go on.

With one of 100 series overtaken, a chart moved 32 to 92% more than without the seal. It now moves under 10% more.

- **The unit is the series, and not the group.** A group's other series may lie in one run each, and be finished.
- **The cut stays,** for folds too. A restart used to take a fresh one, so each new seal could overtake it again, and a counter had to end that. At one cut a point can be sealed only once, so the counter is gone.
- **A call fetches** if that costs less than its share of the unfinished work, in bytes and cores, or if that work would not fit again.
- **A seal is asked for only after two denials.** Before, a chart reckoned 10 bytes for each point of the runs to be copied, and waited if its bill left less. One whose copy fitted waited 1.7 s for a seal that hung.

`TestChartsThatPlanAgainBesideOtherChangesEqualReference` has deletes, splits and offloading happen between a chart's two plans. On 30 seeds of each, 874 new plans gave no wrong answer and no failure.

## What it costs

A chart with late points in more runs than it can copy now spends its budget on copies before it asks for the seal. The replica keeps those copies for the next chart.

Folds, scans and listings still start again as a whole. A fold's sheets are merged as they arrive, so one group's cannot be taken back.

## How it works in 0.7.0

### Slices that are newer than the snapshot

The holder reads such a slice, with holes over the points that came after the snapshot. Where the two kinds are finely mixed, with over 32 changes in a series' run or under 64 points for each, it gets a **mask** of one bit a point instead. Only a run of up to 16 points is fetched by the replica.

If that work would not fit again, or the plan has no memory left for the seal's runs, the points are fetched as long as the whole [budget](../docs/internals/queries.md#what-really-moves) has room for them.

### How the bytes are counted

The runs that a scan copies are left out, as they depend on which nodes are up or idle. Its plan pays 2 bytes for each of their points, so [it can move more](bugs/formula_copies_pass_budget.md).

The gateway counts a request before it is sent, and a reply as it arrives. For what a worker fetches, each call has a **tab**, whose first credit is the call's share of a sixteenth of what is left. A worker that needs more asks the gateway before it copies a run, a file or a seal's points.

Copies leave what the query's own messages still need.

| If there is no room for | The query |
|---|---|
| The copies of a chart or a fold, or a seal's points | [Plans again](../docs/internals/queries.md#planning-again). If that does not help, it has any late points among them sealed, or waits for their move. After half its timeout the copies may take all that is left, and if that is too little it gets `unavailable` |
| A seal's points that no plan has memory to leave in place | Gets `over_budget` |
| Its own requests and replies | Gets `over_budget`, or `unavailable` if it had to plan again |

While calls have drawn over 2 MiB, one is repeated only if its node is down, or after a fifth of the time that the query had left.
