# Runs for release 0.5.0

## The main job against `aaeaffb`

Medians, 0.4.0 first. [performance.md](#the-published-comparison-with-040) has the commands and the two largest sets.

| Commit | Runs each | Dashboards p50, ms | CPU a dashboard, ms | Slowest write in a pause, ms | Thousand points a CPU second |
|---|---|---|---|---|---|
| Before `c0cf746` | | | | 143 / 232 | |
| `c0cf746` | 3 | 11.4 / 11.4 | 40 / 38 | 121 / 210 | 429 / 434 |
| `719401a` | 3 | 11.1 / 12.8 | 37 / 42 | 258 / 364 | 447 / 414 |
| `719401a` | 6 | | | | 440 / 435 |
| `623b349` | 8 | 11.7 / 11.3 | 37 / 37 | 266 / 240 | |
| `4c1e05b` | 3 | 12.0 / 11.2 | 55 / 43 | 121 / 170 | 396 / 340 |
| `4c1e05b`, on a crowded host | 3 | | | | 272 / 356 |
| `4c1e05b` | 3 | | | | 446 / 373 |

The third row's costs did not repeat in the larger sets. The slowest write is of only 41, and its ranges overlap in the sets whose ranges were kept.
At `4c1e05b` the CPU of a dashboard fell from run to run for both, so that is no gain. The crowded set's runs waited up to 255 s for their cores, and tell nothing.

## Checks of the second session

| Check | Commit | Result |
|---|---|---|
| `go test ./...` on two cores | `a2b1e7b` | Passed |
| Full CI on 8 cores | `c551c0b` | Failed: [deadlock_check_misses_readers](../bugs/deadlock_check_misses_readers.md) |
| Full CI on 17 cores | `623b349` | Failed: [stuck_leader_picks_removed_heir](../bugs/stuck_leader_picks_removed_heir.md) |
| `TestPromisesHoldUnderFaults`, six times on 7 or 8 cores | `42f9f00` | Passed |
| Rolling upgrades from both releases | `6a0cc01`, `d610fb8` | Every promise was kept, in all four |
| Seeds 1 to 7,500 of the simulation | Three commits, up to `d610fb8` | 4814, 5087 and 7470 failed, each by [lone_expiry_late_after_outage](../bugs/lone_expiry_late_after_outage.md) |
| The testers' 90 scripts of import, answers, deletes and loss | `7e574ea` | 89 passed, one of them when rerun with the right old program. `short_windows_at_clock_change` exits with 1, as it holds the manual's former mistake |

## Checks of the third session

| Check | Commit | Result |
|---|---|---|
| The soak, two hours on 8 cores, with its files in memory | `33e73bc` | No failed request or wrong answer in 24 rounds. Failed by [the rule for leaks](../bugs/k20_k23_k27_shared_cores.md) |
| Full CI on 9 cores | `b1e7978` | Failed four tests. Three were regressions of that session, and one was [marginal](../bugs/known_k25_slow_links_get_overloaded.md). The system was fixed for each |
| Seeds 1 to 10,000 of the simulation | `4e03bb7` | Passed, with [a lone node's slow clock](../bugs/lone_expiry_late_after_outage.md) excused |
| Rolling upgrades from both releases | `94baf91` | Every promise was kept |
| Full CI on 29 cores | `18f2f00` | Passed |
| The testers' 22 scripts of answers | `aebfd3b` | 21 passed, all but `short_windows_at_clock_change`, as before |
| The 24 scripts of faults of 0.3.0 | `4c1e05b` | All passed. `lock_reentry` first ran outside a checkout, and passed on `b36eb19` |

The testers' 40 scripts of limits and recovery, on `390821e`, with three cores each. 1 is the fault, and 2 says that it was not set up.

| Script | Exit |
|---|---|
| `limits/aggregate_at_sensor_rate_times_out` | 0 |
| `limits/begun_bulk_evicted` | 0 |
| `limits/bulk_spins` | 0 |
| `limits/bulk_wait_each_other` | 0 |
| `limits/calendar_flood` | 0 |
| `limits/dashboard_of_400_slices_refused` | 0 |
| `limits/descriptors` | 0 |
| `limits/false_deadlock` | 0 |
| `limits/headers_memory` | 0 |
| `limits/idle_connections` | 0 |
| `limits/influxql_parse` | 0 |
| `limits/known_k13_flood_under_many_names` | 1 |
| `limits/known_k25_slow_links_get_overloaded` | 0 |
| `limits/known_k29_budget_not_kept` | 1 |
| `limits/known_k34_write_token_signs_for_any_endpoint` | 0 |
| `limits/late_points_pull_whole_slices` | 0 |
| `limits/lookup_overlap` | 0 |
| `limits/many_patterns_get_unavailable` | 0 |
| `limits/over_budget_advice_does_not_fit` | 0 |
| `limits/pattern_stops_writes` | 0 |
| `limits/slow_readers_memory` | 0 |
| `limits/slow_rule_stops_writes` | 0 |
| `limits/spool_fills_disk` | 0 |
| `limits/steady_reader_cut_off` | 0 |
| `limits/token_after_seal_moves_raw_points` | 0 |
| `recovery/bad_sector_in_log` | 0 |
| `recovery/dead_joiner_cannot_be_removed` | 0 |
| `recovery/export_restarts_from_zero` | 0 |
| `recovery/export_slow_consumer` | 0 |
| `recovery/full_node_never_freed` | 0 |
| `recovery/known_k17_posts_never_catch_up` | 2, as it needs five cores |
| `recovery/known_k18_restart_beside_dead_node` | 1 |
| `recovery/large_packets_lost` | 0 |
| `recovery/recheck_after_overlap` | 0 |
| `recovery/remove_dead_node_hangs` | 0 |
| `recovery/remove_dead_node_never_ends` | 0 |
| `recovery/remove_dead_node_stops_splits` | 0 |
| `recovery/retention_preview_hangs` | 0 |
| `recovery/unreachable_joiner_blocks_repair` | 0 |
| `recovery/whole_series_uneven_domains` | 1 |

## The published comparison with 0.4.0

On one host, in alternating runs against `aaeaffb`: eight each of the first command with `623b349`, and three each of the second with `4c1e05b`.

```sh
shardline bench --dir s --devices 4 --history 90d --no-seal --burst 700 --fault pause:busiest --warm-up 15s --duration 10s --fault-for 10s --recover-for 1s
shardline bench --nodes 3 --fleet mixed --devices 6000 --traffic posts --history 0 --rate 0 --warm-up 15s --duration 30s
```

| ms | 0.4.0 | 0.5.0 |
|---|---|---|
| Dashboards of 700 users and a burst: p50 | 11.7 (9.8-12.7) | 11.3 (10.6-11.5) |
| p99 | 82 (74-89) | 81 (77-85) |
| p99 with the busiest node paused | 94 (82-223) | 85 (79-252) |
| CPU a dashboard | 37 (31-42) | 37 (35-39) |
| Slowest write | 22 (12-56) | 21 (13-27) |
| Slowest write with that node paused | 266 (95-418) | 240 (21-459) |
| Ingest by small posts: p50 | 52 (52-55) | 53 (53-54) |
| p99 | 100 (97-115) | 97 (94-104) |
| Thousand points a CPU second | 446 (379-459) | 373 (367-384) |

No request failed. Small posts take about a fifth more CPU. Each has two more system calls, to see when it arrived and whether its sender has left, but we did not isolate the cause. Side files may still have been building for both, so compare only within this table. Other sets of runs showed costs that these did not.
