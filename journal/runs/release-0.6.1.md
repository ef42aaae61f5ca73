# The checks of release 0.6.1

The testers were models. These are early runs, and not the [closing checks](closing-checks-0.6.1.md).

## What the fixes cost

One host of 32 cores (AMD EPYC) ran 0.6.0 and 68d5648a in turn, three times each. No request failed, and all 369 checked series were exact.

```sh
shardline bench --devices 4 --history 7d --burst 700 --duration 15s --fault pause:busiest --fault-for 10s
shardline bench --fleet wide --devices 10000 --history 0 --rate 0 --traffic posts --duration 12s
```

| Figure | 0.6.0 | 68d5648a |
|---|---|---|
| CPU for a dashboard, ms | 44.1, 33.0, 36.7 | 41.0, 35.0, 34.2 |
| Dashboards at p99, ms | 76, 46, 55 | 55, 52, 49 |
| The same with a node paused | 62, 55, 55 | 60, 57, 52 |
| Slowest write with a node paused, ms | 115, 113, 114 | 113, 258, 236 |
| Posts, million points for a CPU-second | 0.89, 0.99, 0.89 | 0.91, 0.89, 0.93 |
| Posts at p99, ms | 146, 141, 139 | 142, 141, 144 |
| Bulk load, million points a second | 33, 70, 63 | 56, 58, 57 |

The host was crowded during the first run of 0.6.0. Without it, bulk loading was 8 to 21% slower, in runs of only 3 s.
An earlier set, with bdf0cb93, loaded at 65, 66 and 64 beside 36, 63 and 60. There the slowest paused write took 329, 242 and 98 ms beside 266, 267 and 289.
A later set had ca6270bb, in which all 363 checked series were exact.

| Figure | 0.6.0 | ca6270bb |
|---|---|---|
| CPU for a dashboard, ms | 40.9, 39.0, 36.5 | 36.1, 39.3, 35.0 |
| The same with a node paused | 29.8, 30.1, 29.0 | 30.2, 34.7, 30.7 |
| Slowest write with a node paused, ms | 246, 111, 263 | 108, 262, 99 |
| Posts, million points for a CPU-second | 0.89, 0.85, 0.95 | 0.90, 0.83, 0.91 |
| Bulk load, million points a second | 37, 68, 61 | 58, 57, 68 |

By a separate measurement, patterns and exports over many distinct strings take 40 to 80% more CPU.

## Checks

A rolling upgrade from 0.6.0 under the project's history check kept every promise, at 79fbda68.

The independent checker ran once in each of its three set-ups, with `-everyleft`, on the code of c68df59d. It found no loss and no wrong answer, but **all three runs failed**.

| Run | Refused totals | Other lines |
|---|---|---|
| Ten minutes of all faults | 143 | Three writes through healthy nodes got 503 while another was starved. Untraced |
| Changes of members, while groups split | 18 | |
| Cells, renames and offloading | 63 | |

The checker expects a merged `time_weighted_mean` of its devices, which is now [refused](../series-that-take-turns.md) unless they report side by side. Seven times it also took the word "differ", in a log line of that refusal, for replicas that had diverged.
[Longer ranges](../bugs/separate_devices_get_no_total.md) ended most of those. Two later runs, of other faults, still had two each. A run of the second set-up at b83ab555 had none, but one query got `overloaded`, with 13 nodes on three cores.

## Found, and not mended

- One counter whose tag changes back and forth gets a merged `increase` of 2,638 for 1,439, which 0.6.0 gave. That is the sum of each series' own rises, as now defined. Refusing such groups, as for `integral`, would be safer.

## Tests that failed now and then

Both failed once in CI. A model that wrote neither fix then forced each failure.

| Test | Cause | How it was forced | Before the fix | After |
|---|---|---|---|---|
| `TestClientsFindWarmGateways…` | It took node 0 for a control voter, and so could pause the clients' only given node. Node 0 is among the first gateways for 372 of 3,000 cluster IDs | Node 0 was put first | Its one run failed | Both runs passed |
| `TestAnUnfinishedHeaderGivesWay…` | A connection gave its header's bytes back only after its close | A pause of 20 ms after the close | 100 of 100 had CI's reset | None of 100 |

## Changed tests

Two models that wrote none of them found these fault tests weaker. A third made the changes in the last column.

| Test | What they found | Now |
|---|---|---|
| `AChartWithoutTheStore…` | M4 could succeed | Every seed has an M4 chart that must fail. The former one may succeed only if no column cuts a window. The store now fails before the restart, as caches could fill in between |
| `ARepairGoesRoundAShortHolder` | It had eight nodes for six | Six are back, as an [expected failure](../bugs/short_holder_leaves_two_copies.md) |
| `LongRunsThatShareNoHolder…` | It joins the holders itself after 2 s | Its old assertion, and a chart of runs that stay apart, are [expected failures](../bugs/runs_apart_get_chart_refused.md) |
| `AFleetCatchesUp…` | It had three seeds for 98 | Seeds 1 to 100 must pass |
| `fold`, `checkFold` | They accepted refusals by the product's `Doubt.Settle` | The reference widens ranges by its own code. Whether one range is in doubt is still the product's word, within the independent bounds of `MayRefuse` |
| `AnErrorNamesWhatNothingHasRead` | It accepts `unchecked` | Its old assertion is an [expected failure](../bugs/k38_unread_damage_not_named.md) |
| `AFloodOnSlowSyncsIsStillRefused` | Its load was changed | The old load, in another test, is now stored whole. `TwiceThatFloodOfSmallWritesIsRefused` has both old assertions at twice the rate |
| `…SkipsEveryOtherWindow` | It waited 6 s more | It does so only for the series whose files move, and checks the spread before and after |
| `…ReceiptAfterATransfer` | Receipts lasted longer | It also runs with the former life, and excuses only a receipt that is older than that |
| `LargeOverloads…` | `breaches` read only the first case | It reads all, and each must be the known one. This was compiled, but not run |
| `ABackfillSharesSyncs` | It lost its replays, and its expected failure accepted too much | The [bug is fixed](../bugs/backfill_shares_too_few_syncs.md), and ten seeds are replayed |

The third also read these changes, of which it had written none.

| Test | Verdict |
|---|---|
| `AScanStopsAtItsBudget` (e5c364c1, 23e68a3c) | Rightly an expected failure, but it accepted 100 MB, and a refusal after the budget was passed. It now takes only an answer that moved 80 to 82 MiB |
| Import's blanks (c6a79df9) | As strict within one file, where a refusal that stores nothing takes the place of the answer. Weaker across files, whose devices [merge with no error](../bugs/flux_tags_with_blanks_merge_devices.md). That is now an expected failure |
| `ClientsFindWarmGateways…`, `AnUnfinishedHeaderGivesWay…` (99d2d296) | As strict. No assertion changed |

A fourth read those changes, and all others from 99d2d296 to 481cf3b8. It passed the table's last column, and found these weaker. All but the last have since been mended, as the [closing checks](closing-checks-0.6.1.md#changed-tests) say.

| Test | What it found |
|---|---|
| `RulesAgreeWithAPlainModel` | It no longer has suspended rules beside those in force, as 0.6.0 can leave them, and it trusts the product's `Resumed` |
| `AReplaceBarsWrites…` | No test has a post that comes during a replacement judged again |
| `DiskFromWhenTheNodeWasAloneFailsNoFirstRequest` | After a slow start it excuses any error, and not just 503 |
| `AnOffsetThatALayoutSpellsOut…` | Its sweep accepts any error, and the mapping's round trip is gone |
| The two standby tests at cluster version 5 | No member runs 0.6.0 any more. They should roll back after following |
| `tokenAcrossASeal` | A random draw was dropped, which shifts its seeds |
| `…StaysRefusedWhateverTheSeed` | Its expected failure accepts 2,999 failures, and checks the cause of only the first |
| The two ported scripts of overrides | Both pass with their fix taken out, so their passes in the closing checks show nothing |

## Leads

[suspicions-0.6.1](suspicions-0.6.1.md) says what became of those that have no outcome here.

- Five leads on moves, overrides and offloading were tried, and all showed: [fast clocks](../bugs/move_drops_points_for_fast_clocks.md), [old rules](../bugs/override_revives_deleted_rule.md), [a silent copy](../bugs/copy_inherits_yielded.md), [an evicted token](../bugs/offload_token_is_evicted.md) and [a hung recall](../bugs/hung_recall_holds_up_removal.md).
