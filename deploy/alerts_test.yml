# For `promtool test rules`.
rule_files: [alerts.yml]
evaluation_interval: 15s
tests:
  - name: a dead primary pages only if no standby takes over
    interval: 15s
    input_series:
      - {series: 'up{job="spillway-a", instance="first"}', values: 1 0 0 0 0}
      - {series: 'spillway_leading{job="spillway-a", instance="first"}', values: 1 stale}
      - {series: 'spillway_leading{job="spillway-a", instance="second"}', values: 0 0 1 1 1}
      - {series: 'up{job="spillway-b", instance="only"}', values: 1 0 0 0 0}
      - {series: 'spillway_leading{job="spillway-b", instance="only"}', values: 1 stale}
    alert_rule_test:
      - eval_time: 1m
        alertname: SpillwayNoPrimary
        exp_alerts:
          - exp_labels: {job: spillway-b, severity: page}
            exp_annotations: {summary: "No database node of spillway-b leads, so no transaction runs."}

  - name: a gateway without links pages only if there is a primary to reach
    interval: 15s
    input_series:
      - {series: 'spillway_gateway_live_links{job="spillway", instance="shop"}', values: 4 0 0 0 0 0}
      - {series: 'spillway_leading{job="spillway", instance="a"}', values: 1 0 0 0 1 1}
    alert_rule_test:
      - {eval_time: 45s, alertname: SpillwayGatewayCutOff, exp_alerts: []}
      - eval_time: 75s
        alertname: SpillwayGatewayCutOff
        exp_alerts:
          - exp_labels: {job: spillway, instance: shop, severity: page}
            exp_annotations: {summary: "Gateway shop does not reach the primary, so its clients wait."}

  - name: a session that blocks others pages by number, while it lasts
    interval: 15s
    input_series:
      - {series: 'spillway_blocker_seconds{job="spillway", instance="a", pid="7"}', values: 3 18 stale}
    alert_rule_test:
      - {eval_time: 0s, alertname: SpillwayTransactionsBlocked, exp_alerts: []}
      - eval_time: 15s
        alertname: SpillwayTransactionsBlocked
        exp_alerts:
          - exp_labels: {job: spillway, instance: a, pid: "7", severity: page}
            exp_annotations: {summary: "Session 7 on a has blocked others for 18s."}
      - {eval_time: 30s, alertname: SpillwayTransactionsBlocked, exp_alerts: []}

  - name: one storage node of three may go, but not two
    interval: 15s
    input_series:
      - {series: 'spillway_storage_node_voting{job="spillway", node="a"}', values: 1 1 1 1 1 1 1}
      - {series: 'spillway_storage_node_voting{job="spillway", node="b"}', values: 1 1 1 1 0 0 0}
      - {series: 'spillway_storage_node_voting{job="spillway", node="c"}', values: 0 0 0 0 0 0 0}
    alert_rule_test:
      - {eval_time: 45s, alertname: SpillwayNoStorageMajority, exp_alerts: []}
      - eval_time: 90s
        alertname: SpillwayNoStorageMajority
        exp_alerts:
          - exp_labels: {job: spillway, severity: page}
            exp_annotations: {summary: "The primary of spillway has no majority of the storage nodes."}

  - name: growth is reported before the room has run out, and a steady size is not
    interval: 1m
    input_series:
      - {series: 'spillway_hot_set_bytes{instance="a"}', values: 1000+1x120}
      - {series: 'spillway_hot_set_bytes{instance="b"}', values: 1900+0x120}
      - {series: 'spillway_remote_memory_bytes{instance="a"}', values: 2000+0x120}
      - {series: 'spillway_remote_memory_bytes{instance="b"}', values: 2000+0x120}
      - {series: 'spillway_reads_saved_by_a_memory_node_percent{instance="a"}', values: 12+0x120}
      - {series: 'spillway_disk_free_bytes{instance="c"}', values: 4000-1x120}
      - {series: 'spillway_disk_free_bytes{instance="d"}', values: 9000-1x120}
    alert_rule_test:
      - eval_time: 2h
        alertname: SpillwayHotSetOutgrowsMemory
        exp_alerts:
          - exp_labels: {instance: a, severity: ticket}
            exp_annotations:
              summary: "Within a day, the hot set of a will not fit into remote memory."
              description: "It has 1.094kiB, for 1.953kiB. One more memory node would now save 12% of the reads from storage."
      - eval_time: 2h
        alertname: SpillwayDiskFillsUp
        exp_alerts:
          - exp_labels: {instance: c, severity: ticket}
            exp_annotations: {summary: "At its present growth, the disk of c will be full within three days."}

  - name: a backup is overdue a day and two hours after the last, or if there never was one
    interval: 1m
    input_series:
      # The tests' clock starts at 0, so all times are shifted: 1970 is -1.8e9 here.
      - {series: 'spillway_last_backup_timestamp_seconds{job="spillway-never", instance="a"}', values: -1.8e9x30}
      - {series: 'spillway_last_backup_timestamp_seconds{job="spillway-fresh", instance="a"}', values: -90000x30}
      - {series: 'spillway_last_backup_timestamp_seconds{job="spillway-fresh", instance="restarted"}', values: -1.8e9x30}
      - {series: 'spillway_last_backup_timestamp_seconds{job="spillway-old", instance="a"}', values: -95000x10 stale}
      - {series: 'spillway_last_backup_timestamp_seconds{job="spillway-old", instance="b"}', values: -95000x30}
      - {series: 'spillway_last_backup_timestamp_seconds{job="spillway-ahead", instance="a"}', values: 9000000x30}
    alert_rule_test:
      - eval_time: 20m
        alertname: SpillwayBackupOverdue
        exp_alerts:
          - exp_labels: {job: spillway-never, severity: ticket}
            exp_annotations: {summary: "No backup of spillway-never is known from the last 26 hours."}
          - exp_labels: {job: spillway-old, severity: ticket}
            exp_annotations: {summary: "No backup of spillway-old is known from the last 26 hours."}
          - exp_labels: {job: spillway-ahead, severity: ticket}
            exp_annotations: {summary: "No backup of spillway-ahead is known from the last 26 hours."}

  - name: the archive lags by time, however much or little is written
    interval: 1m
    input_series:
      - {series: 'spillway_store_applied_position{job="spillway", instance="busy"}', values: 1e10+1e10x9}
      - {series: 'spillway_archive_lag_bytes{job="spillway", instance="busy"}', values: 1e9x9}
      - {series: 'spillway_store_applied_position{job="spillway", instance="stuck"}', values: 1000+100x9}
      - {series: 'spillway_archive_lag_bytes{job="spillway", instance="stuck"}', values: 0+100x9}
      - {series: 'spillway_store_applied_position{job="spillway", instance="restarted"}', values: 1000+100x9}
      - {series: 'spillway_archive_lag_bytes{job="spillway", instance="restarted"}', values: 0x7 1800 0}
      - {series: 'spillway_store_applied_position{job="spillway", instance="without"}', values: 1000+100x9}
    alert_rule_test:
      - eval_time: 8m
        alertname: SpillwayArchiveLags
        exp_alerts:
          - exp_labels: {job: spillway, instance: stuck, severity: ticket}
            exp_annotations: {summary: "The archive of stuck is more than a minute behind the log."}

  - name: a slot that lags is reported through a failover, then pages, and then is lost
    interval: 1m
    input_series:
      - {series: 'spillway_slot_backlog_bytes{job="spillway", instance="a"}', values: 1e9x5 stale}
      - {series: 'spillway_slot_backlog_bytes{job="spillway", instance="b"}', values: _x7 1e9x8 0x9}
      - {series: 'spillway_slot_seconds_left{job="spillway", instance="b"}', values: _x7 -1x4 500x3 -1x9}
      - {series: 'spillway_lost_slots{job="spillway", instance="b"}', values: _x7 0x8 1x9}
      - {series: 'spillway_slot_backlog_bytes{job="spillway-keeps-up", instance="a"}', values: 1e6x25}
      - {series: 'spillway_slot_seconds_left{job="spillway-keeps-up", instance="a"}', values: 100x25}
    alert_rule_test:
      - {eval_time: 9m, alertname: SpillwaySlotLags, exp_alerts: []}
      - eval_time: 11m
        alertname: SpillwaySlotLags
        exp_alerts:
          - exp_labels: {job: spillway, severity: ticket}
            exp_annotations: {summary: "The consumer of a replication slot of spillway stays far behind."}
      - {eval_time: 11m, alertname: SpillwaySlotNearlyLost, exp_alerts: []}
      - eval_time: 14m
        alertname: SpillwaySlotNearlyLost
        exp_alerts:
          - exp_labels: {job: spillway, instance: b, severity: page}
            exp_annotations: {summary: "A replication slot of spillway is lost in 8m 20s, unless its consumer catches up."}
      - {eval_time: 14m, alertname: SpillwaySlotLost, exp_alerts: []}
      - {eval_time: 20m, alertname: SpillwaySlotLags, exp_alerts: []}
      - eval_time: 20m
        alertname: SpillwaySlotLost
        exp_alerts:
          - exp_labels: {job: spillway, severity: ticket}
            exp_annotations: {summary: "spillway has a replication slot that is lost."}

  - name: a certificate makes a ticket two weeks before its end, and pages from two days before
    interval: 1m
    input_series:
      - {series: 'spillway_certificate_expiry_timestamp_seconds{job="spillway", instance="a", file="month"}', values: 2592000x9}
      - {series: 'spillway_certificate_expiry_timestamp_seconds{job="spillway", instance="a", file="week"}', values: 604800x9}
      - {series: 'spillway_certificate_expiry_timestamp_seconds{job="spillway", instance="b", file="over"}', values: 1x4 2592000x4}
    alert_rule_test:
      - eval_time: 2m
        alertname: SpillwayCertificateExpiresNow
        exp_alerts:
          - exp_labels: {job: spillway, instance: b, file: over, severity: page}
            exp_annotations: {summary: "A certificate in over on b has expired, or will within two days."}
      - {eval_time: 6m, alertname: SpillwayCertificateExpiresNow, exp_alerts: []}
      - eval_time: 6m
        alertname: SpillwayCertificateExpiresSoon
        exp_alerts:
          - exp_labels: {job: spillway, instance: a, file: week, severity: ticket}
            exp_annotations: {summary: "A certificate in week on a has less than two weeks left."}
