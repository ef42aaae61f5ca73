# What became of each suspicion

These faults were suspected in release 0.6.0, by a review of its code and in [its checks](release-0.6.0.md#seen-and-not-followed-up), or in [the early checks of 0.6.1](release-0.6.1.md#leads). Models did the reading and the trying.

**Showed** means that a run had the fault: on real processes, in the simulator, or in a test without the fix. **Read** means that only the code was judged. Where a row links to a bug, that file has the runs and the tests.

| Suspicion | Outcome | How |
|---|---|---|
| **Writes and erasures** | | |
| A parked connection is closed with no last read | Showed, fixed | [writes_behind_a_closing_answer](../bugs/writes_behind_a_closing_answer.md) |
| A kept write's refused lines are not counted | Showed, fixed | [kept_write_drops_text_on_absent_node](../bugs/kept_write_drops_text_on_absent_node.md) |
| What a bar named is in no checkpoint, so a restart or a split drops innocent posts | Showed, fixed | For restarts, as [earlier_delete_drops_left_writes](../bugs/earlier_delete_drops_left_writes.md). The fix's test has splits too |
| A series that has expired whole loses its cut-off in a transfer | Showed, fixed | [token_loses_points_after_device_returns](../bugs/token_loses_points_after_device_returns.md) |
| A replacement of numbers drops a post of the field's text | Showed, fixed | [replaced_numbers_drop_posted_text](../bugs/replaced_numbers_drop_posted_text.md) |
| A removal loses the files of a copy of the state, or of a shelving | Does not show now | `TestEveryJobOutlastsEveryChangeOfMembers` has both. Whether they were among its failures before [the fix for all jobs](../bugs/removal_loses_open_replacement.md) was not recorded |
| After an override, a repeated delete gives other counts | Showed, fixed | The counts were no fault, but the trial found [overridden_delete_passes_for_done](../bugs/overridden_delete_passes_for_done.md). The two checks that reached no verdict were not repeated for this record |
| A replacement still fails if its gateway restarts beside a seal | Did not show | Its script passed 12 runs of 12 on three real nodes, after [withdrawn_unsent_replacement_conflicts](../bugs/withdrawn_unsent_replacement_conflicts.md). The one failure was never traced |
| Five later leads on moves, overrides and offloading | Showed; each file has its state | [fast clocks](../bugs/move_drops_points_for_fast_clocks.md), [old rules](../bugs/override_revives_deleted_rule.md), [a silent copy](../bugs/copy_inherits_yielded.md), [an evicted token](../bugs/offload_token_is_evicted.md) and [a hung recall](../bugs/hung_recall_holds_up_removal.md) |
| **Backups and standbys** | | |
| A bulk write comes just as a restore changes the length of a window | Showed, fixed | [write_beside_restore_stops_backups](../bugs/write_beside_restore_stops_backups.md) |
| `matcher.readOwn` goes by a stale topology | Read, changed | A matcher now reads the latest first. Only [the panic beside it](../bugs/standby_node_panics_in_split.md) was shown |
| A cluster is found empty before writes are kept out | Showed, fixed | [follow_erases_racing_write](../bugs/follow_erases_racing_write.md) |
| An order to follow drops the retention rules before the backup is checked | Changed; tried in part | `TestAClusterGivesUpItsPointsOnlyForAWholeBackup` has a damaged backup with `--overwrite`. A backup of a later version was not tried for this record |
| A restore finds no room for boards only after its claim | Showed, fixed | [refused_restore_stops_queries](../bugs/refused_restore_stops_queries.md) |
| At version 5, writes get 503 if all upgraded nodes fail as `standby follow` begins | **Showed, not fixed** | [follow_lockout_outlasts_upgraded_nodes](../bugs/follow_lockout_outlasts_upgraded_nodes.md) |
| **Object stores** | | |
| A listed size of 0 passes for "not listed" | Showed, fixed | [emptied_backup_file_passes_for_whole](../bugs/emptied_backup_file_passes_for_whole.md) |
| One node's wrong clock fails a backup to S3 | **Showed; only its error is fixed** | [store_refusal_names_no_node](../bugs/store_refusal_names_no_node.md). A backup still needs every running node to be let in |
| With 403 for an absent key, a backup sees no damage | Did not show | A proxy before MinIO gave `AccessDenied` for each 404, and a slice was removed. `backup verify` named it and exited 1, and the next backup was sound. Not tried on 0.6.0 |
| With that 403, lost offloaded objects are never reported | Read, changed | With [damaged_offloaded_object_leaves_status_green](../bugs/damaged_offloaded_object_leaves_status_green.md), which showed. `TestEachObjectThatAListingLacksGetsItsOwnVerdict` |
| One readable suspect clears all others | Read, changed | The same |
| One key that cannot be deleted keeps all later ones | Showed, fixed | In [a prune](../bugs/emptied_backup_file_passes_for_whole.md). [The sweeper](../bugs/damaged_offloaded_object_leaves_status_green.md) got the same change, and a test |
| A store is taken over before the last probe | Showed, fixed | [removed_store_blocks_take_over](../bugs/removed_store_blocks_take_over.md) |
| A purge holds the turn to rewrite while a store hangs | Showed, fixed | [delete_on_hung_store_stops_seals](../bugs/delete_on_hung_store_stops_seals.md) |
| A delete or a preview holds a slot for deletes meanwhile | Showed, fixed | The same |
| Side files of local and offloaded slices share one slot | Showed, fixed | The same |
| A replacement holds the turn to seal while it waits for a round | Read, changed | It waits without the turn. That has no test |
| Late posts share memory and retries with live ones while a store hangs | Showed, fixed | [hung_store_drops_live_posts](../bugs/hung_store_drops_live_posts.md) |
| **Answers** | | |
| Each rise is rounded before the exact sum | Showed, fixed | [merged_increase_adds_jumps_between_counters](../bugs/merged_increase_adds_jumps_between_counters.md) |
| InfluxQL differs after a one-point `stddev`, and in the order of `SHOW SERIES` | Showed, fixed | [influxql_small_wrong_answers](../bugs/influxql_small_wrong_answers.md). For `moving_average` it is now a listed difference |
| It differs on `integral` and `abs` of integers | Showed, listed | Those are [InfluxDB's faults](../bugs/influxql_small_wrong_answers.md) |
| Windowed subqueries give more null rows than InfluxDB | Did not show | Of 957 statements beside InfluxDB 1.6, with every fill, 86 differed. One was read for each of their 19 pairs of subquery and fill. It was an error in both, or a documented difference. Subqueries with more groups than their statement, a listed difference, were left out |
| A series stays a float after a ranged delete of shelved points | **Showed, not fixed** | [deleted_floats_keep_their_type](../bugs/deleted_floats_keep_their_type.md) |
| With `FROM a, b`, a skipped string is taken for the other's tag | **Showed, an assumption** | [skipped_string_passes_for_tag](../bugs/skipped_string_passes_for_tag.md) |
| `flat.NamesOf` takes a field's numbers and text for one | Showed, fixed | [wide_table_drops_numbers_beside_text](../bugs/wide_table_drops_numbers_beside_text.md) |
| `states` of a few long strings gets 422 once they are sealed | Showed, fixed | A run gave all its strings from before the range. `TestTheLastStringBeforeATimeComesWithoutTheRestOfItsRun` |
| Counting 600,000 scattered late points gets 422, and then takes 14 s | Did not show | Five real nodes got those in 20 series of 300 days. An aggregate, InfluxQL and a delete's preview each answered within 0.3 s, before and after a seal. The first report does not give its data's shape |
| A rename checks no retention while a rule is unconfirmed | Read, changed | [rename_misses_shorter_retention](../bugs/rename_misses_shorter_retention.md). Only the rules' readings have a test |
| **The page** | | |
| A node of 0.6.0 refuses its `holds` | Showed, fixed | [page_formula_fails_in_upgrade](../bugs/page_formula_fails_in_upgrade.md) |
| Like series whose names differ by letters get two axes | Showed, as documented | `assignScales` gives two to `North_kW` and a hundredth of it in `South_kW`. [Only the name tells the quantity](../../docs/reference/page.md#what-a-chart-shows) |
| **Import and CSV** | | |
| A word without a digit in a column of numbers is passed over | Showed, fixed | [mapping_drops_text_silently](../bugs/mapping_drops_text_silently.md) |
| InfluxQL's CSV and reports have encoders of their own | Showed, fixed | [csv_text_becomes_formula](../bugs/csv_text_becomes_formula.md) |
| **Memory, time and keys** | | |
| Single boards, tokens and the audit trail are not priced | Read, changed | With the lists of [board_lists_pass_memory](../bugs/board_lists_pass_memory.md), which showed. `TestEveryReadDrawsOnItsMeter` |
| A fold is charged for 16 MiB of strings, and may show 64 | Did not show | Twelve `last` at once, over 14, 40 and 60 MB of distinct strings, took a real node of 256 MiB to 189. Only the first size was answered. Not tried on 0.6.0 |
| A formula's patterns fetch strings unpriced, and each call may bring 16 MiB | Showed, fixed | [distinct_strings_pass_memory](../bugs/distinct_strings_pass_memory.md). Many holders on a large cluster were not tried |
| A scan compiles its patterns again | Showed, fixed | [formula_patterns_pass_memory](../bugs/formula_patterns_pass_memory.md) |
| `checkDerived` parses selectors again | Read, unchanged | It does so once for each formula, and keeps none |
| A delete's patterns are compiled for each overtaken write | Read, replaced | By the record of bars, which [still decodes an extent](../bugs/long_delete_drops_others_posts.md) for each such post. That cost was not measured |
| A provider's JSON without `keys` withdraws all keys | Showed, fixed | [provider_outage_forgets_known_keys](../bugs/provider_outage_forgets_known_keys.md) |
| **Failed requests** | | |
| A disk that fills in a reign holds its group up | Showed, fixed | [full_partner_holds_up_reign](../bugs/full_partner_holds_up_reign.md) |
| An heir that takes over 10 s for its checkpoint is deposed | Not tried | |
| A request to a node on an old disk can wait 5 s and fail | Showed, fixed | [old_lone_disk_fails_first_requests](../bugs/old_lone_disk_fails_first_requests.md) |
| A range that an error lists as `unchecked` fails when it is asked for again | No fault | A tester of 0.6.0 tried it, and no promise was broken. Such a range [may be lost too](../../docs/reference/http-api.md) |
| A write through a healthy node fails while another's link is thin | Showed, fixed | [thin_link_outlasts_its_fault](../bugs/thin_link_outlasts_its_fault.md) |
| A paused node ends with nothing in its log, perhaps by `Pdeathsig` | Showed, fixed | It was SIGHUP: [paused_node_ends_with_its_shell](../bugs/paused_node_ends_with_its_shell.md). [K15](../bugs/k15_restarted_node_ends.md) is still unexplained |
| **Later leads** | | |
| `SELECT` omits a line with the tag `_rp=autogen` | Showed, fixed | [autogen_tag_hides_series](../bugs/autogen_tag_hides_series.md) |
| An export is shorter at the same token after a seal | **Showed, not fixed** | The points are the same: [export_rows_follow_storage](../bugs/export_rows_follow_storage.md) |
| `rulesDue` misses a rule that is taken back after a failed `makeFinal` | Showed, fixed | Only in the simulator: [reverted_rule_stays_in_force](../bugs/reverted_rule_stays_in_force.md) |
| An outer condition on a subquery of two columns differs from InfluxDB | Showed, listed | Of 5,534 random statements, 52 differed, all with more groups in the subquery than outside. Another 288 of that kind were checked against InfluxDB's own rows for the subquery. Shardline agreed with those in all, and InfluxDB in 110. The first report's five statements were not run again |
| A subquery's times follow the outer `tz()` | Showed, listed | It inherits the zone, as documented. The [difference](../../docs/reference/influxql.md#differences-from-influxdb) had named only windows |
| The rows of a subquery's `last` by tag come in another order | Showed, listed | Shardline's are in time order. InfluxDB's are by tag, even with `ORDER BY time DESC` |
| A prune sweeps the files of a stray with a damaged image | **Showed, not fixed** | [prune_sweeps_damaged_stray](../bugs/prune_sweeps_damaged_stray.md) |
| A rename is misled on the machine whose clock is wrong | **Showed, not fixed** | In a test. Not tried on real processes: [rename_shares_wrong_clock](../bugs/rename_shares_wrong_clock.md) |
| Steady late writes stop all offloading | **Showed, not fixed** | Windows that get none wait only ten minutes: [late_writes_hold_up_offloading](../bugs/late_writes_hold_up_offloading.md) |

## Beside a thin link

The independent checker ran five nodes on three cores of a busy host, with `-faults thin -mtu 1500 -few`, at 2123bb0a. That has the fix of [lossy_leader_fails_writes](../bugs/lossy_leader_fails_writes.md). It found no loss and no wrong answer, but **all three runs failed**.

| Faults | Failures |
|---|---|
| 7, while builds shared the cores | A write got `unavailable`. A write and a query got `overloaded` |
| 8 | No request got 503. Two merged `time_weighted_mean` were [refused](../bugs/separate_devices_get_no_total.md), as their devices may take turns |
| 9 | Of 46,322 requests, one write got `unavailable` |

Both such writes began seconds after a link was policed to 300 kB/s, and timed out at a healthy node. One of them was fetching a slice. The cause [lay in TCP](../bugs/thin_link_outlasts_its_fault.md).

The simulator, which has no TCP, did not show it in 132 runs of five nodes, with one link at 20 to 300 kB/s. Those had seals, and small or bulk late writes. No write took a second.
