# A fault that was repaired pages nobody. Each alert has a section in docs/runbook.md.
# Rules about the job ask only coordinators that are in a quorum, since the rest may be behind.
# Totals come from the ledger, so increase() would count them all again on a replaced disk.
groups:
  - name: firstfault
    rules:
      - alert: FirstfaultNoQuorum
        expr: max by (job) (firstfault_quorum or up{job="firstfault"} * 0) == 0
        for: 1m
        labels: {severity: page}
        annotations: {summary: "No verdict or plan can be committed. A healthy job trains on."}
      - alert: FirstfaultNeedsOperator
        expr: max by (job) (firstfault_attention and firstfault_quorum == 1) > 0
        for: 2m
        labels: {severity: page}
        annotations: {summary: "Something waits for an operator. Run firstfault status."}
      - alert: FirstfaultJobFailed
        expr: max by (job) (firstfault_alarm{kind="failed"} and ignoring (kind) firstfault_quorum == 1) == 1
        labels: {severity: page}
        annotations: {summary: "The job has failed, and nothing trains. Run firstfault status."}
      - alert: FirstfaultReplicaParked
        expr: max by (job) (firstfault_alarm{kind=~"parked|stopped"} and ignoring (kind) firstfault_quorum == 1) == 1
        for: 2m
        labels: {severity: ticket}
        annotations: {summary: "A replica has no processes, so the job trains with fewer."}
      - alert: FirstfaultJobStalled
        expr: max by (job) (firstfault_job{condition="stalled"} and ignoring (condition) firstfault_quorum == 1) == 1
        for: 15m # longer than the job's collective time-out
        labels: {severity: page}
        annotations: {summary: "The job has not moved for longer than its time-out."}
      - alert: FirstfaultFullRestart
        expr: max by (job) (firstfault_plans_total{scope="full"}) > max by (job) (max_over_time(firstfault_plans_total{scope="full"}[15m] offset 15m))
        labels: {severity: ticket}
        annotations: {summary: "The whole job restarted from a checkpoint."}
      - alert: FirstfaultCoordinatorDown
        expr: max by (job) (firstfault_coordinators_voting) < max by (job) (firstfault_coordinators)
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "A coordinator is not voting."}
      - alert: FirstfaultNoSpares
        expr: max by (job) (firstfault_spares_ready) == 0 and max by (job) (firstfault_replicas{state="training"}) > 0
        for: 15m
        labels: {severity: ticket}
        annotations: {summary: "No spare is ready, so the next hardware fault parks a replica."}
      - alert: FirstfaultNoStandby
        expr: max by (job) (firstfault_standbys_left) == 0 and max by (job) (firstfault_standbys) > 0
        for: 15m
        labels: {severity: ticket}
        annotations: {summary: "No standby is left, so steps will lack the next replica that fails."}
      - alert: FirstfaultHookNotDelivered
        expr: max by (job, outcome) (firstfault_hooks_total{outcome!="delivered"}) > max by (job, outcome) (max_over_time(firstfault_hooks_total[15m] offset 1h))
        labels: {severity: ticket}
        annotations: {summary: "A hook ended as {{ $labels.outcome }}. Run firstfault history."}
