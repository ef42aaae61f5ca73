# Results are final by a stored record, and otherwise follow their points

**Stands.** [docs/internals/rules.md](../docs/internals/rules.md#final-results) has the design. This is why.

## The problem

Once points have expired, their statistics are the only record. In release 0.7.0, testers showed 18 ways in which rules lost or spoiled them while they said `ok`. All but one had three causes:

1. Finality was guessed from what was left: the cut-off, the spared value, and open renames.
2. Only marks told of a delete, and backups, standbys and deleted rules have none.
3. Only a group's own marks held expiry back.

A first repair added a trace for each series, erasures in backups, and a pass at the end of a restore. It mended some of them, but changed what a logged entry marks, so replicas of two releases would have expired different points. It is deleted.

## The choices

The losing options were reasoned about, and not built, unless a number is given.

| Question | Choice | What lost |
|---|---|---|
| What is final | The windows that meet a lost span | One time for each series: an archive that is loaded later gets no statistics |
| A final window with no statistic | It is left out, and lost in turn | Filling it from what is left: nobody can tell it from a whole one |
| How a rule finds results whose points are gone | Their own group hands over their span, as a giver does its marks | Each group lists `into`: every group reads every name. Carrying marks along: a deleted rule has none. `experiments/lost/recheck-sources-of-restored-results.patch` looked only from the first point on |
| A chain's intermediate series | The leader asks the feeding rule before each expiry, and a new series has no cut-off | Waits that the feeding rule sends: one that is never released fills the disks, and one that lapses loses points. Moving a cut-off back: that needs a tombstone and the spared value first |
| An episode that began in lost time | The stored start | Keeping points until episodes are stored: any reader's alert could then stop expiry |
| Statistics of 0.7.0 that have no points | Recorded as lost, once | Erasing them: a cluster that 0.7.0 restored has no sign of a dead device's losses. Taking all earlier time as lost: no upgraded cluster could load an archive |

## What we got wrong

- **Comparing results after each move.** It looked like the safe thing. But under moves that never end, points failed to expire within two minutes in 7 of 10 seeds. Now a giver does so only if it had yet to.
- **Sharing a survey for 2 s.** In 3 of 76 seeds of the model, a late point came just before retention was shortened, and the second rule of a chain missed it. A survey is now shared only within one version of the topology.
- **Recording a whole stretch as left out.** A rename brings the raw points before the statistics, so all their history counted as lost, and no later rule could read it. The two ends are enough.
- **Keeping only the results of 0.7.0 beyond their device's points.** A tester [lost 200 means](bugs/upgrade_erases_imported_history.md) beside an older field. It now goes window by window.
- The model also found that [a lone standby stopped expiring](bugs/promoted_lone_standby_expires_nothing.md), and that a group could record losses of a device that it had given away, which failed backups.

## The cost

Three nodes shared four busy cores. 500 devices had 20 fields and 720,000 points, under two functions of 10 s. Half of the points expired. The releases took turns, three times each.

| | 0.7.0 | Now |
|---|---|---|
| Cores, with a point a second in each series | 0.12, 0.10, 0.15 | 0.15, 0.12, 0.12 |
| The first pass, s, of which 3 are a fixed wait | 3.0, 3.0, 3.0 | 4.8, 4.8, 4.8 |
| Adding a function: s until `ok` | 3.9, 3.2, 3.2 | 14.6, 14.9, 12.3 |
| The same, in seconds of a core | 3.0, 2.2, 2.4 | 11.3, 11.1, 11.2 |
| Memory of all nodes after that, MiB | 430, 431, 425 | 573, 648, 578 |

With no expiry, adding the function took 2.3 and 6.0 s of a core, in one run each. A history this short is done before the other groups' spans arrive, and is then done again. A long one should still be in the backlog by then, but that is not measured. The rest is for the windows that the new function leaves out.

While a rule begins, a group's state has a span and the source's names for each device with results. After that it has only up to 16 spans of left-out windows for a device, and a wait of up to 256 devices for each rule that another feeds.
With a chain and retention, each node asks every group once before an expiry.

## Left

- A [late point](bugs/late_point_misses_end_of_chain.md) whose intermediate statistic is older than that series' cut-off does not reach the next rule. Its window there is final.
- The count of left-out windows begins again when a device moves or the cluster is restored.
