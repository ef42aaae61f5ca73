# Alert rules for Prometheus. They expect one job for each cluster, whose name begins with "shardline".
groups:
  - name: shardline-nodes
    rules:
      - alert: ShardlineNodeDown
        expr: up{job=~"shardline.*"} == 0
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} does not answer. Start it, or remove it if it is gone for good."}
      - alert: ShardlineNodeDead
        expr: max by (job) (shardline_nodes{state="dead"}) > 0
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "A node's copies are being rebuilt elsewhere. shardline status names it."}
      - alert: ShardlineNodeClosed
        expr: shardline_node_open == 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "The disk of {{ $labels.instance }} has failed, or the node has no cluster. Its /health says which."}
      - alert: ShardlineNodeStuck
        # A deadlocked node exits within half a minute, so one scrape must do.
        expr: max_over_time(shardline_node_stuck[5m]) > 0
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} has stopped making progress, and given up its leads. Its /health and its log say where."}
      - alert: ShardlineNodeNotReady
        expr: shardline_node_ready == 0 and shardline_node_open == 1
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} is cut off, or is catching up from an empty, old or damaged disk. Restart no other node."}
      - alert: ShardlineLinkCut
        expr: max_over_time(shardline_peer_detours[2m]) > 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} reaches some node only through another. Check the network."}
      - alert: ShardlineGroupWithoutLeader
        # A node that is only cut off knows no leader, and one that is only not scraped may lead unseen. Neither is enough.
        expr: sum by (job) (shardline_raft_leaders) < max by (job) (shardline_groups)
          and (sum by (job) (shardline_raft_leaderless_replicas) > 0 or count by (job) (up == 0) >= 3)
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "A group has lost its majority, and requests fail. Bring a node back, or override."}

  - name: shardline-storage
    rules:
      - alert: ShardlineDiskFilling
        expr: predict_linear(shardline_disk_free_bytes[6h], 86400) < shardline_disk_reserve_bytes
          and shardline_disk_free_bytes < shardline_disk_total_bytes / 4
        for: 30m
        labels: {severity: warning}
        annotations: {summary: "The disk of {{ $labels.instance }} will reach its reserve within a day."}
      - alert: ShardlineDiskNearlyFull
        expr: max_over_time(shardline_disk_level[2m]) > 0
        for: 3m
        labels: {severity: critical}
        annotations: {summary: "The disk of {{ $labels.instance }} is nearly full, and writes wait. Shorten retention, delete, or add nodes."}
      - alert: ShardlineDiskDamage
        expr: increase(shardline_slice_damaged_total[1h]) > 0 or shardline_raft_damage_total > 0 and time() - process_start_time_seconds < 3600
          or increase(shardline_raft_damage_total[1h]) > 0
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} has found damaged files. Its disk may be going bad."}
      - alert: ShardlineReplicasDiffer
        expr: shardline_replicas_differing > 0
        labels: {severity: critical}
        annotations: {summary: "A replica on {{ $labels.instance }} does not have its leader's state, so answers may depend on the node. shardline status names it."}
      - alert: ShardlineFilesShortOfCopies
        expr: sum by (job) (shardline_files_short_of_copies + shardline_files_missing) > 0
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "Some slice files lack a copy. Restart no node until that passes."}
      - alert: ShardlineSealingBehind
        expr: increase(shardline_write_head_full_total[2m]) > 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} refuses writes, as sealing does not keep up."}
      - alert: ShardlineIndexNearlyFull
        expr: shardline_index_fullness > 0.8
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} will soon refuse new series. Raise --memory or add nodes."}

  - name: shardline-upkeep
    rules:
      - alert: ShardlineBackupStale
        # This suits a backup each day. It also fires for a cluster that has never had one.
        expr: time() - max by (job) (shardline_backup_last_success_timestamp_seconds) > 26 * 3600
        for: 1h
        labels: {severity: warning}
        annotations: {summary: "The cluster has no backup from the last 26 hours."}
      - alert: ShardlineStandbyLags
        expr: max by (job) (shardline_standby_lag_seconds) > 15 * 60
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "The standby lacks over 15 minutes. See whether its source makes backups, and what `shardline status` says."}
      - alert: ShardlineRestoreUnfinished
        expr: max by (job) (shardline_restore_unfinished) > 0 unless sum by (job) (rate(shardline_backup_read_bytes_total[10m])) > 0
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "A restore has stopped, and charts lack points. Run it again."}
      - alert: ShardlineRetentionSuspended
        expr: max by (job) (shardline_retention_suspended_rules) > 0
        for: 1d
        labels: {severity: warning}
        annotations: {summary: "Nothing has expired since a restore or an override. Run shardline admin retention --resume."}
      - alert: ShardlineOffloadedObjectsLost
        expr: max by (job) (shardline_offload_lost_objects) > 0
        labels: {severity: critical}
        annotations: {summary: "The offload store has lost or archived objects. shardline status names one."}
      - alert: ShardlineOffloadReadsFail
        expr: sum by (job) (rate(shardline_offload_failed_reads_total[5m])) > 0.2 * sum by (job) (rate(shardline_offload_reads_total[5m]))
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "Many reads of the offload store fail, so old points may be out of reach."}
      - alert: ShardlineOffloadStuck
        expr: sum by (job) (shardline_offload_due_bytes + shardline_offload_disowned) > 0
        for: 1d
        labels: {severity: warning}
        annotations: {summary: "Slices have been due for the offload store for a day, or the cluster does not own it. See shardline status."}
      - alert: ShardlineCertificateExpiring
        expr: shardline_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations: {summary: "The certificate of {{ $labels.instance }} expires within 30 days."}
      - alert: ShardlineCredentialsUnusable
        expr: shardline_credentials_unusable > 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} cannot use its changed tokens or certificate, and keeps the old ones."}
      - alert: ShardlineRuleFails
        expr: max by (job, rule) (shardline_rule_cannot_evaluate + shardline_rule_cannot_notify) > 0
        for: 5m
        labels: {severity: critical}
        annotations: {summary: "The rule {{ $labels.rule }} cannot be evaluated, or reaches no Alertmanager. See shardline rule list."}
