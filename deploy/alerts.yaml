# Prometheus alert rules. Each `runbook` annotation names a section of docs/runbook.md.
groups:
  - name: packtable
    rules:
      - alert: PacktableNodeDown
        expr: up{job=~"packtable-.*"} == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is down."
          runbook: A storage node is down

      - alert: PacktableRequestsFailing
        expr: >
          sum(rate(packtable_requests_seconds_count{status=~"5.."}[5m]))
          / sum(rate(packtable_requests_seconds_count[5m])) > 0.01
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: Over 1% of requests fail or are refused.
          runbook: Requests are slow or get 503

      - alert: PacktableRequestsQueueing
        expr: min_over_time(packtable_admission_queued[5m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "The {{ $labels.workload }} queue of {{ $labels.instance }} has not been empty for 5 minutes."
          runbook: Requests are slow or get 503

      - alert: PacktableReplicasBehind
        expr: packtable_node_replicas_catching_up > 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has been catching up for an hour."
          runbook: A storage node is down

      - alert: PacktableDiskFilling
        expr: predict_linear(packtable_node_free_disk_bytes[6h], 24 * 3600) < 0 or packtable_node_free_disk_bytes < 10 * 2^30
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.instance }} has under 10 GiB free, or will be full within a day."
          runbook: A disk is filling up

      - alert: PacktableCorruptCells
        expr: increase(packtable_node_corrupt_cells_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} found corrupt data on its disk."
          runbook: Data is corrupt

      - alert: PacktableMaintenanceFailing
        expr: increase(packtable_maintenance_failures_total[15m]) > 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "Maintenance on {{ $labels.instance }} keeps failing."
          runbook: Requests are slow or get 503
