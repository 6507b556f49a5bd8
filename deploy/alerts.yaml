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
          sum by (kind) (rate(packtable_requests_seconds_count{status=~"5.."}[5m]))
          / sum by (kind) (rate(packtable_requests_seconds_count[5m])) > 0.01
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "Over 1% of {{ $labels.kind }} requests fail or are refused."
          runbook: Requests are slow or get 503

      - alert: PacktableFrontendOverloaded
        expr: avg_over_time(packtable_admission_overloaded[5m]) > 0.5
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has been refusing requests for most of the last 5 minutes."
          runbook: One user causes the load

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

      - alert: PacktableNodeSlow
        expr: avg_over_time(packtable_node_slow[10m]) > 0.5
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has been much slower than its peers for most of the last 10 minutes."
          runbook: A storage node is slow or partly reachable

      - alert: PacktableNodePartlyReachable
        expr: max(avg_over_time(packtable_cluster_partly_reachable_nodes[10m])) > 0.5
        labels: {severity: warning}
        annotations:
          summary: "Front ends cannot reach a storage node that is running."
          runbook: A storage node is slow or partly reachable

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

      - alert: PacktableNodeNotReady
        expr: packtable_node_ready == 0 or packtable_frontend_ready == 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is running but not ready."
          runbook: A storage node is down

      - alert: PacktableStoreFailed
        expr: packtable_node_store_failed == 1 or increase(packtable_node_store_failures_total[15m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "The local store of {{ $labels.instance }} has failed."
          runbook: Data is corrupt

      - alert: PacktableTabletsDegraded
        expr: max(packtable_cluster_degraded_tablets) > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "Some tablets have had fewer than 3 healthy replicas for 30 minutes."
          runbook: A storage node is down

      - alert: PacktableZoneToleranceLost
        expr: max(packtable_cluster_zone_dependent_tablets) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The loss of one zone would stop some tablets."
          runbook: One zone holds a quorum

      - alert: PacktableQuorumLost
        expr: max(packtable_cluster_tablets_without_quorum) > 0 or max(packtable_cluster_placement_leader) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "A tablet has no quorum, so its requests fail."
          runbook: Requests are slow or get 503

      - alert: PacktablePoolInconsistent
        expr: increase(packtable_maintenance_inconsistent_pools_total[12h]) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} found an inconsistent pool. Its log names the repository."
          runbook: A pool is inconsistent

      - alert: PacktableCertificateExpiring
        expr: packtable_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The {{ $labels.certificate }} certificate of {{ $labels.instance }} expires within 14 days."
          runbook: Rotate a secret

      - alert: PacktableSweepStalled
        expr: sum(increase(packtable_maintenance_sweeps_total[12h])) == 0
        for: 12h
        labels: {severity: warning}
        annotations:
          summary: "No front end has completed a sweep for a day."
          runbook: A disk is filling up
