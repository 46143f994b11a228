# Alert rules for a peermean node that Prometheus scrapes as the job "peermean". See docs/monitoring.md.
groups:
  - name: peermean
    rules:
      - alert: PeermeanNodeDown
        expr: up{job="peermean"} == 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} does not answer. Start the node, and read its log."
      - alert: PeermeanNodeNotReady
        expr: peermean_ready == 0
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} takes no submissions. Run `peermean doctor`."
      - alert: PeermeanStorageFailing
        expr: peermean_storage_failing == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} cannot write to its disk. Free or repair it."
      - alert: PeermeanJobFailures
        expr: increase(peermean_job_failures_total[15m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has had an internal error. Read its log."
      - alert: PeermeanClockWrong
        expr: abs(peermean_clock_offset_seconds) > 60
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "The clock of {{ $labels.instance }} differs from its neighbors' by over a minute. Synchronize it."
      - alert: PeermeanNeighborsDown
        expr: peermean_neighbors{health="down"} > 2
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} reaches too few neighbors. Run `peermean alliance status`."
      - alert: PeermeanSessionDelayed
        expr: peermean_alerts{kind="delayed"} > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "A session lacks a quorum on {{ $labels.instance }}. Run `peermean alliance status`."
      - alert: PeermeanSubmissionFailed
        expr: peermean_alerts{kind="submission_failed"} > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "A submission on {{ $labels.instance }} has failed. Run `peermean node status`."
      - alert: PeermeanSubmissionPending
        expr: peermean_alerts{kind="submission_pending"} > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "A submission on {{ $labels.instance }} is not confirmed. Keep the node running."
      - alert: PeermeanInputNotCounted
        expr: peermean_alerts{kind="not_counted"} > 0
        labels: {severity: warning}
        annotations:
          summary: "A result omits the input of {{ $labels.instance }}. Run `peermean node status`."
      - alert: PeermeanClosingWithoutInput
        expr: peermean_alerts{kind="closing_without_input"} > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "A session closes soon without an input from {{ $labels.instance }}. Submit or withdraw."
