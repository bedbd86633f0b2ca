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
