# The known bugs of 0.6.1, after their fixes

## The scripts

264 scripts of bugs and faults ran on `95ee55a1`, 13 at a time on nine busy cores. 249 passed, and **15 failed**. All further runs are on `aee87c1f`.

| Script | Why it failed | Further runs |
|---|---|---|
| `go_label_splits`, `export_slow_consumer`, `lock_reentry` | They were started outside a checkout | Passed |
| `bucket_rule_unprotects_others` | Its cluster did not start, probably for a port that another script took | Passed |
| `provider_outage_forgets_known_keys`, `withdrawn_key_outlasts_ten_minutes` | They take 11 minutes. One met our limit, and we killed the nodes of both by mistake | Passed |
| `held_bucket_rule_no_yes`, `known_k5_remove_in_upgrade_loses_slices`, `known_k6_delete_id_from_old_release` | They roll from 0.3.0, which must be stopped as a whole | Passed, with 0.6.1 as the older program |
| `known_k4_upgrade_expires` | The same. With 0.6.1 its set-up fails | **Failed** |
| `short_windows_at_clock_change`, `unavailable_omits_ranges`, `override_keeps_old_cut`, `override_restarts_healthy_group` | They assume an old design, and [failed on 0.6.1](closing-checks-0.6.1.md) too | None |
| `whole_series_uneven_domains` | A known issue | None |

These failed on 0.6.1, and now pass, also with `--control`:

| About | Scripts |
|---|---|
| Totals | `merged_totals_count_one_device_twice`, `integral_counts_what_was_left_out`, `adhoc_filter_fails_other_panels` |
| Held values | `retention_ends_a_held_value`, `number_holds_through_outage_word`, `stale_marker_holds_on`, `number_hides_later_text` |
| Import | `default_policy_splits_history`, `offset_loses_its_fraction`, `parquet_durations_lose_their_unit`, `parquet_interval_stored_as_bytes`, `backslash_quotes_misread`, `settings_with_lists_taken_for_rows` |
| Stores and indexes | `tiered_archive_passes_for_whole`, `conditional_policy_stops_backups`, `dead_node_fills_index` |
| Sign-in | `sign_in_spends_code_twice`, `missing_claim_blames_groups`, `provider_error_passes_for_bad_token` |

`twenty_years_refused` and `backfill_fails_long_charts` are not fixed, and were not run. The fix of `woken_node_stalls_the_others` is [not applied](../catching-up.md#why-it-was-held-back). `muted_runner_keeps_devices_halted` was fixed later, and passed with and without `--control` on a build that had both.

## What the fixes cost

An idle host of 32 cores (AMD EPYC) ran 0.6.1 and `95ee55a1` in turn, four times each. All 481 checked series were exact.

```sh
shardline bench --devices 4 --history 7d --burst 700 --duration 15s --fault pause:busiest --fault-for 10s
shardline bench --fleet wide --devices 10000 --history 0 --rate 0 --traffic posts --duration 12s
```

| Figure | 0.6.1 | `95ee55a1` |
|---|---|---|
| CPU for a dashboard, ms | 41.1, 36.8, 37.5, 34.6 | 35.6, 35.7, 37.6, 36.3 |
| A burst at p99, ms | 68, 63, 62, 56 | 62, 56, 57, 52 |
| The same with a node paused | 61, 64, 54, 54 | 69, 61, **230, 218** |
| Posts, million points for a CPU-second | 0.88, 0.87, 0.89, 0.86 | 0.90, 0.84, 0.93, 0.89 |
| Posts at p99, ms | 153, 160, 142, 150 | 147, 146, 195, 154 |

The pause looked worse, so it ran ten more times on each, with `--duration 5s`. Each had three slow runs, so we take that for chance.

| A burst at p99 with a node paused, ms | |
|---|---|
| 0.6.1 | 65, 75, 68, 64, 56, 139, 212, 60, 218, 73 |
| `fac4f6c6` | 194, 218, 206, 62, 63, 52, 52, 56, 68, 65 |

**Totals are slower.** They now list their series and those series' twins first, which is the likely cause. A tester, a model, timed 20,000 series on a busy host, and not in turn:

| Request | 0.6.1 | Now |
|---|---|---|
| A merged `increase` | 55 ms | 220 ms |
| `integral` by turbine | 170 ms | 325 ms |
| A merged held mean | 390 ms | 580 ms |
| An `integral` by windows, which now has rows for the empty ones | 100 ms | 440 ms. Another is now over budget |
