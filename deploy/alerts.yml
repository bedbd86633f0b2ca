# Prometheus alerting rules. They expect each cluster's nodes in one job whose name begins with
# "spillway". docs/guide/monitoring.md says what to do about each.
groups:
  - name: spillway
    rules:
      - alert: SpillwayNoPrimary
        expr: max by (job) (spillway_leading or 0 * up{job=~"spillway.*"}) == 0
        for: 15s
        labels: {severity: page}
        annotations: {summary: "No database node of {{ $labels.job }} leads, so no transaction runs."}

      - alert: SpillwayNoStorageMajority
        expr: avg by (job) (spillway_storage_node_voting) <= 0.5
        for: 15s
        labels: {severity: page}
        annotations: {summary: "The primary of {{ $labels.job }} has no majority of the storage nodes."}

      - alert: SpillwayCommitsRefused
        expr: increase(spillway_commits_refused_total[2m]) > 0
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} refuses commits."}

      - alert: SpillwayTransactionsBlocked
        expr: spillway_blocker_seconds > 10
        labels: {severity: page}
        annotations:
          summary: >-
            Session {{ $labels.pid }} on {{ $labels.instance }} has blocked others for
            {{ $value | humanizeDuration }}.

      - alert: SpillwayStorageNodeNotVoting
        expr: spillway_storage_node_voting == 0
        for: 5m
        labels: {severity: page}
        annotations: {summary: "Storage node {{ $labels.node }} does not vote. One more loss may stop commits."}

      - alert: SpillwayStorageNodeLags
        expr: spillway_storage_node_lag_bytes > 64 * 2^20 and spillway_storage_node_voting == 1
        for: 1m
        labels: {severity: page}
        annotations: {summary: "Storage node {{ $labels.node }} lags the log, so new commits are on one disk fewer."}

      - alert: SpillwayGatewayCutOff
        expr: spillway_gateway_live_links == 0 and on (job) max by (job) (spillway_leading) == 1
        for: 15s
        labels: {severity: page}
        annotations: {summary: "Gateway {{ $labels.instance }} does not reach the primary, so its clients wait."}

      - alert: SpillwayGatewayRefusesClients
        expr: increase(spillway_gateway_refusals_total[5m]) > 0
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "Gateway {{ $labels.instance }} keeps turning clients away."}

      - alert: SpillwayCommitsInDoubt
        expr: increase(spillway_gateway_closed_clients_total{request="in_doubt"}[10m]) > 0
        labels: {severity: ticket}
        annotations: {summary: "Gateway {{ $labels.instance }} has closed clients that cannot know if their requests committed."}

      - alert: SpillwayClocksDisagree
        expr: spillway_clocks_disagree == 1
        for: 1m
        labels: {severity: ticket}
        annotations: {summary: "The clocks of {{ $labels.job }} disagree, so no restore can end at this time."}

      - alert: SpillwayPageStoreLags
        expr: spillway_page_store_lag_bytes > 256 * 2^20
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "A page store of {{ $labels.job }} is far behind the log."}

      - alert: SpillwayNodeDown
        expr: up{job=~"spillway.*"} == 0
        for: 2m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} does not answer."}

      - alert: SpillwayNoStandby
        expr: count by (job) (spillway_leading) < 2
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.job }} has no standby to take over."}

      - alert: SpillwayPrimaryKeepsChanging
        expr: sum by (job) (increase(spillway_takeovers_total[15m])) > 3
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.job }} has changed its primary more than three times in 15 minutes."}

      - alert: SpillwayCommitsThrottled
        expr: rate(spillway_commits_throttled_total[1m]) > 0
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "Commits on {{ $labels.instance }} wait for log space."}

      - alert: SpillwayCommitsSlow
        expr: histogram_quantile(0.99, rate(spillway_commit_seconds_bucket[5m])) > 0.01
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "More than 1% of the commits on {{ $labels.instance }} take over 10 ms."}

      - alert: SpillwayCommitsFallBehind
        expr: spillway_commit_backlog_seconds > 1
        for: 1m
        labels: {severity: ticket}
        annotations: {summary: "Commits on {{ $labels.instance }} are {{ $value | humanizeDuration }} behind their usual rate."}

      - alert: SpillwayReadsFallToStorage
        expr: >
          rate(spillway_storage_reads_total[5m]) > 100
          and rate(spillway_storage_reads_total[5m]) > 0.05 * rate(spillway_remote_reads_total[5m])
        for: 15m
        labels: {severity: ticket}
        annotations: {summary: "The memory nodes miss more than 5% of what {{ $labels.instance }} asks of them."}

      - alert: SpillwayHotSetOutgrowsMemory
        expr: predict_linear(spillway_hot_set_bytes[1d], 86400) > spillway_remote_memory_bytes
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: "Within a day, the hot set of {{ $labels.instance }} will not fit into remote memory."
          description: >-
            It has {{ printf "spillway_hot_set_bytes{instance=%q}" $labels.instance | query | first | value | humanize1024 }}B, for
            {{ printf "spillway_remote_memory_bytes{instance=%q}" $labels.instance | query | first | value | humanize1024 }}B.
            One more memory node would now save
            {{ printf "spillway_reads_saved_by_a_memory_node_percent{instance=%q}" $labels.instance | query | first | value }}%
            of the reads from storage.

      - alert: SpillwayDiskFillsUp
        expr: predict_linear(spillway_disk_free_bytes[2d], 3 * 86400) < 0
        for: 1h
        labels: {severity: ticket}
        annotations: {summary: "At its present growth, the disk of {{ $labels.instance }} will be full within three days."}

      - alert: SpillwayDiskDamage
        expr: >
          spillway_store_damaged_pages > 0
          or increase(spillway_store_repaired_pages_total[1h]) > 0
          or increase(spillway_log_repairs_total[1h]) > 0
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} has read damaged data from its disk."}

      - alert: SpillwayPageQuarantined
        expr: spillway_store_quarantined_pages > 0
        labels: {severity: page}
        annotations: {summary: "The log holds redo that does not apply to a page on {{ $labels.instance }}."}

      - alert: SpillwayFlushesFail
        expr: increase(spillway_store_flush_failures_total[5m]) > 0
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} cannot write pages. Its disk may be full."}

      - alert: SpillwayArchiveFailing
        expr: spillway_archive_failing > 0
        for: 15s
        labels: {severity: page}
        annotations: {summary: "The archive of {{ $labels.instance }} is full or cannot be written. Writes stop when the log is full."}

      # It has not archived what it had a minute ago.
      - alert: SpillwayArchiveLags
        expr: >
          spillway_archive_lag_bytes > 0
          and spillway_store_applied_position - spillway_archive_lag_bytes < spillway_store_applied_position offset 1m
        for: 2m
        labels: {severity: ticket}
        annotations: {summary: "The archive of {{ $labels.instance }} is more than a minute behind the log."}

      # For daily backups. The metric is 0 if there never was one, and a time far ahead proves nothing either.
      - alert: SpillwayBackupOverdue
        expr: abs(time() - max by (job) (spillway_last_backup_timestamp_seconds)) > 26 * 3600
        for: 15m
        labels: {severity: ticket}
        annotations: {summary: "No backup of {{ $labels.job }} is known from the last 26 hours."}

      # Only the primary reports slots, so the range bridges a failover.
      - alert: SpillwaySlotLags
        expr: max by (job) (last_over_time(spillway_slot_backlog_bytes[2m])) > 256 * 2^20
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "The consumer of a replication slot of {{ $labels.job }} stays far behind."}

      - alert: SpillwaySlotNearlyLost
        expr: spillway_slot_seconds_left >= 0 < 600 and spillway_slot_backlog_bytes > 256 * 2^20
        for: 1m
        labels: {severity: page}
        annotations:
          summary: >-
            A replication slot of {{ $labels.job }} is lost in {{ $value | humanizeDuration }},
            unless its consumer catches up.

      - alert: SpillwaySlotLost
        expr: max by (job) (last_over_time(spillway_lost_slots[2m])) > 0
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.job }} has a replication slot that is lost."}

      - alert: SpillwayCertificateExpiresSoon
        expr: spillway_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        labels: {severity: ticket}
        annotations: {summary: "A certificate in {{ $labels.file }} on {{ $labels.instance }} has less than two weeks left."}

      - alert: SpillwayCertificateExpiresNow
        expr: spillway_certificate_expiry_timestamp_seconds - time() < 2 * 86400
        labels: {severity: page}
        annotations: {summary: "A certificate in {{ $labels.file }} on {{ $labels.instance }} has expired, or will within two days."}

      - alert: SpillwayEtcdUnreachable
        expr: min by (job) (spillway_etcd_reachable) == 0
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "Nodes of {{ $labels.job }} cannot reach etcd. Transactions go on."}
