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
