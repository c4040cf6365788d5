# promtool test rules alerts.test.yml
rule_files: [alerts.yml]
tests:
  - name: one coordinator cut off from the rest pages nobody
    interval: 1m
    input_series:
      - {series: 'firstfault_quorum{job="firstfault",instance="a"}', values: 0+0x10}
      - {series: 'firstfault_attention{job="firstfault",instance="a"}', values: 1+0x10}
      - {series: 'firstfault_quorum{job="firstfault",instance="b"}', values: 1+0x10}
      - {series: 'firstfault_attention{job="firstfault",instance="b"}', values: 0+0x10}
      - {series: 'up{job="firstfault",instance="a"}', values: 1+0x10}
      - {series: 'up{job="firstfault",instance="b"}', values: 1+0x10}
    alert_rule_test:
      - {eval_time: 8m, alertname: FirstfaultNoQuorum, exp_alerts: []}
      - {eval_time: 8m, alertname: FirstfaultNeedsOperator, exp_alerts: []}
  - name: with every coordinator gone there is no quorum
    interval: 1m
    input_series:
      - {series: 'up{job="firstfault",instance="a"}', values: 0+0x10}
    alert_rule_test:
      - eval_time: 8m
        alertname: FirstfaultNoQuorum
        exp_alerts:
          - exp_labels: {job: firstfault, severity: page}
            exp_annotations: {summary: "No verdict or plan can be committed. A healthy job trains on."}
  - name: a plan that waits for an operator pages
    interval: 1m
    input_series:
      - {series: 'firstfault_quorum{job="firstfault",instance="a"}', values: 1+0x10}
      - {series: 'firstfault_attention{job="firstfault",instance="a"}', values: 1+0x10}
    alert_rule_test:
      - eval_time: 8m
        alertname: FirstfaultNeedsOperator
        exp_alerts:
          - exp_labels: {job: firstfault, severity: page}
            exp_annotations: {summary: "Something waits for an operator. Run firstfault status."}
  - name: a coordinator that relearns the ledger reports no restart, and a new one is reported
    interval: 1m
    input_series:
      - {series: 'firstfault_plans_total{job="firstfault",instance="a",scope="full"}', values: 2+0x20 0 2+0x18 3+0x10}
      - {series: 'firstfault_plans_total{job="firstfault",instance="b",scope="full"}', values: 2+0x40 3+0x10}
    alert_rule_test:
      - {eval_time: 25m, alertname: FirstfaultFullRestart, exp_alerts: []}
      - eval_time: 45m
        alertname: FirstfaultFullRestart
        exp_alerts:
          - exp_labels: {job: firstfault, severity: ticket}
            exp_annotations: {summary: "The whole job restarted from a checkpoint."}
  - name: a failed job pages at once, and a parked replica gets a ticket
    interval: 1m
    input_series:
      - {series: 'firstfault_quorum{job="firstfault",instance="a"}', values: 1+0x10}
      - {series: 'firstfault_alarm{job="firstfault",instance="a",kind="parked"}', values: 1+0x4 0+0x5}
      - {series: 'firstfault_alarm{job="firstfault",instance="a",kind="failed"}', values: 0+0x4 1+0x5}
    alert_rule_test:
      - {eval_time: 4m, alertname: FirstfaultJobFailed, exp_alerts: []}
      - eval_time: 4m
        alertname: FirstfaultReplicaParked
        exp_alerts:
          - exp_labels: {job: firstfault, severity: ticket}
            exp_annotations: {summary: "A replica has no processes, so the job trains with fewer."}
      - eval_time: 5m
        alertname: FirstfaultJobFailed
        exp_alerts:
          - exp_labels: {job: firstfault, severity: page}
            exp_annotations: {summary: "The job has failed, and nothing trains. Run firstfault status."}
  - name: a standby that is long used up gets a ticket, and a job with none gets none
    interval: 1m
    input_series:
      - {series: 'firstfault_standbys{job="firstfault",instance="a"}', values: 1+0x40}
      - {series: 'firstfault_standbys_left{job="firstfault",instance="a"}', values: 1 0 0 1+0x9 0+0x27}
      - {series: 'firstfault_standbys{job="other",instance="a"}', values: 0+0x40}
      - {series: 'firstfault_standbys_left{job="other",instance="a"}', values: 0+0x40}
    alert_rule_test:
      - {eval_time: 20m, alertname: FirstfaultNoStandby, exp_alerts: []}
      - eval_time: 30m
        alertname: FirstfaultNoStandby
        exp_alerts:
          - exp_labels: {job: firstfault, severity: ticket}
            exp_annotations: {summary: "No standby is left, so steps will lack the next replica that fails."}
