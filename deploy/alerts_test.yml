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

  - name: a session that blocks others pages by name, while it lasts
    interval: 15s
    input_series:
      - {series: 'spillway_blocker_seconds{job="spillway", instance="a", pid="7", application="psql"}', values: 3 18 stale}
    alert_rule_test:
      - {eval_time: 0s, alertname: SpillwayTransactionsBlocked, exp_alerts: []}
      - eval_time: 15s
        alertname: SpillwayTransactionsBlocked
        exp_alerts:
          - exp_labels: {job: spillway, instance: a, pid: "7", application: psql, severity: page}
            exp_annotations: {summary: "Session 7 (psql) on a has blocked others for 18s."}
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
