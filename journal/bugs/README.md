# Bugs

Each file says who found a bug, how it showed, its cause, the fix and its test. The testers were models that had not written the code, and are named by their parts.
K1 to K39 number the faults that the project's own records showed in release 0.4.0. `scripts/bug-index.sh` writes this page.

## Open

| Bug | State | Also covers |
|---|---|---|
| [autogen_twins_share_a_group](autogen_twins_share_a_group.md): `GROUP BY *` does not part a device that is written with and without `_rp=autogen` | open |  |
| [events_under_a_tag_count_twice](events_under_a_tag_count_twice.md): One device that is in two series at once counts as two | open |  |
| [export_rows_follow_storage](export_rows_follow_storage.md): An Arrow export at one token has other bytes after a seal | open |  |
| [failed_erasure_drops_post](failed_erasure_drops_post.md): A delete that fails, or a refused replacement before version 6, drops a post | partly fixed |  |
| [formula_copies_pass_budget](formula_copies_pass_budget.md): A formula can move more than its budget between nodes | open |  |
| [full_record_drops_unrelated_posts](full_record_drops_unrelated_posts.md): A full record of bars drops posts of other series | open |  |
| [held_restart_drops_unrelated_posts](held_restart_drops_unrelated_posts.md): Before version 6, a restart made an unrelated delete drop posts | partly fixed |  |
| [import_overlooks_title_or_folder](import_overlooks_title_or_folder.md): Import overlooks the title `ignoredst=1` and the folder `ns:turbine=T1` | open |  |
| [integer_needs_offload_store](integer_needs_offload_store.md): A live integer can need the offload store | open |  |
| [integral_rounds_at_window_edges](integral_rounds_at_window_edges.md): A line's value at a window's edge is rounded | open |  |
| [k15_restarted_node_ends](k15_restarted_node_ends.md): A killed node once ended by itself when it was started again | open | K15 |
| [k16_k37_flood_ends_in_timeouts](k16_k37_flood_ends_in_timeouts.md): Through many gateways, a flood ends in timeouts and not in early refusals | partly fixed | K16, K37 |
| [k20_k23_k27_shared_cores](k20_k23_k27_shared_cores.md): On shared cores, growth and the soak fail requests, and load causes elections | open | K20, K23, K27 |
| [k24_k26_first_wave](k24_k26_first_wave.md): A flood can hold up a bystander, above all as it begins | partly fixed | K24, K26 |
| [k31_k32_full_size](k31_k32_full_size.md): At full size, long dashboards and steady ingest can be refused | open | K31, K32 |
| [k38_unread_damage_not_named](k38_unread_damage_not_named.md): An `unavailable` error leaves out damage that nothing has read | partly fixed | K38 |
| [known_k29_budget_not_kept](known_k29_budget_not_kept.md): Some refusals come after reading | partly fixed |  |
| [late_points_refuse_long_total](late_points_refuse_long_total.md): Devices with many late points were refused a long total | open |  |
| [late_writes_hold_up_offloading](late_writes_hold_up_offloading.md): Steady late writes hold up offloading | open |  |
| [left_behind_note_blocks_old_promotion](left_behind_note_blocks_old_promotion.md): After going back to 0.6.0, a note of 0.6.1 keeps promotions from ending | open |  |
| [lone_expiry_late_after_outage](lone_expiry_late_after_outage.md): After a long outage, a lone node expires points late | partly fixed | lone_clock_dip_stalls_retention |
| [merged_captions_with_words_refused](merged_captions_with_words_refused.md): Sound files with two rows of headings are refused | open |  |
| [old_delete_drops_posts_in_upgrade](old_delete_drops_posts_in_upgrade.md): Before version 6, an old delete dropped the posts that came during a restart | partly fixed |  |
| [old_node_gives_standby_a_source](old_node_gives_standby_a_source.md): A node of 0.6.0 gives a half-upgraded standby a source that it does not follow | open |  |
| [outage_changes_row_of_headings](outage_changes_row_of_headings.md): An outage changes which row passes for the headings | open |  |
| [page_states_refuse_fleet_of_both_kinds](page_states_refuse_fleet_of_both_kinds.md): The page's States counts a field with numbers and text twice | open |  |
| [prune_sweeps_damaged_stray](prune_sweeps_damaged_stray.md): A prune deletes the files of a damaged backup that the catalogue lacks | open |  |
| [quota_blocks_prune](quota_blocks_prune.md): A MinIO bucket that is over its quota cannot be pruned | open |  |
| [ramped_setpoint_passes_for_dead](ramped_setpoint_passes_for_dead.md): The page takes a ramped setpoint for a dead sensor | open |  |
| [rename_shares_wrong_clock](rename_shares_wrong_clock.md): A rename is misled by a wrong clock that it shares with its node | open |  |
| [runs_apart_get_chart_refused](runs_apart_get_chart_refused.md): A chart gets 503 while long runs that overlap share no holder | open |  |
| [separate_devices_refused_a_total](separate_devices_refused_a_total.md): Separate devices that report at times of their own are refused a total | open |  |
| [short_holder_leaves_two_copies](short_holder_leaves_two_copies.md): Below eight nodes, one short disk leaves new slices with two copies | open |  |
| [short_restore_refused_after_failover](short_restore_refused_after_failover.md): A short restore was refused after it had succeeded | partly fixed |  |
| [split_fails_long_replacement](split_fails_long_replacement.md): A split fails a long replacement | open |  |
| [stand_in_for_two_holds_whole_series](stand_in_for_two_holds_whole_series.md): With two short holders, a stand-in can hold the whole of a series | open |  |
| [whole_series_uneven_domains](whole_series_uneven_domains.md): One node can store a whole series | open | K30 |

## Beyond any system

| Bug | State | Also covers |
|---|---|---|
| [copy_shares_backups](copy_shares_backups.md): A copy of a cluster passed for the original in a backup store | assumption |  |
| [delete_before_outage_drops_later_posts](delete_before_outage_drops_later_posts.md): A delete shortly before an outage dropped posts that came after it | assumption |  |
| [k7_lone_old_disk](k7_lone_old_disk.md): A lone node lost the end of its log unnoticed | assumption | lone_node_split_salt, K7 (the disk) |
| [k8b_numbered_devices_merged](k8b_numbered_devices_merged.md): Import merged devices whose column had an unknown heading | assumption | decimal_ids_merged, names_under_remark_heading |
| [k8c_stale_formula](k8c_stale_formula.md): Import stores a formula's stale result | assumption | K8c |
| [k8d_parquet_without_checksums](k8d_parquet_without_checksums.md): A changed value in a Parquet file without checksums goes unseen | assumption | K8d |
| [k9_write_lands_after_delete](k9_write_lands_after_delete.md): A write that timed out can be stored after a later delete | assumption | K9 |
| [last_number_cut](last_number_cut.md): A file that is cut inside its last number can import | assumption |  |
| [skipped_string_passes_for_tag](skipped_string_passes_for_tag.md): A string that was not stored passes for another measurement's tag | assumption |  |
| [three_voters_power_cut](three_voters_power_cut.md): Three control voters wait after a power cut that one does not come back from | assumption | new |

## Fixed

| Bug | State | Also covers |
|---|---|---|
| [abandoned_restore_forgets_own_rule](abandoned_restore_forgets_own_rule.md): A second restore forgot the operator's own retention rules | fixed |  |
| [abandoned_rule_outlives_undoing](abandoned_rule_outlives_undoing.md): A rule whose node had paused applied after it was taken back | fixed |  |
| [absent_node_refuses_text_for_good](absent_node_refuses_text_for_good.md): A node with no cluster refused text for good | fixed |  |
| [accepted_cut_deletes_rewritten_slices](accepted_cut_deletes_rewritten_slices.md): Accepting the loss of a log's end also lost older, sealed points | fixed |  |
| [accepted_cut_log_groups_diverge](accepted_cut_log_groups_diverge.md): A lone node served nothing after the loss of its log's end was accepted | fixed |  |
| [accepting_cut_log_deletes_checkpoint](accepting_cut_log_deletes_checkpoint.md): A lone node whose log was cut deleted its only checkpoint | fixed |  |
| [admin_commands_keep_to_one_url](admin_commands_keep_to_one_url.md): A revocation failed with its node, despite other URLs | fixed |  |
| [aggregate_at_sensor_rate_times_out](aggregate_at_sensor_rate_times_out.md): Windows at the sensor's rate took quadratic time | fixed |  |
| [any_pattern_on_text_ignored](any_pattern_on_text_ignored.md): A pattern for any text was ignored on a field | fixed |  |
| [as_is_promotion_lacks_delete_ids](as_is_promotion_lacks_delete_ids.md): After `promote --as-is`, a repeated delete erased corrections | fixed | as_is_overwrite_gets_unearned_delete_ids |
| [as_is_spoils_a_whole_backup](as_is_spoils_a_whole_backup.md): `promote --as-is` threw away a whole backup | fixed | new |
| [auto_gaps_join_outage](auto_gaps_join_outage.md): The API's "auto" joined an outage among dropouts | fixed |  |
| [autogen_tag_hides_series](autogen_tag_hides_series.md): The tag `_rp=autogen` hid a series from `SELECT` | fixed |  |
| [backfill_shares_too_few_syncs](backfill_shares_too_few_syncs.md): Some backfills shared fewer syncs than they should | fixed |  |
| [backup_as_restore_ends](backup_as_restore_ends.md): A backup that began as a restore ended could be of a part | fixed |  |
| [backup_fails_in_rolling_restart](backup_fails_in_rolling_restart.md): A long backup failed during a rolling restart | fixed |  |
| [backup_fails_over_to_another_cluster](backup_fails_over_to_another_cluster.md): `backup` and `restore` could go on in another cluster | fixed |  |
| [backup_hangs_on_stalled_disk](backup_hangs_on_stalled_disk.md): One stalled disk held up every backup and restore | fixed | restore_hangs_on_stalled_disk |
| [backup_misses_early_change](backup_misses_early_change.md): A backup shares a slice that was changed before its base ended, or that a failed backup left | fixed |  |
| [backup_overtakes_backup](backup_overtakes_backup.md): Short backups made a long one fail | fixed |  |
| [backup_shares_changed_slice](backup_shares_changed_slice.md): A backup shared a changed slice, and a prune by name dropped the last good backup | fixed |  |
| [bad_points_under_ddl_vanish](bad_points_under_ddl_vanish.md): Faulty points under `# DDL` passed for statements | fixed |  |
| [bad_sector_in_log](bad_sector_in_log.md): A bad sector in the log kept a node down | fixed |  |
| [bad_value_refuses_its_neighbours](bad_value_refuses_its_neighbours.md): One bad value had sound ones refused | fixed |  |
| [bins_of_a_tenth](bins_of_a_tenth.md): Bins of 0.1 held the wrong readings | fixed |  |
| [blank_hides_cut_timestamp](blank_hides_cut_timestamp.md): A blank after a cut timestamp made it pass for whole | fixed |  |
| [blocked_log_blocks_removal](blocked_log_blocks_removal.md): A node whose log was not read was stuck for good | fixed |  |
| [board_lists_pass_memory](board_lists_pass_memory.md): Lists of boards took a node past its memory | fixed |  |
| [boards_race_past_owner_limit](boards_race_past_owner_limit.md): One reader could fill the cluster's room for boards | fixed |  |
| [bucket_label_misleads_rules](bucket_label_misleads_rules.md): A label named `__bucket__` was not the user's own | fixed |  |
| [bucket_rule_standby_lacks_points](bucket_rule_standby_lacks_points.md): A standby lacked points after a bucket's rule was deleted | fixed |  |
| [bucket_rule_stops_standby](bucket_rule_stops_standby.md): A bucket's rule kept a standby from ever serving | fixed |  |
| [bucket_rule_unprotects_others](bucket_rule_unprotects_others.md): Retention read its rules in three ways | fixed | bucket_rule_no_yes, bucket_rule_stops_expiry, bucket_rule_shadows_silently, held_bucket_rule_no_yes, resume_shadows_exemption, retention_preview_slow_clock |
| [bulk_spins](bulk_spins.md): A bulk write kept a core busy after its sender had left | fixed |  |
| [bulk_wait_each_other](bulk_wait_each_other.md): Bulk writes were refused after they had begun | fixed | begun_bulk_evicted, bulk_backfill_refused_midway |
| [burst_of_senders_that_leave](burst_of_senders_that_leave.md): Writes were dropped silently if their senders did not wait | fixed |  |
| [busy_rate_does_not_bind](busy_rate_does_not_bind.md): `--busy-rate` did not hold beside light queries | fixed |  |
| [called_off_follow_shows_other_cluster](called_off_follow_shows_other_cluster.md): A standby finished a round towards a cluster that it no longer followed | fixed |  |
| [called_off_move_loses_history](called_off_move_loses_history.md): Calling off a move to another store lost offloaded points | fixed |  |
| [cell_holds_whole_alternating_series](cell_holds_whole_alternating_series.md): Three nodes of a cell stored all of a series that skips every other window | fixed |  |
| [chunked_bulk_too_slow](chunked_bulk_too_slow.md): A steady upload in long chunks was refused as too slow | fixed |  |
| [client_repeats_replacement_over_write](client_repeats_replacement_over_write.md): A replacement that the client repeated erased an acknowledged write | fixed | first_try_of_replacement_erases_write, unsent_replacement_ends_in_conflict |
| [client_splits_lines_its_own_way](client_splits_lines_its_own_way.md): The Go client cut malformed line protocol into lines otherwise than a node | fixed | import_tab_before_time_stored_in_1970, import_slow_on_strings_ending_in_equals |
| [clones_end_all_originals](clones_end_all_originals.md): Clones that had not met each other ended every node of a working cluster | fixed |  |
| [closing_points_count_twice](closing_points_count_twice.md): Turns that close just before the next begins counted twice | fixed |  |
| [code_and_word_of_two_devices](code_and_word_of_two_devices.md): The code of one device and the word of another share a field | fixed |  |
| [comments_pass_for_annotations](comments_pass_for_annotations.md): Two comments together filled a table's empty cells | fixed |  |
| [condition_on_skipped_string](condition_on_skipped_string.md): A condition on a skipped string passed for true | fixed |  |
| [copied_aggregates_cut](copied_aggregates_cut.md): `CopyAggregates` passed on an answer that was cut short | fixed | new |
| [copy_captures_repaired_node](copy_captures_repaired_node.md): A copy of a cluster captured a returning member, which ended the originals | fixed |  |
| [copy_in_held_upgrade_ends_original](copy_in_held_upgrade_ends_original.md): During an upgrade, a copy ended the nodes of a working original | fixed |  |
| [copy_inherits_yielded](copy_inherits_yielded.md): A copy of a cluster never warned the offload store's owner | fixed |  |
| [copy_of_one_node_ends_original](copy_of_one_node_ends_original.md): A copy with another control group captured a returning member | fixed | copy_on_new_nodes_captures_member |
| [copy_rerun_evicts_original](copy_rerun_evicts_original.md): A copy of a cluster that was started twice ended the original | fixed |  |
| [copy_taken_for_a_move](copy_taken_for_a_move.md): A member that met a copy while the original was down took it for a move | fixed |  |
| [copy_takes_last_control_node](copy_takes_last_control_node.md): The narrowed check let a copy of the cluster in again | fixed | copy_behind_firewall_ends_original |
| [copys_prune_deletes_originals_stray](copys_prune_deletes_originals_stray.md): A copy's prune deleted the original's newest backup | fixed |  |
| [csv_export_taken_for_line_protocol](csv_export_taken_for_line_protocol.md): A CSV export was taken for line protocol | fixed |  |
| [csv_text_becomes_formula](csv_text_becomes_formula.md): A device's text became a spreadsheet's formula | fixed |  |
| [cut_link_delete_fails_writes](cut_link_delete_fails_writes.md): Beside one cut link, deletes made plain writes fail | fixed | cut_link_delete_fails_writes (a regression of the fix of K9, never released) |
| [cut_lp_timestamp_replaces_all_history](cut_lp_timestamp_replaces_all_history.md): A file cut inside its last timestamp erased a series' history | fixed |  |
| [cut_off_prune_takes_readonly_restore](cut_off_prune_takes_readonly_restore.md): A prune on a cut-off node deleted the backup that a read-only restore was reading | fixed |  |
| [cut_year_replaces_history](cut_year_replaces_history.md): A table cut inside its last year erased a series' history | fixed |  |
| [damaged_heir_waits_for_ever](damaged_heir_waits_for_ever.md): A first node whose log was damaged as it began a reign never started again | fixed | new |
| [damaged_offloaded_object_leaves_status_green](damaged_offloaded_object_leaves_status_green.md): A damaged offloaded object left the status green | fixed |  |
| [dead_joiner_only_log_set_aside](dead_joiner_only_log_set_aside.md): A sole voter with a dead joiner set its only log aside | fixed | new (caused by the fix of first_node_damage_refused) |
| [dead_node_hides_its_stall](dead_node_hides_its_stall.md): `status` lost the cause of a stuck node once it counted as dead | fixed |  |
| [dead_node_says_ready](dead_node_says_ready.md): A node that nobody could call said that it was ready | fixed | new |
| [deadlock_check_misses_readers](deadlock_check_misses_readers.md): The history check missed a deadlock's stacks if only readers waited | fixed | new |
| [deadlock_unseen_on_busy_host](deadlock_unseen_on_busy_host.md): A deadlocked node on a busy host took over a minute to exit | fixed |  |
| [deaf_idle_leader](deaf_idle_leader.md): A leader that went deaf while idle held up writes for 2.5 s | fixed |  |
| [declared_layout_still_misread](declared_layout_still_misread.md): Import still swapped the day and month of some declared layouts | fixed |  |
| [declared_layout_swaps_day_and_month](declared_layout_swaps_day_and_month.md): Import swapped the day and month of dates that a file declared | fixed |  |
| [declared_tags_merge_devices](declared_tags_merge_devices.md): Declared tags were stored as text | fixed |  |
| [default_comment_invents_points](default_comment_invents_points.md): A comment filled a table's empty cells | fixed |  |
| [delete_ignores_query_string](delete_ignores_query_string.md): A delete ignored `dry_run` in its URL, and deleted | fixed |  |
| [delete_on_hung_store_stops_seals](delete_on_hung_store_stops_seals.md): A delete on a hung store stopped seals | fixed |  |
| [deleted_floats_keep_their_type](deleted_floats_keep_their_type.md): A series stays a float after a ranged delete of all its shelved points | fixed |  |
| [deleted_numbers_hide_text](deleted_numbers_hide_text.md): A field's deleted numbers hid its text | fixed |  |
| [device_named_na_merged](device_named_na_merged.md): `import` merged two devices if one was named `NA` or `-` | fixed |  |
| [distinct_strings_pass_memory](distinct_strings_pass_memory.md): Strings were fetched before memory was reserved for them | fixed |  |
| [down_node_gets_formula_refused](down_node_gets_formula_refused.md): A formula was refused while a node was down, or by chance | fixed |  |
| [drained_down_node_blocks_offload](drained_down_node_blocks_offload.md): A drained node that was down blocked changes of offloading | fixed |  |
| [drained_old_node_stops_backups](drained_old_node_stops_backups.md): A drained node of 0.5.0 that was down stopped all backups | fixed |  |
| [dropped_copy_fetches_file](dropped_copy_fetches_file.md): A chart whose copy of a run was dropped fetched the whole file | fixed | new |
| [dropped_plans_lose_series](dropped_plans_lose_series.md): A chart or aggregate could lack whole series | fixed |  |
| [earlier_delete_drops_left_writes](earlier_delete_drops_left_writes.md): An earlier delete dropped the posts that came while a cluster restarted | fixed |  |
| [emptied_backup_file_passes_for_whole](emptied_backup_file_passes_for_whole.md): A file of no bytes passed for whole | fixed |  |
| [energy_refused_in_a_zone](energy_refused_in_a_zone.md): A farm's energy was refused with `tz()`, or for some of its turbines | fixed | new |
| [exact_high_bit_now_refused](exact_high_bit_now_refused.md): Exact tests of a high bit were refused | fixed |  |
| [expired_sign_in_freezes_live_chart](expired_sign_in_freezes_live_chart.md): A live chart froze if its sign-in expired between two requests | fixed |  |
| [expired_token_wrong_answer](expired_token_wrong_answer.md): An expired token got 200 with series missing | fixed |  |
| [export_as_workbook_gains_quotes](export_as_workbook_gains_quotes.md): An export that was saved as a workbook gained quotes | fixed |  |
| [export_cut_looks_whole](export_cut_looks_whole.md): A cut Arrow stream read as a whole one | fixed |  |
| [export_loses_integers](export_loses_integers.md): Moving points by an export changed what `/` selects | fixed |  |
| [export_restarts_from_zero](export_restarts_from_zero.md): The Go client could not always resume an export | fixed | export_slow_consumer |
| [failback_drops_audit_events](failback_drops_audit_events.md): Going back to the first site left out the second's audit events | fixed |  |
| [failed_copy_read_leaves_node_ready](failed_copy_read_leaves_node_ready.md): Damage that a repair met was not reported | fixed |  |
| [failed_delete_drops_posts_after_move](failed_delete_drops_posts_after_move.md): After a move, a failed delete dropped posts of devices that it never reached | fixed |  |
| [fallback_keeps_later_delete_ids](fallback_keeps_later_delete_ids.md): A delete erased nothing after a standby had fallen back | fixed |  |
| [false_deadlock](false_deadlock.md): A node that made progress exited as deadlocked | fixed |  |
| [far_times_fail_joined_writes](far_times_fail_joined_writes.md): Senders with wild clocks delay and fail the writes that are joined with theirs | fixed | new |
| [fill_zero_silent_field](fill_zero_silent_field.md): Statements that differed from InfluxDB's without a word | fixed | where_cast_ignored, nested_transformations_look_back, top_by_field_shows_null, distinct_desc_other_values, difference_of_lowest_values |
| [first_flood_passes_for_a_light_load](first_flood_passes_for_a_light_load.md): A gateway's first flood passed for a light load, and timed out | fixed |  |
| [first_follow_undoes_promotion](first_follow_undoes_promotion.md): A slow first order to follow undid a promotion | fixed |  |
| [first_node_cut_log_refused](first_node_cut_log_refused.md): The first node of a grown cluster never started if its log was cut short | fixed |  |
| [first_node_damage_refused](first_node_damage_refused.md): The first node of a cluster that grew refused to start over a damaged log | fixed | new (also in 0.4.0) |
| [first_start_killed_then_upgraded](first_start_killed_then_upgraded.md): A node that 0.4.0 had only begun to start was refused after an upgrade | fixed |  |
| [fleet_in_step_stays_refused](fleet_in_step_stays_refused.md): A fleet that posts in step stayed half refused | fixed |  |
| [fleet_stays_late_after_pause](fleet_stays_late_after_pause.md): On busy nodes, a fleet's posts stayed late after a pause | fixed |  |
| [flood_starves_spared_queries](flood_starves_spared_queries.md): In a flood, queries that had been spared waited until their timeout | fixed |  |
| [flux_empty_string_dropped](flux_empty_string_dropped.md): Import dropped the empty strings of InfluxDB's CSV | fixed |  |
| [flux_fields_named_index_or_result_dropped](flux_fields_named_index_or_result_dropped.md): Flux fields called `index` or `result` were dropped | fixed |  |
| [flux_tag_named_table_or_result_dropped](flux_tag_named_table_or_result_dropped.md): Flux tags called `table` or `result` were dropped | fixed |  |
| [flux_tags_with_blanks_merge_devices](flux_tags_with_blanks_merge_devices.md): Import merged two devices whose tags differ by a blank | fixed |  |
| [fold_batches_quadratic](fold_batches_quadratic.md): Planning an aggregate took time by the square of its windows | fixed |  |
| [fold_refused_at_half_its_timeout](fold_refused_at_half_its_timeout.md): A grouped aggregate with slow selectors was refused though it would fit | fixed | fold_refused_at_half_its_timeout (a regression of this round, never released) |
| [folder_advice_stores_escaped_label](folder_advice_stores_escaped_label.md): The advice for a folder stored an escaped label | fixed |  |
| [follow_erases_racing_write](follow_erases_racing_write.md): An order to follow erased a confirmed write | fixed |  |
| [follow_lockout_outlasts_upgraded_nodes](follow_lockout_outlasts_upgraded_nodes.md): At cluster version 5, the lockout of an order to follow outlasts the upgraded nodes | fixed |  |
| [follow_overwrite_always_refused](follow_overwrite_always_refused.md): Two fixes together refused every `standby follow --overwrite` | fixed |  |
| [follow_wait_returns_on_former_source](follow_wait_returns_on_former_source.md): `follow --wait` returned while the former source's points showed | fixed |  |
| [forgotten_joiner_not_asked_back](forgotten_joiner_not_asked_back.md): A restarted heir waited for a lost node that it could not ask | fixed | new |
| [forgotten_trial_spins](forgotten_trial_spins.md): A core spun on the trial of a peer that had been forgotten | fixed |  |
| [formula_beside_changes_kind_of_field](formula_beside_changes_kind_of_field.md): A formula changed what another item of its request meant | fixed |  |
| [formula_patterns_pass_memory](formula_patterns_pass_memory.md): The patterns of formulas took a node past its memory | fixed |  |
| [formula_wide_mask_still_rounded](formula_wide_mask_still_rounded.md): A wide mask was still rounded in formulas, and where it was computed | fixed |  |
| [fraction_column_dropped](fraction_column_dropped.md): `import` dropped a time's fraction that had a column of its own | fixed |  |
| [full_node_never_freed](full_node_never_freed.md): Adding nodes never freed a full one | fixed |  |
| [full_offload_store_is_never_freed](full_offload_store_is_never_freed.md): A full offload store was never freed | fixed |  |
| [full_partner_holds_up_reign](full_partner_holds_up_reign.md): A reign waited for ever for a partner whose disk was full | fixed |  |
| [full_store_stops_second_prune](full_store_stops_second_prune.md): A prune that left a store full blocked the next | fixed |  |
| [glued_minutes_taken_for_minimum](glued_minutes_taken_for_minimum.md): Import judged the time of an extreme by headings alone | fixed |  |
| [go_abandoned_attempt_undoes_delete](go_abandoned_attempt_undoes_delete.md): A write that had failed over undid a later delete | fixed |  |
| [go_label_splits](go_label_splits.md): A name that was not UTF-8 named another series | fixed |  |
| [go_stamps_whole_seconds](go_stamps_whole_seconds.md): The Go client stamped lines in whole seconds | fixed |  |
| [going_back_expires_held_rule](going_back_expires_held_rule.md): Going back to 0.3.0 deleted points that no count had named | fixed |  |
| [going_back_expires_kept_buckets](going_back_expires_kept_buckets.md): Going back to 0.3.0 expired what a bucket's rule had kept | fixed |  |
| [green_with_one_replica](green_with_one_replica.md): `status` was green over groups of one replica | fixed |  |
| [group_weighted_mean_drops_slow_series](group_weighted_mean_drops_slow_series.md): A group's lines were not its series' lines | fixed | group_integral_not_the_sum |
| [half_close_after_slow_request](half_close_after_slow_request.md): A slow query was taken for withdrawn when its client half-closed | fixed | tls_close_withdraws_no_query |
| [half_closed_query_blames_cluster](half_closed_query_blames_cluster.md): A query from a half-closed connection got `unavailable` | fixed |  |
| [half_cut_leader_fails_late_writes](half_cut_leader_fails_late_writes.md): Late writes and deletes failed while a leader was cut off from a window's holders | fixed |  |
| [half_cut_leader_fails_replacements](half_cut_leader_fails_replacements.md): Replacements and imports failed while a leader was cut off from a window's holders | fixed |  |
| [halted_replica_gets_queries_refused](halted_replica_gets_queries_refused.md): On a starved host, a deadlocked replica got queries refused as overloaded | fixed |  |
| [headed_zone_overrules_titles](headed_zone_overrules_titles.md): A zone in the time's heading overruled titles on summer time | fixed |  |
| [header_stall_gets_400](header_stall_gets_400.md): A stalled header got 400, and Prometheus dropped the batch | fixed |  |
| [headers_memory](headers_memory.md): Headers and connections were in no share of the memory | fixed | idle_connections |
| [heir_unready_after_lost_slice](heir_unready_after_lost_slice.md): An heir was never ready after an override that lost a slice | fixed |  |
| [heirs_depose_each_other](heirs_depose_each_other.md): Slow heirs deposed each other | fixed |  |
| [held_restore_drops_types](held_restore_drops_types.md): A restore under a held upgrade made floats of integers | fixed |  |
| [held_split_drops_unrelated_posts](held_split_drops_unrelated_posts.md): Before version 6, a split made an unrelated delete drop posts | fixed |  |
| [held_upgrade_doubles_integral](held_upgrade_doubles_integral.md): A merged integral counted time twice until the cluster's version rose | fixed |  |
| [history_waits_at_full_index](history_waits_at_full_index.md): History got 503 for minutes when the index was nearly full | fixed |  |
| [http2](http2.md): HTTP/2 tied requests to each other | fixed | h2_bulk_starves_connection, h2_export_cancels_itself, h2_client_keeps_dead_connections |
| [hung_directory_blocks_promotion](hung_directory_blocks_promotion.md): A directory that hung blocked every promotion | fixed |  |
| [hung_reads_hold_up_promotion](hung_reads_hold_up_promotion.md): Reads that hung held a promotion up for six minutes | fixed |  |
| [hung_recall_holds_up_removal](hung_recall_holds_up_removal.md): A recall from a hung store held up the removal of a node | fixed |  |
| [hung_recall_holds_up_repair](hung_recall_holds_up_repair.md): A recall from a hung store held up a node's repairs | fixed |  |
| [hung_store_drops_live_posts](hung_store_drops_live_posts.md): Late posts on a hung store got live ones refused and dropped | fixed |  |
| [hung_store_holds_up_live_writes](hung_store_holds_up_live_writes.md): Late writes on a hung store held up live ones | fixed |  |
| [idle_connections_cut_answers](idle_connections_cut_answers.md): Idle connections turned the spool off, and answers were cut | fixed | new (caused by the fixes to slow readers and connections) |
| [idle_zeros_taken_for_devices](idle_zeros_taken_for_devices.md): An inverter's idle zeros were taken for a device | fixed |  |
| [ignored_summer_time_taken_for_kept](ignored_summer_time_taken_for_kept.md): `ignore_dst=1` passed for a clock with summer time | fixed |  |
| [import_advice_leads_nowhere](import_advice_leads_nowhere.md): Three refusals of import gave advice that failed | fixed |  |
| [import_columns_and_rows_left_out](import_columns_and_rows_left_out.md): Import left out numbers on the word of a heading | fixed |  |
| [import_drops_rows_above_wider_headings](import_drops_rows_above_wider_headings.md): Import dropped the data above a later row of headings | fixed | import_stops_ordinary_files |
| [import_drops_rows_in_other_encoding](import_drops_rows_in_other_encoding.md): Import took rows in another encoding for a footer | fixed |  |
| [import_gaps_in_second_fixes](import_gaps_in_second_fixes.md): Four of `import`'s fixes each left a neighbouring case | fixed | sparse_version_settles_decimal_commas, na_beside_state_word_merged, day_values_at_time_of_max, extreme_time_strays_after_sample, constant_columns_with_nan_hide_devices |
| [import_paired_times_missed](import_paired_times_missed.md): Import gave a sensor its neighbour's times in three more layouts | fixed | import_misreads_beside_new_guards |
| [import_pandas_index_merges_devices](import_pandas_index_merges_devices.md): Import merged the devices in an unnamed index of pandas | fixed |  |
| [import_replace_repeat_has_no_condition](import_replace_repeat_has_no_condition.md): A repeat of `import --replace` erased a later write | fixed |  |
| [import_stores_second_half_of_line](import_stores_second_half_of_line.md): The Go client and `import` stored the second half of a broken line | fixed |  |
| [import_typed_cells_misread](import_typed_cells_misread.md): Import misread INT96 times, numbers with a unit, and counts from other years | fixed |  |
| [influx_csv_strings_dropped_or_made_numbers](influx_csv_strings_dropped_or_made_numbers.md): InfluxDB's strings were dropped or made numbers | fixed |  |
| [influx_csv_tags_become_one_label](influx_csv_tags_become_one_label.md): InfluxDB's CSV lost its tags | fixed |  |
| [influxql_csv_gets_json](influxql_csv_gets_json.md): A request for CSV got JSON | fixed |  |
| [influxql_parse](influxql_parse.md): Queries were parsed and divided before any admission | fixed | calendar_flood |
| [influxql_replacement_char](influxql_replacement_char.md): Points that InfluxQL could not name | fixed | slash_database_default_policy, write_to_none_unreadable |
| [influxql_small_wrong_answers](influxql_small_wrong_answers.md): Small differences from InfluxDB that were not listed | fixed |  |
| [influxql_unavailable_first_only](influxql_unavailable_first_only.md): An InfluxQL request's 503 named only its first failing question | fixed |  |
| [influxql_unlisted_differences](influxql_unlisted_differences.md): InfluxQL took `_tagKey` for a tag, and three differences were not listed | fixed |  |
| [influxql_wide_mask_is_rounded](influxql_wide_mask_is_rounded.md): A wide mask lost its low bits | fixed |  |
| [integral_across_changing_tag](integral_across_changing_tag.md): The integral of a device grew when one of its tags changed back and forth | fixed |  |
| [integral_of_subquery](integral_of_subquery.md): Subqueries lost rows, devices and windows | fixed | subquery_null_rows_dropped, subquery_tags_only_empty, subquery_tz_drops_first_window, top_by_tag_of_subquery |
| [interleaved_series_underpriced](interleaved_series_underpriced.md): History of series with interleaved IDs took the index to twice its limit | fixed |  |
| [interrupted_rename_and_delete](interrupted_rename_and_delete.md): Interruptions let a rename lose points, and a delete miss some | fixed |  |
| [interval_in_minutes_taken_for_minimum](interval_in_minutes_taken_for_minimum.md): Import took "15 min" for a minimum, and gave values another column's times | fixed | new (also in 0.4.0) |
| [k14_removed_node_not_revoked](k14_removed_node_not_revoked.md): A removed or stolen node's secret cannot be revoked | fixed | K14 |
| [k19_endless_loop_never_exits](k19_endless_loop_never_exits.md): A node in an endless loop never exited | fixed | K19 |
| [k21_past_memory](k21_past_memory.md): A node can pass `--memory` | fixed | K21 |
| [k22_parquet_memory](k22_parquet_memory.md): A damaged Parquet file could exhaust import's memory | fixed | K22 |
| [k28_export_beside_lookups](k28_export_beside_lookups.md): Large exports were broken off beside a flood of look-ups | fixed | K28 |
| [k29c_page_over_budget](k29c_page_over_budget.md): The page refused 200 series over a long range | fixed | K29c |
| [k33_store_hides_a_backup](k33_store_hides_a_backup.md): A prune trusted a store that keeps hiding one key | fixed | K33 |
| [k36_expired_time_written_again](k36_expired_time_written_again.md): An expired time could be written again when clocks went back | fixed | K36 |
| [k39_late_points_get_no_room](k39_late_points_get_no_room.md): Late points could be refused for good when the index is full | fixed | K39 |
| [k7_lone_clock_jumps](k7_lone_clock_jumps.md): A lone node's clock that jumped ahead expired live points | fixed | K7 (the clock) |
| [k8a_cut_csv_export](k8a_cut_csv_export.md): Exports that were cut or damaged imported, and sound ones did not | fixed | parquet_export_many_labels |
| [kept_delete_refused_as_lost](kept_delete_refused_as_lost.md): A finished delete's ID was refused as lost, though nothing was | fixed |  |
| [kept_line_splits_a_wide_column](kept_line_splits_a_wide_column.md): A kept `m4` line with a step of 12 hours or more gets extra points | fixed |  |
| [kept_write_drops_text_on_absent_node](kept_write_drops_text_on_absent_node.md): A node with no cluster kept posts without their strings | fixed |  |
| [kept_write_loses_strings](kept_write_loses_strings.md): A write that was kept for a sender that had left lost its long strings | fixed | new |
| [kept_write_takes_a_twin](kept_write_takes_a_twin.md): A kept write stored another string with the same hash | fixed | new |
| [known_k11_influxql_grid_drops_ends](known_k11_influxql_grid_drops_ends.md): InfluxQL's grid samples left out the first and last points | fixed |  |
| [known_k13_flood_under_many_names](known_k13_flood_under_many_names.md): One flooder under many names counted as a crowd | fixed | K13 |
| [known_k17_posts_never_catch_up](known_k17_posts_never_catch_up.md): After a pause, a crowd of posting devices may never catch up | fixed | K17 |
| [known_k18_restart_beside_dead_node](known_k18_restart_beside_dead_node.md): With one node down, the restart of another stopped their groups | fixed | restart_beside_dead_node, majority_returns_after_power_cut |
| [known_k1_remove_takes_last_copy](known_k1_remove_takes_last_copy.md): A removal or a move gave up the last sound copy | fixed | known_k5_remove_in_upgrade_loses_slices, K1, K5 |
| [known_k25_slow_links_get_overloaded](known_k25_slow_links_get_overloaded.md): `overloaded` where there is no overload | fixed | K25 |
| [known_k2_ready_over_damage](known_k2_ready_over_damage.md): A node was ready over damaged, unsynced or missing data | fixed | K2, K3 |
| [known_k34_write_token_signs_for_any_endpoint](known_k34_write_token_signs_for_any_endpoint.md): A request could send a node's S3 credentials anywhere | fixed |  |
| [known_k35_partial_during_restore](known_k35_partial_during_restore.md): Queries were silently partial during a restore | fixed |  |
| [known_k4_upgrade_expires](known_k4_upgrade_expires.md): An upgrade expired stored points | fixed |  |
| [known_k6_delete_id_from_old_release](known_k6_delete_id_from_old_release.md): A repeated delete erased corrections | fixed |  |
| [lagging_heir_deletes_rewritten_slices](lagging_heir_deletes_rewritten_slices.md): An heir that had been down lost old, sealed points | fixed |  |
| [large_left_write_lost_uncounted](large_left_write_lost_uncounted.md): Large posts whose senders had left were lost uncounted | fixed |  |
| [large_packets_lost](large_packets_lost.md): A leader whose link lost large packets kept its leads | fixed |  |
| [last_copy_waits_for_dead_node](last_copy_waits_for_dead_node.md): A slice with one copy waited 15 minutes for a dead node | fixed |  |
| [late_flood_is_not_joined](late_flood_is_not_joined.md): A flood of late writes on slow syncs ends in timeouts | fixed | new |
| [late_points_pull_whole_slices](late_points_pull_whole_slices.md): Late rows made a dashboard copy whole slices, or got it refused | fixed | dashboard_of_400_slices_refused, dashboard_refused_in_backfill |
| [late_points_widen_rows](late_points_widen_rows.md): Late points at times of their own could take the index past its limit | fixed |  |
| [late_write_undoes_erasure_after_move](late_write_undoes_erasure_after_move.md): A given-up write undid an erasure once its device had moved | fixed |  |
| [later_rule_overtakes_suspended_ones](later_rule_overtakes_suspended_ones.md): A rule that was set during a suspension went ahead of older exemptions | fixed |  |
| [layout_of_a_lost_seal](layout_of_a_lost_seal.md): A query across a reign could count points twice, or miss them | fixed |  |
| [layout_offsets_still_misread](layout_offsets_still_misread.md): Offsets that a layout spells out were still misread | fixed |  |
| [left_write_fails_joined_writes](left_write_fails_joined_writes.md): A post that a delete kept out failed the writes that were joined with it | fixed |  |
| [left_write_undoes_delete_after_move](left_write_undoes_delete_after_move.md): A post whose sender had left undid a delete of named series after a move | fixed |  |
| [leftover_slices_count_as_copies](leftover_slices_count_as_copies.md): A file of another cluster was confirmed in place of a new slice | fixed |  |
| [literal_offset_in_layout_moves_times](literal_offset_in_layout_moves_times.md): A layout that ends in +01:00 put every row in January | fixed |  |
| [local_zone_shifts_windows](local_zone_shifts_windows.md): `--timezone Local` cut summer's days at winter's offset | fixed |  |
| [lockout_outlasts_only_new_node](lockout_outlasts_only_new_node.md): A restore's lockout outlasted the only upgraded node | fixed |  |
| [log_ending_in_type_text_misread](log_ending_in_type_text_misread.md): A log headed `type,text` was split as an export is | fixed |  |
| [lone_clock_second_jump](lone_clock_second_jump.md): A lone clock that had been ahead was followed on its next jump | fixed |  |
| [lone_clock_second_jump_long_rule](lone_clock_second_jump_long_rule.md): A long rule kept a lone node's steady clock ahead | fixed | new (a gap in the fix of lone_clock_second_jump) |
| [lone_clock_small_error_then_jump](lone_clock_small_error_then_jump.md): A lone clock that had been a little ahead was followed on its next jump | fixed | lone_clock_falls_a_round_late, and new (a gap in the fixes of lone_clock_second_jump) |
| [lone_disk_after_upgrade](lone_disk_after_upgrade.md): A cluster that had grown under 0.5.0 believed its first node's old disk | fixed |  |
| [lone_live_copy_refused](lone_live_copy_refused.md): A lone node refused a copy that was made while it took writes | fixed | new (caused by the fix of K7) |
| [lone_node_with_dead_joiner](lone_node_with_dead_joiner.md): A joiner that died crippled a cluster of one node | fixed | new |
| [lone_node_without_log_hangs](lone_node_without_log_hangs.md): A lone node with no log hung | fixed | new |
| [lone_restart_beside_dead_joiner](lone_restart_beside_dead_joiner.md): A cluster of one node stopped if its first joiner died at the wrong time | fixed | new |
| [long_delete_drops_others_posts](long_delete_drops_others_posts.md): A long delete dropped other devices' posts | fixed |  |
| [long_range_counts_hand_overs_twice](long_range_counts_hand_overs_twice.md): A long range counted a device twice that writes both tags at each change | fixed |  |
| [long_search_misses_new_leader](long_search_misses_new_leader.md): A request that had long waited for a leader took 750 ms to find it | fixed |  |
| [long_text_stops_rename_and_import](long_text_stops_rename_and_import.md): A small node could neither import nor rename much long text | fixed |  |
| [lossy_leader_fails_writes](lossy_leader_fails_writes.md): Writes through other nodes failed while a leader's link lost some of its packets | fixed |  |
| [lost_catalogue_costs_backup](lost_catalogue_costs_backup.md): A prune deleted the newest backup once its catalogue was lost or emptied | fixed |  |
| [lost_first_image_stops_restore](lost_first_image_stops_restore.md): The loss of group 0's image stopped a whole restore | fixed |  |
| [lost_manifests_hold_up_ready](lost_manifests_hold_up_ready.md): Nodes stayed unready long after their lost manifests had been written again | fixed |  |
| [lost_slice_holds_up_nodes](lost_slice_holds_up_nodes.md): A lost slice kept its other holders unready, and from being removed | fixed | new |
| [lp_import_skips_strings_silently](lp_import_skips_strings_silently.md): Import of line protocol dropped strings on nodes that skip them | fixed |  |
| [lttb_keeps_walk_from_wrong_rival](lttb_keeps_walk_from_wrong_rival.md): A fix to the budget made LTTB pick a wrong point | fixed | lttb_keeps_walk_from_wrong_rival (a regression of a try at K29, never released) |
| [many_patterns_get_unavailable](many_patterns_get_unavailable.md): A healthy cluster called many patterns unavailable | fixed |  |
| [mapping_drops_text_silently](mapping_drops_text_silently.md): Words in a column of values were dropped | fixed |  |
| [member_that_cannot_be_called](member_that_cannot_be_called.md): A member that could no longer be called was never given up | fixed |  |
| [merged_blocks_outgrow_index](merged_blocks_outgrow_index.md): Merges took the index to three times its limit, with fields in small blocks | fixed |  |
| [merged_history_outgrows_index](merged_history_outgrows_index.md): Merges took the index to six times its limit | fixed |  |
| [merged_increase_adds_jumps_between_counters](merged_increase_adds_jumps_between_counters.md): A merged increase had the step from one counter to another | fixed |  |
| [merges_fill_the_disks](merges_fill_the_disks.md): Merges after a backfill fill the disks, and live writes get 503 | fixed | new |
| [mixed_release_lists_numbers_as_text](mixed_release_lists_numbers_as_text.md): A request for text got numbers during an upgrade | fixed |  |
| [move_drops_points_for_fast_clocks](move_drops_points_for_fast_clocks.md): A move dropped the points that only its taker took for expired | fixed |  |
| [move_in_upgrade_undoes_delete](move_in_upgrade_undoes_delete.md): Erased points came back if devices moved during an upgrade | fixed |  |
| [moved_delete_drops_later_post](moved_delete_drops_later_post.md): After a move, the repeat of a delete drops later posts | fixed |  |
| [name_taken_for_zone](name_taken_for_zone.md): A station named WET was taken for a zone | fixed |  |
| [named_files_merge_series](named_files_merge_series.md): Files that name their own series put points in the wrong ones | fixed |  |
| [named_prune_deletes_newer_stray](named_prune_deletes_newer_stray.md): A prune of another cluster's backup took a newer one too | fixed |  |
| [named_token_overloaded_after_restart](named_token_overloaded_after_restart.md): After an outage, queries with a named token were refused as a flood | fixed |  |
| [narrow_control_leader_gives_up_all](narrow_control_leader_gives_up_all.md): A control leader whose link lost large packets gave up the healthy nodes | fixed | narrow_control_leader_gives_up_all (a regression of the fix of narrow_node_never_given_up, never released) |
| [narrow_link_onset_refuses_writes](narrow_link_onset_refuses_writes.md): Writes were refused for a moment as a link began to lose large packets | fixed |  |
| [narrow_links_give_up_sound_nodes](narrow_links_give_up_sound_nodes.md): The control leader gave up sound nodes when its link, or every link, lost large packets | fixed |  |
| [narrow_node_never_given_up](narrow_node_never_given_up.md): A node whose link lost large packets was never given up | fixed |  |
| [nested_difference_invents_zero](nested_difference_invents_zero.md): Two of this round's InfluxQL fixes gave wrong first rows | fixed | wildcard_misses_look_back |
| [new_rule_counts_from_before_it](new_rule_counts_from_before_it.md): A new retention rule counted from a moment before it was set | fixed | new |
| [new_rule_opens_expired_times](new_rule_opens_expired_times.md): A change of retention beside a slow clock opened expired times | fixed |  |
| [new_series_refused_with_room](new_series_refused_with_room.md): One request of many new series gets `no_room` from a half empty index | fixed |  |
| [new_source_in_upgrade_blocks_promotion](new_source_in_upgrade_blocks_promotion.md): After a change of source during an upgrade, no promotion ended | fixed |  |
| [night_mode_doubles_farm_total](night_mode_doubles_farm_total.md): A farm with a night mode had its yearly total doubled | fixed |  |
| [no_room_by_anothers_labels](no_room_by_anothers_labels.md): A new device gets `no_room` because of another sender's long labels | fixed | new |
| [no_room_on_empty_index](no_room_on_empty_index.md): One wide request of history got `no_room` from an empty index | fixed |  |
| [null_dry_run_deletes](null_dry_run_deletes.md): A delete whose `dry_run` was null erased its points | fixed |  |
| [numbers_dropped_as_text](numbers_dropped_as_text.md): Import left out cells with digits, and exited with 0 | fixed | unsplit_rows_dropped, open_quote_hides_rows, quoted_word_swallows_cells |
| [numeric_tag_takes_neighbours_caption](numeric_tag_takes_neighbours_caption.md): A tag of numbers took its neighbour's caption | fixed |  |
| [offload_around_backups_stops_them](offload_around_backups_stops_them.md): An offload store around the backups stopped them | fixed |  |
| [offload_change_meets_other_entry](offload_change_meets_other_entry.md): `admin offload` failed if the store's ledger moved on meanwhile | fixed |  |
| [offload_to_a_copy_of_the_store](offload_to_a_copy_of_the_store.md): Moving to a copy of the offload store lost the objects that the copy lacked | fixed | new |
| [offload_token_is_evicted](offload_token_is_evicted.md): After 128 other stores, a cluster lost the ownership of its offload store | fixed |  |
| [offload_wait_before_heirs_copy](offload_wait_before_heirs_copy.md): `offload --wait` gave up a store that an heir still needed | fixed | new |
| [offset_read_as_missing_date_field](offset_read_as_missing_date_field.md): An offset was read as a missing part of the date | fixed |  |
| [old_delete_drops_unawaited_writes](old_delete_drops_unawaited_writes.md): After any delete, splits and restarts dropped writes of devices that send and close | fixed |  |
| [old_disk_of_first_node](old_disk_of_first_node.md): A disk from when the cluster had one node overruled the other two | fixed |  |
| [old_export_in_workbook_makes_true_1](old_export_in_workbook_makes_true_1.md): The string `true` came back from a workbook as `1` | fixed |  |
| [old_heir_shows_moved_device](old_heir_shows_moved_device.md): An old heir shows a device that it had given away | fixed |  |
| [old_leader_never_ends_promotion](old_leader_never_ends_promotion.md): A node of 0.6.0 could not end a promotion after a newer one had followed | fixed |  |
| [old_lone_disk_cut_off](old_lone_disk_cut_off.md): An old disk that is a whole cluster by itself was believed while no other node reached it | fixed |  |
| [old_lone_disk_fails_first_requests](old_lone_disk_fails_first_requests.md): A node on the disk that it had alone failed its first requests | fixed |  |
| [old_lone_disk_not_reminded](old_lone_disk_not_reminded.md): An old lone disk was believed on a sound network, if other members were dead | fixed |  |
| [older_nodes_misread_patterns](older_nodes_misread_patterns.md): During an upgrade, a pattern deleted or expired series that it did not name | fixed | mixed_delete_erases_other_series, held_rule_expires_other_series |
| [older_peer_holds_up_replacement](older_peer_holds_up_replacement.md): Beside a node of 0.4.0, the replacement of a hung node was not ready | fixed | new |
| [orphaned_replacement_delays_readiness](orphaned_replacement_delays_readiness.md): A replacement whose gateway is killed keeps a node from being ready | fixed |  |
| [outage_mixes_text_of_turbines](outage_mixes_text_of_turbines.md): An outage mixed the text of two turbines | fixed |  |
| [outage_renames_columns_under_two_headings](outage_renames_columns_under_two_headings.md): An outage gave columns the names of others | fixed |  |
| [over_budget_advice_does_not_fit](over_budget_advice_does_not_fit.md): What a 422 said would fit did not | fixed | advice_misses_on_grid_or_late_rows |
| [overlapping_backups_out_of_order](overlapping_backups_out_of_order.md): Overlapping backups were listed out of order | fixed |  |
| [overridden_delete_passes_for_done](overridden_delete_passes_for_done.md): After an override, a lost delete's ID succeeded and erased nothing | fixed |  |
| [overridden_majority_runs_on](overridden_majority_runs_on.md): Two overridden nodes went on as a second cluster | fixed |  |
| [override_follows_one_fast_clock](override_follows_one_fast_clock.md): An override or a disk error let one fast clock expire live points | fixed | lone_clock_followed_after_disk_error, override_follows_fast_clock, lone_clock_after_full_disk |
| [override_forgets_a_transfer](override_forgets_a_transfer.md): An override forgets a transfer, and its devices are erased | fixed |  |
| [override_keeps_old_cut](override_keeps_old_cut.md): An override kept the old cut of a group that missed its last survey | fixed |  |
| [override_keeps_rule_of_cut_off_node](override_keeps_rule_of_cut_off_node.md): An override on a survivor that was cut off expires points by an old rule | fixed |  |
| [override_lost_node_wakes](override_lost_node_wakes.md): An override left the old membership able to commit beside its heir | fixed | two_overrides, override_restarts_healthy_group, override_restarts_sound_group |
| [override_on_former_standby_revives_rule](override_on_former_standby_revives_rule.md): An override and a second promotion revived a deleted rule | fixed |  |
| [override_picks_false_history](override_picks_false_history.md): An override chose a false history over the replica that had every write | fixed | new |
| [override_promotes_half_round](override_promotes_half_round.md): After an override, a waiting promotion kept half a round | fixed |  |
| [override_revives_deleted_rule](override_revives_deleted_rule.md): An override from an old disk expired points by a deleted rule | fixed |  |
| [override_shuns_returned_nodes](override_shuns_returned_nodes.md): Running an interrupted override again left groups on one replica for a minute | fixed |  |
| [override_unknown_joiner_stops_heir](override_unknown_joiner_stops_heir.md): A lost node that the heir never knew stopped the recovered cluster | fixed |  |
| [overwrite_keeps_later_delete_ids](overwrite_keeps_later_delete_ids.md): A cluster that `follow --overwrite` sent back kept the IDs of later deletes | fixed |  |
| [own_entries_hide_a_lost_cut](own_entries_hide_a_lost_cut.md): A leader's own entries hid that it lacked those of the cut | fixed |  |
| [own_pause_called_overload](own_pause_called_overload.md): A gateway took its own pause for an overload | fixed |  |
| [padded_length_cuts_body](padded_length_cuts_body.md): A write whose length is padded with zeros gets 204 for a part of its body | fixed | new |
| [padding_becomes_part_of_labels](padding_becomes_part_of_labels.md): Import made a file's padding part of its labels | fixed |  |
| [padding_strips_quoted_strings](padding_strips_quoted_strings.md): Padding took the blanks inside quotes | fixed |  |
| [page_1_edges](page_1_edges.md): The page hid a spike at the edge of its range, and drew one from outside it | fixed | page_1, page_2 |
| [page_3_outages](page_3_outages.md): The page joined an outage among dropouts, and broke a line beside a burst | fixed | page_3, page_7, page_9 |
| [page_4_singling_out](page_4_singling_out.md): The page lost track of the series that was singled out | fixed | page_4, page_5, page_6 |
| [page_8_small_faults](page_8_small_faults.md): Old figures, the wrong selector, and other small faults of the page | fixed | page_8, page_10, page_11 |
| [page_cache_test_flake](page_cache_test_flake.md): A test of the page cache failed now and then | fixed |  |
| [page_dead_sensor_feeds_formula](page_dead_sensor_feeds_formula.md): A dead sensor fed the page's formulas and curves | fixed |  |
| [page_draws_what_is_not_there](page_draws_what_is_not_there.md): The page drew false spikes, false outages and a failing turbine that looked healthy | fixed |  |
| [page_fleet_click_drops_farm](page_fleet_click_drops_farm.md): A click in Fleet removed the farm from a comparison | fixed |  |
| [page_formula_drawn_while_false](page_formula_drawn_while_false.md): The page drew a formula while its condition was false | fixed |  |
| [page_formula_fails_in_upgrade](page_formula_fails_in_upgrade.md): The page's formulas failed behind a balancer during an upgrade | fixed |  |
| [page_formula_of_listed_inputs](page_formula_of_listed_inputs.md): A formula failed on a panel that listed both its inputs | fixed |  |
| [page_omits_text_beside_numbers](page_omits_text_beside_numbers.md): A panel left out one device's text without a word | fixed |  |
| [page_parts_count_retired_series](page_parts_count_retired_series.md): A panel counted series that ended before its range against its limit | fixed | new (a gap in the fix of K29c) |
| [page_refused_for_ended_series](page_refused_for_ended_series.md): The page refused one series because of many that had ended | fixed |  |
| [page_singled_out_line_empties_board](page_singled_out_line_empties_board.md): A singled-out line emptied a board | fixed |  |
| [page_small_faults](page_small_faults.md): Four small faults of the page | fixed |  |
| [page_states_hide_text](page_states_hide_text.md): The page's States hid the text of a field that had ever had a number | fixed |  |
| [page_tests_share_ports](page_tests_share_ports.md): Two of the page's test files took the same ports, and the run hung | fixed | new (in the tests only) |
| [page_timeline_states_future](page_timeline_states_future.md): A timeline stated the future | fixed |  |
| [paired_times_drift](paired_times_drift.md): Import settled the time from the first rows and from headings alone | fixed | paired_times_first_wins, hour_read_as_year, decimal_hours_read_as_minutes, number_read_as_unix_time, value_taken_for_time_part |
| [paired_times_under_extreme_word](paired_times_under_extreme_word.md): Two words in headings still let a doubtful file in | fixed | slot_devices_merged |
| [paired_times_with_unit](paired_times_with_unit.md): A sensor with a unit in its heading still got its neighbour's times | fixed | new (a gap in the fix of paired_times_under_extreme_word) |
| [parquet_export_with_fffd_is_refused](parquet_export_with_fffd_is_refused.md): A Parquet export with U+FFFD in a label's name did not import | fixed |  |
| [parquet_export_with_label_tags](parquet_export_with_label_tags.md): An export with the label `tags` was called damaged | fixed |  |
| [parquet_strings_become_numbers](parquet_strings_become_numbers.md): Import made numbers of Parquet's strings 2.10 and 007 | fixed |  |
| [partition_folders_merge_devices](partition_folders_merge_devices.md): A partitioned table lost its devices | fixed |  |
| [partly_hung_directory_stays_shut](partly_hung_directory_stays_shut.md): Hung objects beside sound ones shut a directory for good | fixed |  |
| [parts_double_bursts_within_a_step](parts_double_bursts_within_a_step.md): Parts of a long range carried a double count into it | fixed |  |
| [parts_double_long_total](parts_double_long_total.md): Parts of a long range passed by chance, and doubled its total | fixed |  |
| [pattern_on_long_text_now_refused](pattern_on_long_text_now_refused.md): A plain pattern on long strings timed out | fixed |  |
| [pattern_stops_writes](pattern_stops_writes.md): One chart request stopped all writes | fixed | lookup_overlap |
| [pattern_with_early_first_word_refused](pattern_with_early_first_word_refused.md): A plain pattern still timed out if its first word came early | fixed |  |
| [pause_shifts_arrival](pause_shifts_arrival.md): A pause just after a write was read let it undo a delete | fixed |  |
| [paused_follow_undoes_promotion](paused_follow_undoes_promotion.md): An order to follow that a paused node read late undid a promotion | fixed |  |
| [paused_node_ends_with_its_shell](paused_node_ends_with_its_shell.md): A paused node ended, with no word, when the shell that began it exited | fixed |  |
| [paused_standby_revives_revoked_token](paused_standby_revives_revoked_token.md): A paused node of a former standby brought a revoked token back | fixed |  |
| [pauses_pass_for_distance](pauses_pass_for_distance.md): A starved leader's pauses passed for distance | fixed |  |
| [place_by_fills_the_disks](place_by_fills_the_disks.md): Turning on a label could fill disks that were half full | fixed | new |
| [plain_zone_names_now_refused](plain_zone_names_now_refused.md): Files with one clear zone were refused | fixed |  |
| [policy_statement_stops_lp_import](policy_statement_stops_lp_import.md): A statement under `# DDL` stopped an import | fixed |  |
| [port_probe_inherited](port_probe_inherited.md): Tests failed now and then with "address already in use" | fixed | new (made likely by the fix of up_on_busy_port_says_ready) |
| [ports_handed_out_twice](ports_handed_out_twice.md): Two tests were given the same ports | fixed | new |
| [post_without_length_gets_204](post_without_length_gets_204.md): A post with no length got 204, and stored nothing | fixed |  |
| [preview_slow_clock_node_down](preview_slow_clock_node_down.md): The new count of a retention change could be too low | fixed | lone_clock_preview_counts_nothing |
| [promoted_standby_misjudges_rule_origins](promoted_standby_misjudges_rule_origins.md): A promoted standby took a backup's retention rule for its operator's | fixed |  |
| [promotion_hides_later_backup](promotion_hides_later_backup.md): A promotion did not name the backups of a source that was put back | fixed |  |
| [promotion_misses_moved_source](promotion_misses_moved_source.md): A promotion said nothing of a moved source's later backups | fixed |  |
| [promotion_skips_delete_ids](promotion_skips_delete_ids.md): A promotion skipped its backup's IDs of deletes | fixed |  |
| [provider_outage_forgets_known_keys](provider_outage_forgets_known_keys.md): An outage of the identity provider locked everybody out | fixed |  |
| [proxy_403_ends_backup](proxy_403_ends_backup.md): A proxy's passing 403 ended a backup | fixed |  |
| [prune_deletes_others_stray_backup](prune_deletes_others_stray_backup.md): A routine prune deleted another cluster's only backup | fixed |  |
| [prune_spoils_unlisted_backup](prune_spoils_unlisted_backup.md): A prune deleted files of an earlier release's backup that no listing showed | fixed |  |
| [prune_takes_backup_before_restore_lease](prune_takes_backup_before_restore_lease.md): A prune deleted the backup of a restore that was waiting for a node | fixed | restore_fails_when_store_writes_hang |
| [prune_takes_backup_of_readonly_restore](prune_takes_backup_of_readonly_restore.md): A prune did not spare the backup of a restore that cannot write | fixed |  |
| [prune_within_fast_clock](prune_within_fast_clock.md): One fast clock made a prune drop all earlier backups | fixed |  |
| [put_back_after_going_back_refused](put_back_after_going_back_refused.md): A disk that is put back at an address that an older release gave the member is refused | fixed | new |
| [query_fails_when_replicas_move](query_fails_when_replicas_move.md): A query failed if all replicas of a group moved while it ran | fixed |  |
| [quiet_day_of_none_is_dropped](quiet_day_of_none_is_dropped.md): Import dropped an alarm that was None all day | fixed |  |
| [read_blip_condemns_all_slices](read_blip_condemns_all_slices.md): A second of read errors made a node condemn half of its sound slices | fixed | new (caused by the fix that checks all copies after one is found damaged) |
| [read_waits_for_paused_holder](read_waits_for_paused_holder.md): A chart waited 2 s for a holder that had just paused | fixed |  |
| [read_write_hidden_by_next_post](read_write_hidden_by_next_post.md): An overdue write undid a delete, if it was read just before a pause and another followed it | fixed |  |
| [readers_use_up_the_reserve](readers_use_up_the_reserve.md): Saved boards and the records of exports could fill a disk past its reserve | fixed | new |
| [ready_after_source_returns](ready_after_source_returns.md): All three nodes were ready with one copy, after the first had been dead | fixed | full_joiner_keeps_other_unready |
| [ready_before_slices_copied](ready_before_slices_copied.md): A new node was ready before it had the slices | fixed |  |
| [ready_then_exits_for_memory](ready_then_exits_for_memory.md): A node said that it was ready, and then exited for lack of memory | fixed |  |
| [recheck_after_overlap](recheck_after_overlap.md): `--recheck` missed the files of a backup that overlapped another | fixed |  |
| [refused_chart_holds_all_runs](refused_chart_holds_all_runs.md): A chart that was refused took a node far past its memory | fixed |  |
| [refused_prune_blocks_backups](refused_prune_blocks_backups.md): A refused prune stopped all later backups | fixed |  |
| [refused_replacement_drops_post](refused_replacement_drops_post.md): A replacement that erased nothing dropped a post | fixed |  |
| [refused_restore_stops_queries](refused_restore_stops_queries.md): A refused restore stopped all queries | fixed |  |
| [regex_group_matches_other_series](regex_group_matches_other_series.md): Patterns picked other series than RE2 does | fixed | regex_any_case_list_drops_umlauts, regex_group_retention_skips_preview |
| [reign_on_a_full_disk](reign_on_a_full_disk.md): A reign that counted on a full disk stopped its group for good | fixed |  |
| [removal_loses_open_replacement](removal_loses_open_replacement.md): Removing nodes lost the files of an open job | fixed | removal_loses_open_seal, removal_loses_open_restore_step |
| [removal_taken_back_elsewhere](removal_taken_back_elsewhere.md): A removal counted checks from one that had been taken back | fixed | new |
| [remove_dead_node_hangs](remove_dead_node_hangs.md): Removals and repairs waited for moves that could not end | fixed | remove_dead_node_never_ends, remove_dead_node_stops_splits, dead_joiner_cannot_be_removed, unreachable_joiner_blocks_repair, stalled_disk_blocks_removals |
| [removed_store_blocks_take_over](removed_store_blocks_take_over.md): A former store that was gone blocked a take-over | fixed |  |
| [rename_copies_deleted_points](rename_copies_deleted_points.md): A running rename could copy points that were just deleted | fixed |  |
| [rename_misses_shorter_retention](rename_misses_shorter_retention.md): A rename did not see a bucket's shorter rule | fixed |  |
| [rename_passes_replacement](rename_passes_replacement.md): A rename brought back points that a replacement had erased | fixed |  |
| [rename_revives_expired](rename_revives_expired.md): A rename brought back points that had expired | fixed |  |
| [rename_trusts_one_clock](rename_trusts_one_clock.md): A rename judged retention by one node's clock | fixed |  |
| [rename_under_retention](rename_under_retention.md): A rename could not end where retention was taking points | fixed | new |
| [reordered_export_loses_types](reordered_export_loses_types.md): An export whose columns had been reordered lost its text, and gained a label | fixed |  |
| [reordered_export_merges_devices](reordered_export_merges_devices.md): An export with its time first merged devices | fixed |  |
| [repeated_delete_drops_later_post](repeated_delete_drops_later_post.md): The repeat of a delete dropped a post that came after the delete had taken effect | fixed | resumed_delete_drops_later_post |
| [repeated_follow_undoes_promotion](repeated_follow_undoes_promotion.md): A repeated order to follow undid a promotion | fixed |  |
| [repeated_replacement_hides_rename](repeated_replacement_hides_rename.md): The repeat of a replacement that a rename had passed got 200 | fixed |  |
| [repeated_revoke_ends_new_token](repeated_revoke_ends_new_token.md): A revocation in a paused node ended a new token of the same name | fixed |  |
| [repeated_strings_pass_memory](repeated_strings_pass_memory.md): Repeated strings took a node past its memory | fixed |  |
| [replaced_directory_moves_unawares](replaced_directory_moves_unawares.md): A replaced directory that moved could stop its successor | fixed | new |
| [replaced_machine_ends_its_successor](replaced_machine_ends_its_successor.md): A replaced machine that booted first made its successor exit | fixed |  |
| [replaced_mount_stays_unreadable](replaced_mount_stays_unreadable.md): A directory stayed shut after its mount was replaced | fixed |  |
| [replaced_node_refuses_to_yield_in_upgrade](replaced_node_refuses_to_yield_in_upgrade.md): A replaced node refused the news of its successor | fixed | half_accepted_replacement_stalls_cluster |
| [replaced_node_returns](replaced_node_returns.md): Two processes ran as one member | fixed | replaced_node_wakes, cloned_node_runs_twice, replacement_of_hung_node |
| [replaced_numbers_drop_posted_text](replaced_numbers_drop_posted_text.md): Replacing a field's numbers dropped a post of its text | fixed |  |
| [report_fails_on_replacement_char](report_fails_on_replacement_char.md): A label with U+FFFD failed a paged report | fixed |  |
| [rerun_restore_skips_deleted](rerun_restore_skips_deleted.md): A restore that was run again skipped what had been deleted since | fixed |  |
| [resaved_export_blanks_text](resaved_export_blanks_text.md): An export that pandas had saved again blanked its text | fixed |  |
| [resaved_export_changes_labels](resaved_export_changes_labels.md): An export that was saved again came back with other labels | fixed |  |
| [restart_fails_long_replacement](restart_fails_long_replacement.md): Another node's restart failed a long replacement | fixed |  |
| [restart_just_after_override_stops_control](restart_just_after_override_stops_control.md): A restart just after an override stopped the control group | fixed |  |
| [restart_reads_every_slice](restart_reads_every_slice.md): A restart read the whole disk | fixed |  |
| [restart_revives_dropped_secret](restart_revives_dropped_secret.md): A node that restarted went back to a dropped secret | fixed | new |
| [restart_waives_repeats_condition](restart_waives_repeats_condition.md): After a restart, a repeated replacement erased a later write | fixed |  |
| [restore_drags_exemption_behind](restore_drags_exemption_behind.md): A rule that was held back in a restore dragged an exemption with it | fixed |  |
| [restore_follows_the_mover](restore_follows_the_mover.md): A node restored third copies while other slices had only one | fixed |  |
| [restore_puts_exemption_behind_own_rule](restore_puts_exemption_behind_own_rule.md): A restore put the operator's exemption behind a shorter rule | fixed |  |
| [restore_reverses_own_rules](restore_reverses_own_rules.md): A restore reversed the operator's rules | fixed |  |
| [restore_skips_neighbours_of_lost_slice](restore_skips_neighbours_of_lost_slice.md): `restore --match` left out series that were in no lost slice | fixed |  |
| [restore_stops_at_lost_slice](restore_stops_at_lost_slice.md): One lost slice stopped `restore --match` | fixed |  |
| [restore_trusts_lost_ids](restore_trusts_lost_ids.md): A restore could trust series IDs that a reign had lost | fixed |  |
| [resume_url_too_long](resume_url_too_long.md): A resume's URL could be too long for a proxy | fixed |  |
| [resume_uses_callers_labels](resume_uses_callers_labels.md): A resumed Go export lost points if the caller had changed the labels | fixed | new (caused by the fix of export_restarts_from_zero) |
| [retention_changes_race](retention_changes_race.md): A change of retention was not the one that had been counted | fixed | rule_during_restore |
| [retention_ignores_flags](retention_ignores_flags.md): `admin retention` ignored a first `--match`, and a blank `--keep` | fixed |  |
| [retention_preview_hangs](retention_preview_hangs.md): A preview of retention hung without the control group | fixed |  |
| [reused_address_twin](reused_address_twin.md): A default name was taken for a claim to a member | fixed | new_node_takes_live_identity, swapped_addresses, damaged_topology_after_move |
| [reverted_rule_stays_in_force](reverted_rule_stays_in_force.md): A retention rule that was taken back stayed in force for a minute | fixed |  |
| [roll_absent_key_403](roll_absent_key_403.md): A store that answers 403 for absent keys could not be used | fixed | roll_absent_key_403 (a regression of the fix of K33, never released) |
| [roll_in_write_once_store](roll_in_write_once_store.md): A bucket that replaces nothing refused the second backup | fixed |  |
| [rolling_move_splits_backups](rolling_move_splits_backups.md): A rolling move split a cluster's backups | fixed |  |
| [rotating_tag_counts_twice](rotating_tag_counts_twice.md): One device whose tag rotates counted as several | fixed |  |
| [rule_beside_suspended_exemption](rule_beside_suspended_exemption.md): A new rule expired the series that a suspended rule exempted | fixed |  |
| [rule_lands_after_its_undoing](rule_lands_after_its_undoing.md): A retention rule that timed out took effect after it was taken back | fixed |  |
| [rule_set_again_lost_in_second_restore](rule_set_again_lost_in_second_restore.md): A second restore dropped an operator's rule that equalled one of the first backup | fixed |  |
| [rule_with_bad_byte_crashes](rule_with_bad_byte_crashes.md): A retention rule with a byte that is not UTF-8 ended the node | fixed |  |
| [running_restore_writes_into_standby](running_restore_writes_into_standby.md): A running restore wrote into a new standby | fixed |  |
| [s3_rot_blocks_restore](s3_rot_blocks_restore.md): One unreadable object stopped a restore, and could not be mended | fixed |  |
| [saved_export_loses_series](saved_export_loses_series.md): An export that another program had saved again lost its names and labels | fixed |  |
| [scanner_keeps_tab_in_field](scanner_keeps_tab_in_field.md): One sender's key moved another's points to a different series | fixed |  |
| [scans_swell_before_refusal](scans_swell_before_refusal.md): A scan took hundreds of MiB before it was refused | fixed | new |
| [seal_gets_token_with_neighbours_refused](seal_gets_token_with_neighbours_refused.md): A seal turned an answered chart with neighbours into a 422 | fixed | new (caused by the fix of token_after_seal_moves_raw_points) |
| [second_restore_in_upgrade_keeps_first_rules](second_restore_in_upgrade_keeps_first_rules.md): A second restore kept the first backup's shorter rule | fixed |  |
| [second_table_merged](second_table_merged.md): Import stored rows of another shape under the first headings | fixed | extra_cell_shifts_values, blank_cell_shifts_spaced_columns, blank_tag_merges_devices, device_blocks_merged, unit_row_taken_for_headings, cr_file_with_one_lf_refused |
| [second_upgrade_fences_live_member](second_upgrade_fences_live_member.md): Runs ranked a directory from an older release wrongly | fixed | copy_from_before_upgrade_refused, runs_deleted_under_hold_refused |
| [seldom_on_device_counts_twice](seldom_on_device_counts_twice.md): A device that is seldom on, and changes a tag, counted as two | fixed |  |
| [separate_devices_get_no_total](separate_devices_get_no_total.md): Separate devices were refused their total | fixed |  |
| [shared_rule_passes_backups_exemption](shared_rule_passes_backups_exemption.md): A rule that both lists had passed the backup's exemption | fixed |  |
| [sheet_of_text_dropped](sheet_of_text_dropped.md): Import passed over a sheet of text | fixed |  |
| [shell_tag_value_is_split](shell_tag_value_is_split.md): A tag's value such as `a,z=c` became two tags | fixed | server_csv_with_absent_tag_refused |
| [shelved_slices_hide_text](shelved_slices_hide_text.md): Shelving hid a field's text | fixed |  |
| [short_windows_at_clock_change](short_windows_at_clock_change.md): Short windows did not begin as the manual said at a change of clocks | fixed |  |
| [slow_disk_blocks_promotion_in_upgrade](slow_disk_blocks_promotion_in_upgrade.md): On slow disks, no promotion ended during an upgrade | fixed |  |
| [slow_patterns_pass_for_outage](slow_patterns_pass_for_outage.md): A flood of slow patterns passed for an outage | fixed | new |
| [slow_readers_memory](slow_readers_memory.md): Slow readers were in no share of memory, disk or descriptors | fixed | spool_fills_disk, descriptors |
| [slow_rule_stops_writes](slow_rule_stops_writes.md): A retention rule with a slow pattern stopped writes | fixed |  |
| [slow_rules_rematched](slow_rules_rematched.md): A change of one rule's time matched all rules again | fixed |  |
| [sole_seed_never_rejoins](sole_seed_never_rejoins.md): The only seed never came back from an empty disk | fixed |  |
| [sole_voter_without_witness](sole_voter_without_witness.md): A sole voter with a dead joiner and no 0-synced set its only log aside | fixed |  |
| [sound_grid_with_state_refused](sound_grid_with_state_refused.md): A sound file with a column of states was refused | fixed |  |
| [sound_grid_with_words_refused](sound_grid_with_words_refused.md): A sound file with two rows of headings and a column of words is refused | fixed |  |
| [sound_imports_refused](sound_imports_refused.md): Four kinds of sound file were refused | fixed |  |
| [spare_columns_refuse_sound_file](spare_columns_refuse_sound_file.md): Two spare columns got a sound file refused | fixed |  |
| [stale_zone_rules_shift_times](stale_zone_rules_shift_times.md): Zones whose rules had changed were an hour off | fixed |  |
| [stalled_answer_hangs_prune](stalled_answer_hangs_prune.md): One stalled S3 answer hung a prune, and every later backup | fixed |  |
| [stalled_disk_fills_memory](stalled_disk_fills_memory.md): A node with a stalled disk grew without bound | fixed |  |
| [stalled_disk_of_quiet_node_unnoticed](stalled_disk_of_quiet_node_unnoticed.md): A stalled disk went unnoticed if its node's replicas were idle | fixed |  |
| [stalled_senders_take_all_places](stalled_senders_take_all_places.md): Stalled uploads took all connections | fixed | new (reached sooner since connections are bounded by memory) |
| [stand_in_holds_whole_series](stand_in_holds_whole_series.md): A stand-in for a full disk held the whole of a series | fixed |  |
| [stand_in_of_six_holds_whole_series](stand_in_of_six_holds_whole_series.md): With one of six disks short, a stand-in held the whole of a series | fixed |  |
| [standby_goes_back_to_older_backup](standby_goes_back_to_older_backup.md): A standby went back to an earlier backup | fixed |  |
| [standby_node_panics_in_split](standby_node_panics_in_split.md): Nodes of a standby panicked while groups split | fixed |  |
| [standby_settles_within_a_lease](standby_settles_within_a_lease.md): A revoked token worked for a moment on a standby that had settled | fixed | new |
| [standby_trusts_an_heir](standby_trusts_an_heir.md): After an override, a standby lacked points of the backup that it named | fixed | new |
| [starved_host_gets_writes_refused](starved_host_gets_writes_refused.md): On a starved host, healthy nodes refused a trickle of writes as overloaded | fixed |  |
| [starved_leader_fails_writes](starved_leader_fails_writes.md): Writes through other nodes failed while a leader was starved of CPU | fixed |  |
| [status_code_settles_decimal_commas](status_code_settles_decimal_commas.md): A status code such as `4.3` made `1,101` into 1101 | fixed |  |
| [status_hides_dead_nodes](status_hides_dead_nodes.md): Status showed dead nodes as active while the control group was down | fixed |  |
| [status_remembers_an_outage](status_remembers_an_outage.md): `status` reports an outage of the offload store that is over | fixed |  |
| [steady_chunked_uploads_cut](steady_chunked_uploads_cut.md): Chunked uploads that were never silent were disconnected on a full node | fixed | new (caused by the fix of stalled_senders_take_all_places) |
| [steady_reader_cut_off](steady_reader_cut_off.md): A steady reader at 10 kB/s was cut off | fixed |  |
| [still_mouse_zooms](still_mouse_zooms.md): A chart that passed under a still mouse zoomed | fixed | new |
| [stop_drops_unread_writes](stop_drops_unread_writes.md): A stopping node dropped writes that it had not read | fixed |  |
| [stop_during_a_split](stop_during_a_split.md): A node that was stopped during a split could fail to exit | fixed | new |
| [stop_during_leap_strands_group](stop_during_leap_strands_group.md): A lone node that is stopped as it goes on from a cut log left a group without a leader | fixed |  |
| [stopped_follow_leaves_standby_writable](stopped_follow_leaves_standby_writable.md): A standby took writes after its order was cut off | fixed |  |
| [stopped_prune_strands_files](stopped_prune_strands_files.md): A stopped prune of a cluster's last backup left its files for good | fixed |  |
| [store_refusal_names_no_node](store_refusal_names_no_node.md): A backup did not say which node the store had refused | fixed |  |
| [store_unmounted_midway](store_unmounted_midway.md): A backup was listed as whole though the store lacked files | fixed |  |
| [stray_quote_before_line_break](stray_quote_before_line_break.md): A stray quote swallowed lines if the next string began with a line break | fixed | new (a gap in the fix of stray_quote_swallows_lines) |
| [stray_quote_swallows_lines](stray_quote_swallows_lines.md): A stray quote swallowed sound lines | fixed | escaped_line_break_makes_series, multiline_string_text_stored |
| [stray_time_widens_replacement](stray_time_widens_replacement.md): One stray time in a file had `--replace` erase years | fixed | cut_year_before_clock_replaces_history |
| [strings_of_one_code](strings_of_one_code.md): Two strings with one hash counted as equal | fixed | new |
| [stuck_leader_picks_removed_heir](stuck_leader_picks_removed_heir.md): A leader that stuck during a move kept handing its lead to a removed replica | fixed | new |
| [subfolder_hides_partition](subfolder_hides_partition.md): A subfolder hid the folder that names a device | fixed |  |
| [subquery_text_condition_drops_rows](subquery_text_condition_drops_rows.md): A condition on text, inside and outside a subquery, dropped rows | fixed |  |
| [subquery_text_null_rows_dropped](subquery_text_null_rows_dropped.md): A subquery's rows were lost where its text was null | fixed |  |
| [suspended_rule_cannot_be_deleted](suspended_rule_cannot_be_deleted.md): A suspended retention rule could not be deleted | fixed |  |
| [table_headings_spin](table_headings_spin.md): A table's headings kept a core busy | fixed |  |
| [tabs_pass_for_padding_merge_devices](tabs_pass_for_padding_merge_devices.md): An export saved with tabs merged devices | fixed |  |
| [text_only_export_refused](text_only_export_refused.md): An export of only text was refused | fixed |  |
| [text_pattern_outlasts_timeout](text_pattern_outlasts_timeout.md): A pattern went on matching text after its query had ended | fixed |  |
| [text_rows_with_bad_time_vanish](text_rows_with_bad_time_vanish.md): Rows of text with an unreadable time vanished | fixed |  |
| [thin_link_keeps_regaining_leads](thin_link_keeps_regaining_leads.md): A node with a thin link kept getting its leads back | fixed |  |
| [thin_link_onset_fails_writes](thin_link_onset_fails_writes.md): Writes fail until a leader with a thin link has lost its leads | fixed |  |
| [thin_link_outlasts_its_fault](thin_link_outlasts_its_fault.md): A link that had been thin stayed slow, so the next fault failed requests | fixed |  |
| [title_names_numbers_by_month](title_names_numbers_by_month.md): A title gave a column another name each month | fixed |  |
| [tls_body_counted_as_header](tls_body_counted_as_header.md): Small TLS writes on slow links were disconnected | fixed | new (caused by the limit on unfinished headers) |
| [tls_close_hides_arrival](tls_close_hides_arrival.md): A TLS close or a second request after a delete let an overdue write undo it | fixed |  |
| [tls_cut_answer_ends_cleanly](tls_cut_answer_ends_cleanly.md): Behind a proxy that speaks HTTP/1.0 over TLS, a cut answer ends as a clean 200 | fixed |  |
| [token_after_seal_moves_raw_points](token_after_seal_moves_raw_points.md): A token from before a seal moved all the sealed points | fixed | token_after_seal_short_runs_move |
| [token_after_seal_times_out](token_after_seal_times_out.md): Last values of many short series timed out at a token from before a seal | fixed | new (caused by the fix of token_after_seal_moves_raw_points) |
| [token_loses_points_after_device_returns](token_loses_points_after_device_returns.md): A token lost points when their device came back to a group | fixed |  |
| [token_sent_to_former_gateway](token_sent_to_former_gateway.md): The Go client gave its token to an address's new owner | fixed |  |
| [tokens_leave_ranges_unnamed](tokens_leave_ranges_unnamed.md): With a token, an error left out ranges or named other selectors | fixed |  |
| [trail_hides_formula_inputs](trail_hides_formula_inputs.md): The trail did not say what an exported formula had read | fixed | new |
| [trickle_keeps_fleet_refused](trickle_keeps_fleet_refused.md): A fleet that posts in step stayed refused beside a trickle, or at a slower pace | fixed | slower_fleet_stays_refused |
| [turns_refused_by_chance](turns_refused_by_chance.md): Separate devices can be taken for series that take turns | fixed | new |
| [turns_weighed_by_bursts](turns_weighed_by_bursts.md): Untidy changes of a tag counted time twice, and lossy fleets were refused | fixed |  |
| [twin_heading_renames_every_column](twin_heading_renames_every_column.md): One repeated heading renamed every column | fixed |  |
| [twin_of_words_renames_lone_column](twin_of_words_renames_lone_column.md): Words in place of a twin's numbers rename another column | fixed |  |
| [twins_lose_a_held_state](twins_lose_a_held_state.md): Two strings of one code made a scan miss points | fixed | new |
| [twins_take_words_of_a_title](twins_take_words_of_a_title.md): Repeated headings took the words of a title | fixed |  |
| [two_point_turns_count_twice](two_point_turns_count_twice.md): A device with turns of two points counted twice | fixed |  |
| [two_short_holders_stop_writes](two_short_holders_stop_writes.md): Two full disks stopped the writes of a group that had no replica on them | fixed |  |
| [typed_numbers_settle_text_commas](typed_numbers_settle_text_commas.md): Import took a decimal mark from numbers that have none | fixed | decimal_comma_refuses_true_numbers, thousands_dot_in_comma_csv |
| [unavailable_omits_ranges](unavailable_omits_ranges.md): Some errors left out ranges that were known to be missing | fixed |  |
| [unawaited_post_lost_to_widest_range](unawaited_post_lost_to_widest_range.md): A new leader dropped a post that lay between the spans of a replacement | fixed |  |
| [unchanged_since_revives_expired](unchanged_since_revives_expired.md): A replacement with `unchanged_since` brought expired points back | fixed |  |
| [unchecked_token_drops_silently](unchecked_token_drops_silently.md): A write whose named token could not be checked was dropped if its sender had left | fixed | new |
| [unit_row_mixes_devices_in_outage](unit_row_mixes_devices_in_outage.md): A row of units mixed turbines in an outage | fixed |  |
| [unjoined_flood_times_out](unjoined_flood_times_out.md): On a very slow cluster, some of a flood of backfill got `unavailable` in place of a refusal | fixed | new |
| [unread_bodies_take_all_places](unread_bodies_take_all_places.md): Stalled bodies that no handler read took all connections | fixed | slow_first_tls_record |
| [unreadable_object_holds_standby_back](unreadable_object_holds_standby_back.md): One rotten object held a standby back | fixed |  |
| [unreadable_object_stops_all_backups](unreadable_object_stops_all_backups.md): One rotten image stopped all backups | fixed |  |
| [unvouched_first_node_never_told](unvouched_first_node_never_told.md): A first node with a damaged log waited for good, though the cluster called it | fixed |  |
| [up_after_remove](up_after_remove.md): `up` could not reopen a cluster after `admin remove` | fixed |  |
| [up_grows_ready_with_one_copy](up_grows_ready_with_one_copy.md): `up` said `ready` for a grown cluster that had one copy | fixed | up_growth_blocked_by_damaged_slice, up_interrupted_growth_keeps_old_size |
| [up_on_busy_port_says_ready](up_on_busy_port_says_ready.md): A second `up` said ready for the first cluster's nodes | fixed |  |
| [upgrade_after_failed_restore_stops_queries](upgrade_after_failed_restore_stops_queries.md): An upgrade stops the queries of a cluster whose restore once failed | fixed |  |
| [upgrade_exits_on_overrated_index](upgrade_exits_on_overrated_index.md): A node that fitted its `--memory` exited after an upgrade | fixed |  |
| [upload_waits_under_a_lock](upload_waits_under_a_lock.md): An upload to S3 waited for the disk under a lock | fixed | new |
| [verbose_ping_gets_204](verbose_ping_gets_204.md): `/ping?verbose=true` answered 204 | fixed |  |
| [version_column_settles_decimal_commas](version_column_settles_decimal_commas.md): A version number made `49,987` into 49987 | fixed |  |
| [where_integer_division](where_integer_division.md): In WHERE, / did not truncate a field that was written as an integer | fixed |  |
| [wide_history_stalls_import](wide_history_stalls_import.md): Wide history gets 503 for minutes, and `import` gives up | fixed |  |
| [wide_table_drops_numbers_beside_text](wide_table_drops_numbers_beside_text.md): A wide table lacked the numbers of a field that also had text | fixed |  |
| [withdrawn_key_outlasts_ten_minutes](withdrawn_key_outlasts_ten_minutes.md): A token of a withdrawn key passed after a quiet night | fixed |  |
| [withdrawn_unsent_replacement_conflicts](withdrawn_unsent_replacement_conflicts.md): A replacement that was half sent to a paused node ended in a conflict | fixed |  |
| [worded_state_renames_neighbours](worded_state_renames_neighbours.md): Words under a heading like a state's renamed the columns beside them | fixed |  |
| [work_outside_admission](work_outside_admission.md): Some routes had no turn, no deadline or no guard against a panic | fixed |  |
| [workbook_tags_change_series](workbook_tags_change_series.md): A workbook's tags went to other series | fixed |  |
| [workbook_text_loses_white_space](workbook_text_loses_white_space.md): A workbook's text lost its line breaks | fixed |  |
| [write_beside_restore_stops_backups](write_beside_restore_stops_backups.md): A bulk write beside the start of a restore stopped all later backups | fixed |  |
| [write_visible_in_pieces](write_visible_in_pieces.md): A write that got 503 for want of room was seen in pieces | fixed |  |
| [writes_behind_a_closing_answer](writes_behind_a_closing_answer.md): Posts behind an answer that closed the connection vanished | fixed | posts_behind_still_lost_uncounted |
| [writes_behind_an_unheard_answer](writes_behind_an_unheard_answer.md): Writes are dropped uncounted when an earlier answer meets their closed connection | fixed | new |
| [yielded_at_blocks_old_promotion](yielded_at_blocks_old_promotion.md): Another new field kept a node of 0.6.0 from ending a promotion | fixed |  |
| [zone_in_heading_ignored](zone_in_heading_ignored.md): Import read words about the zone as UTC | fixed | zone_in_title_with_clock_ignored, offset_from_utc_read_as_utc, summer_time_remark_ignored, later_zone_ignored, time_format_zone_name, timezone_flag_shifts_utc_column, utc_time_shifted_by_offset_column |
| [zone_name_overrules_rest_of_title](zone_name_overrules_rest_of_title.md): A zone's name overruled the rest of a title | fixed |  |
| [zone_ready_before_copies_spread](zone_ready_before_copies_spread.md): A returning zone was ready before it had its share | fixed |  |
| [zones_differ_by_machine](zones_differ_by_machine.md): Nodes took time zones from their machines | fixed |  |
