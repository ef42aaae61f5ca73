# Runs beside the first fixes of release 0.8.0

All testers were models that had not written the code. The host had 32 cores, which up to eight builders and testers shared. These are not the closing checks of a release.

## The scripts of known bugs

Of the 63 scripts on statistics, wrong answers, held values, the node that keeps crashing and the revoked cursor, 54 failed at `1d63bcd8`. At `26cd08f1` all passed but [the post in doubt](../bugs/post_in_doubt_undoes_delete.md).

Of 219 scripts from earlier releases, 209 passed at `5cb1e125`. Seven failed that [had failed before](release-0.7.0.md). Two need over the 300 s that each was given, and one needs more than its six cores.

## The independent history check

The tester gave its copy the new rules of formulas, TLS, wrong clocks, full indexes, twins and going back a release. Each run had three cores, and no backups. **None lost an acknowledged point or gave a wrong chart, but six of the seven that started failed.**

| Commit | What | Changes | Result |
|---|---|---|---|
| `1d63bcd8` | Kills, pauses, twins, old and empty disks | 60,171 | Passed |
| `1d63bcd8` | TLS and full indexes | 58,882 | **Failed.** Its model does not allow for `no_room`. Also `overloaded`, and the old rule of formulas |
| `1d63bcd8` | From 0.6.1, and back | 67,319 | **Failed.** A token's body changed with the upgrade, since fixed. A node of 0.6.1 failed a merged total |
| `fe822b08` | Changes of leader, with TLS | 67,278 | **Failed.** Statistics were 68 s late |
| `138e25f5` | Wrong clocks | 65,049 | **Failed.** Rules [stalled](../bugs/slow_node_clock_stops_rules.md) |
| `521a3a2f` | From 0.7.0, and back | 65,390 | **Failed.** The upgrade took a whole history for lost, since fixed |
| `ac004166` | Losses of power, and failing disks | 42,866 | **Failed.** The list of fields panicked, since fixed. One `import --replace` stopped in doubt, which is not traced |

## Suspicions

| Suspicion | Showed |
|---|---|
| SQL serves another database's rows; a bulk load adds points behind the purge time; a standby's query lacks points after an override; a lone node takes batches for torn | Yes, and fixed |
| Import's headings `time_non_utc` and `time (UTC-)`, three rows of headings, a token that only writes, settings with semicolons; a paged Arrow aggregate with text | Yes, and fixed |
| `restore --tokens` revives a token; an admin token differs by a space | Yes, and fixed |
| An override revives a token; a backup has a `notify` password | Yes, and open |
| Deleting raw series erases their statistics | Yes, for those that are not final, as the reference says. The manual's cure for a full disk now keeps them |
| Exports disagree | No, in about 12,000 under faults |
| A change of a hold that was given up undoes a later one | No, in 40 tries |
| The first report decides a merge | Not on real nodes, in two tries. It did with a faulty holder in a test, and is [fixed](../bugs/first_report_decides_a_merge.md) |
| "No sound copy of slice" with no fault | Yes, in the simulation. It loses nothing, and is [fixed](../bugs/move_reports_a_merged_slice_missing.md) |
| Moving a spared value marks no rule; episodes get a second 0 in moves; older clients' paged held answers | Not tried |

## Leads that are not traced

- A model of held values on real nodes still finds a few cases in which no value holds though a spared one should, after deletes, renames and restores of expired time. After a longer rule it finds up to two wrong values in 60 cases, which are [known](../bugs/rename_to_longer_retention_keeps_ended_value.md).
- Episodes sometimes had two starts in a row beside a lost span, before [a related fix](../bugs/changed_alert_leaves_episode_open.md).
- With one node crashing every 20 s on crowded cores, ten posts once got 503.
- A node that stays cut off goes on serving the open export of a revoked token. That was only read.
- `stddev` of subnormal values is 0.

## What the fixes cost the main job

`shardline bench --devices 8 --history 7d --duration 20s --burst 700`, on 32 cores that ran nothing else, three times each in turn. It has no rules and no retention. No request failed, and every checked answer was exact.

| | `357f716c` | `5cb1e125` |
|---|---|---|
| p99 of all dashboards, ms | 43.4, 38.2, 37.5 | 33.9, 35.2, 34.2 |
| p99 of 200 series over a week, ms | 64.6, 56.6, 55.4 | 53.7, 52.6, 54.5 |
| CPU for each dashboard, ms | 55, 54, 50 | 46, 52, 49 |
| p99 of writes, ms | 16.8, 16.9, 15.3 | 15.1, 18.5, 16.6 |
| Points loaded for each CPU-second, millions | 5.8, 7.6, 8.0 | 8.7, 7.8, 8.0 |

The costs of rules and retention are in [final results](../final-results.md) and [lost spans](../lost-spans.md).

## Full runs of CI

| Commit | Result |
|---|---|
| `572ccc1f` | **Failed,** beside eight builders and testers. Lint and five tests had faults, since fixed. A sign-in in the browser timed out, and three requests got 503 in the history check |
| `6f63dac0` | Passed |
| `4c0f113e`, with changes to docs | **Failed.** A node [was not ready in time](../bugs/repair_gives_way_while_unready.md) in the race check, which led to a fix |
| `d8d7be5b` | **Failed,** and was stopped. The hypervisor was taking 30% of the cores' time just afterwards. A sign-in in the browser timed out, and five writes got 503 in `TestPromisesHoldUnderFaults`, as the control group did not answer for 4 s. Neither is traced, and no test was changed for them |

Two more runs were stopped within minutes, with no failure so far, for a newer commit.

These ran beside the work on speed. The first three shared the cores with up to eight builders and testers, and the hypervisor was seen to take 34 to 54% of the time.

| Commit | Result |
|---|---|
| `9dde4713` | **Failed.** 23 requests failed in the history check with twins, and a node was not ready in the race check |
| `8916605f` | **Failed.** Formatting, two stale mutants, a [lasting verdict of sluggish](../short-tick-beside-queries.md#a-slow-machine) and [a test's own fault](../bugs/restore_order_test_counted_replaced_slices.md) were fixed. Requests failed in three history checks, and a chart in the browser timed out. Those were not traced |
| `fcb85e43` | **Failed.** A test of cells did not know stripes. A node was not ready in the race check, two tests of merges on real clocks failed, and two targets passed Go's default of ten minutes. The history checks passed |
| `c76768a6` | Passed, with the machine to itself |
