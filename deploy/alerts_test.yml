# promtool test rules alerts_test.yml
rule_files: [alerts.yml]
evaluation_interval: 1m
tests:
  - name: a healthy cluster
    interval: 1m
    input_series:
      - {series: 'up{job="shardline",instance="a"}', values: 1x120}
      - {series: 'shardline_nodes{state="dead",job="shardline",instance="a"}', values: 0x120}
      - {series: 'shardline_node_open{job="shardline",instance="a"}', values: 1x120}
      - {series: 'shardline_node_ready{job="shardline",instance="a"}', values: 1x120}
      - {series: 'shardline_node_stuck{job="shardline",instance="a"}', values: 0x120}
      - {series: 'shardline_replicas_differing{job="shardline",instance="a"}', values: 0x120}
      - {series: 'shardline_peer_detours{job="shardline",instance="a"}', values: 0x120}
      - {series: 'shardline_raft_leaders{job="shardline",instance="a"}', values: 17x120}
      - {series: 'shardline_groups{job="shardline",instance="a"}', values: 17x120}
      - {series: 'shardline_raft_leaderless_replicas{job="shardline",instance="a"}', values: 0x120}
      - {series: 'shardline_disk_free_bytes{job="shardline",instance="a"}', values: 200x120}
      - {series: 'shardline_disk_total_bytes{job="shardline",instance="a"}', values: 1000x120}
      - {series: 'shardline_disk_reserve_bytes{job="shardline",instance="a"}', values: 50x120}
      - {series: 'shardline_disk_level{job="shardline",instance="a"}', values: 0x120}
      - {series: 'shardline_slice_damaged_total{job="shardline",instance="a"}', values: 3x120}
      - {series: 'shardline_raft_damage_total{job="shardline",instance="a"}', values: 0x120}
      - {series: 'shardline_files_short_of_copies{job="shardline",instance="a"}', values: 0x120}
      - {series: 'shardline_files_missing{job="shardline",instance="a"}', values: 0x120}
      - {series: 'shardline_write_head_full_total{job="shardline",instance="a"}', values: 5x120}
      - {series: 'shardline_index_fullness{job="shardline",instance="a"}', values: 0.7x120}
      - {series: 'shardline_backup_last_success_timestamp_seconds{job="shardline",instance="a"}', values: 0x120}
      - {series: 'shardline_restore_unfinished{job="shardline",instance="a"}', values: 0x120}
      - {series: 'shardline_retention_suspended_rules{job="shardline",instance="a"}', values: 0x120}
      - {series: 'shardline_certificate_expiry_timestamp_seconds{job="shardline",instance="a"}', values: 9000000x120}
      - {series: 'shardline_credentials_unusable{job="shardline",instance="a"}', values: 0x120}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 2h
        exp_samples: []
  - name: a node is down or paused
    interval: 1m
    input_series:
      - {series: 'up{job="shardline",instance="a"}', values: 1 0x5}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 3m
        exp_samples: [{labels: '{alertname="ShardlineNodeDown"}', value: 1}]
  - name: it stays so
    interval: 1m
    input_series:
      - {series: 'shardline_nodes{state="dead",job="shardline",instance="a"}', values: 0 1x5}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 3m
        exp_samples: [{labels: '{alertname="ShardlineNodeDead"}', value: 1}]
  - name: a replica is stuck for one scrape, and its node then restarts
    interval: 1m
    input_series:
      - {series: 'shardline_node_stuck{job="shardline",instance="a"}', values: 0 1 0x10}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 3m
        exp_samples: [{labels: '{alertname="ShardlineNodeStuck"}', value: 1}]
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples: []
  - name: a replica differs from its leader
    interval: 1m
    input_series:
      - {series: 'shardline_replicas_differing{job="shardline",instance="a"}', values: 0 1x5}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples: [{labels: '{alertname="ShardlineReplicasDiffer"}', value: 1}]
  - name: a link is cut
    interval: 1m
    input_series:
      - {series: 'shardline_peer_detours{job="shardline",instance="a"}', values: 0 1 0 1 1 0 1 1}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 7m
        exp_samples: [{labels: '{alertname="ShardlineLinkCut"}', value: 1}]
  - name: a disk fails a write
    interval: 1m
    input_series:
      - {series: 'shardline_node_open{job="shardline",instance="a"}', values: 1 0x15}
      - {series: 'shardline_node_ready{job="shardline",instance="a"}', values: 1 0x15}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples: [{labels: '{alertname="ShardlineNodeClosed"}', value: 1}]
  - name: a disk is empty or old
    interval: 1m
    input_series:
      - {series: 'shardline_node_open{job="shardline",instance="a"}', values: 1x20}
      - {series: 'shardline_node_ready{job="shardline",instance="a"}', values: 0x20}
      - {series: 'shardline_files_missing{job="shardline",instance="a"}', values: 9x20}
      - {series: 'shardline_files_short_of_copies{job="shardline",instance="a"}', values: 0x20}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: [{labels: '{alertname="ShardlineNodeNotReady"}', value: 1}, {labels: '{alertname="ShardlineFilesShortOfCopies"}', value: 1}]
  - name: a slice is damaged
    interval: 1m
    input_series:
      - {series: 'shardline_slice_damaged_total{job="shardline",instance="a"}', values: 0 0 1 1}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 3m
        exp_samples: [{labels: '{alertname="ShardlineDiskDamage"}', value: 1}]
  - name: a log was damaged at the start
    interval: 1m
    input_series:
      - {series: 'shardline_raft_damage_total{job="shardline",instance="a"}', values: 1x3}
      - {series: 'process_start_time_seconds{job="shardline",instance="a"}', values: 0x3}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 3m
        exp_samples: [{labels: '{alertname="ShardlineDiskDamage"}', value: 1}]
  - name: a group loses its majority
    interval: 1m
    input_series:
      - {series: 'shardline_groups{job="shardline",instance="a"}', values: 17x5}
      - {series: 'shardline_raft_leaders{job="shardline",instance="a"}', values: 17 12x5}
      - {series: 'shardline_raft_leaderless_replicas{job="shardline",instance="a"}', values: 0 5x5}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 3m
        exp_samples: [{labels: '{alertname="ShardlineGroupWithoutLeader"}', value: 1}]
  - name: one node is cut off
    interval: 1m
    input_series:
      - {series: 'shardline_groups{job="shardline",instance="a"}', values: 17x5}
      - {series: 'shardline_raft_leaders{job="shardline",instance="b"}', values: 17x5}
      - {series: 'shardline_raft_leaders{job="shardline",instance="a"}', values: 0x5}
      - {series: 'shardline_raft_leaderless_replicas{job="shardline",instance="a"}', values: 9x5}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 3m
        exp_samples: []
  - name: a disk fills slowly
    interval: 1m
    input_series:
      - {series: 'shardline_disk_free_bytes{job="shardline",instance="a"}', values: 240-1x60}
      - {series: 'shardline_disk_total_bytes{job="shardline",instance="a"}', values: 1000x60}
      - {series: 'shardline_disk_reserve_bytes{job="shardline",instance="a"}', values: 50x60}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 1h
        exp_samples: [{labels: '{alertname="ShardlineDiskFilling"}', value: 1}]
  - name: a disk is nearly full
    interval: 1m
    input_series:
      - {series: 'shardline_disk_level{job="shardline",instance="a"}', values: 0 1 2 0 2 1}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples: [{labels: '{alertname="ShardlineDiskNearlyFull"}', value: 1}]
  - name: sealing does not keep up
    interval: 1m
    input_series:
      - {series: 'shardline_write_head_full_total{job="shardline",instance="a"}', values: 0+9x10}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples: [{labels: '{alertname="ShardlineSealingBehind"}', value: 1}]
  - name: the index fills
    interval: 1m
    input_series:
      - {series: 'shardline_index_fullness{job="shardline",instance="a"}', values: 0.9x20}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: [{labels: '{alertname="ShardlineIndexNearlyFull"}', value: 1}]
  - name: a backup is missed
    interval: 1m
    input_series:
      - {series: 'shardline_backup_last_success_timestamp_seconds{job="shardline",instance="a"}', values: 60x1680}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 28h
        exp_samples: [{labels: '{alertname="ShardlineBackupStale"}', value: 1}]
  - name: a restore runs
    interval: 1m
    input_series:
      - {series: 'shardline_restore_unfinished{job="shardline",instance="a"}', values: 1x30}
      - {series: 'shardline_backup_read_bytes_total{job="shardline",instance="a"}', values: 0+9x30}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 30m
        exp_samples: []
  - name: a standby falls behind
    interval: 1m
    input_series:
      - {series: 'shardline_standby_lag_seconds{job="shardline",instance="a"}', values: 0+60x30}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 18m
        exp_samples: [{labels: '{alertname="ShardlineStandbyLags"}', value: 1}]
  - name: a restore stops
    interval: 1m
    input_series:
      - {series: 'shardline_restore_unfinished{job="shardline",instance="a"}', values: 1x30}
      - {series: 'shardline_backup_read_bytes_total{job="shardline",instance="a"}', values: 0 9x30}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 30m
        exp_samples: [{labels: '{alertname="ShardlineRestoreUnfinished"}', value: 1}]
  - name: retention is forgotten
    interval: 1m
    input_series:
      - {series: 'shardline_retention_suspended_rules{job="shardline",instance="a"}', values: 1x1500}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 25h
        exp_samples: [{labels: '{alertname="ShardlineRetentionSuspended"}', value: 1}]
  - name: the offload store fails
    interval: 1m
    input_series:
      - {series: 'shardline_offload_lost_objects{job="shardline",instance="a"}', values: 1x1500}
      - {series: 'shardline_offload_due_bytes{job="shardline",instance="a"}', values: 9x1500}
      - {series: 'shardline_offload_disowned{job="shardline",instance="a"}', values: 0x1500}
      - {series: 'shardline_offload_reads_total{job="shardline",instance="a"}', values: 0+10x1500}
      - {series: 'shardline_offload_failed_reads_total{job="shardline",instance="a"}', values: 0+5x1500}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 25h
        exp_samples:
          - {labels: '{alertname="ShardlineOffloadedObjectsLost"}', value: 1}
          - {labels: '{alertname="ShardlineOffloadReadsFail"}', value: 1}
          - {labels: '{alertname="ShardlineOffloadStuck"}', value: 1}
  - name: credentials need care
    interval: 1m
    input_series:
      - {series: 'shardline_certificate_expiry_timestamp_seconds{job="shardline",instance="a"}', values: 86400x10}
      - {series: 'shardline_credentials_unusable{job="shardline",instance="a"}', values: 1x10}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples: [{labels: '{alertname="ShardlineCertificateExpiring"}', value: 1}, {labels: '{alertname="ShardlineCredentialsUnusable"}', value: 1}]
  - name: a rule fails
    interval: 1m
    input_series:
      - {series: 'shardline_rule_cannot_evaluate{job="shardline",instance="a",rule="hot"}', values: 1x10}
      - {series: 'shardline_rule_cannot_notify{job="shardline",instance="a",rule="hot"}', values: 0x10}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples: [{labels: '{alertname="ShardlineRuleFails"}', value: 1}]
