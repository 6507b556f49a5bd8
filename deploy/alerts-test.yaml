# Each alert is silent at first, and fires after its fault. Run: promtool test rules deploy/alerts-test.yaml
rule_files: [alerts.yaml]
tests:
  - interval: 1m
    input_series:
      - {series: 'up{job="packtable-storage"}', values: 1x2 0x200}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 2m, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="PacktableNodeDown",alertstate="firing"})', eval_time: 1h, exp_samples: [{value: 1}]}
  - interval: 1m
    input_series:
      - {series: 'packtable_requests_seconds_count{kind="ls_refs",status="200"}', values: 0+100000x200}
      - {series: 'packtable_requests_seconds_count{kind="push",status="200"}', values: 0+60x200}
      - {series: 'packtable_requests_seconds_count{kind="push",status="503"}', values: 0x2 0+40x200}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 2m, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="PacktableRequestsFailing",alertstate="firing"})', eval_time: 1h, exp_samples: [{value: 1}]}
  - interval: 1m
    input_series:
      - {series: 'packtable_admission_overloaded', values: 0x2 1x200}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 2m, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="PacktableFrontendOverloaded",alertstate="firing"})', eval_time: 1h, exp_samples: [{value: 1}]}
  - interval: 1m
    input_series:
      - {series: 'packtable_admission_queued', values: 0x2 5x200}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 2m, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="PacktableRequestsQueueing",alertstate="firing"})', eval_time: 1h, exp_samples: [{value: 1}]}
  - interval: 1m
    input_series:
      - {series: 'packtable_node_replicas_catching_up', values: 0x2 1x200}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 2m, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="PacktableReplicasBehind",alertstate="firing"})', eval_time: 2h, exp_samples: [{value: 1}]}
  - interval: 1m
    input_series:
      - {series: 'packtable_node_slow', values: 0x2 1x200}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 2m, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="PacktableNodeSlow",alertstate="firing"})', eval_time: 1h, exp_samples: [{value: 1}]}
  - interval: 1m
    input_series:
      - {series: 'packtable_cluster_partly_reachable_nodes', values: 0x2 1x200}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 2m, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="PacktableNodePartlyReachable",alertstate="firing"})', eval_time: 1h, exp_samples: [{value: 1}]}
  - interval: 1m
    input_series:
      - {series: 'packtable_node_free_disk_bytes', values: 1e12x2 1e9x200}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 2m, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="PacktableDiskFilling",alertstate="firing"})', eval_time: 1h, exp_samples: [{value: 1}]}
  - interval: 1m
    input_series:
      - {series: 'packtable_node_corrupt_cells_total', values: 0x2 1x200}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 2m, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="PacktableCorruptCells",alertstate="firing"})', eval_time: 30m, exp_samples: [{value: 1}]}
  - interval: 1m
    input_series:
      - {series: 'packtable_maintenance_failures_total', values: 0x2 0+1x200}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 2m, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="PacktableMaintenanceFailing",alertstate="firing"})', eval_time: 2h, exp_samples: [{value: 1}]}
  - interval: 1m
    input_series:
      - {series: 'packtable_frontend_ready', values: 1x2 0x200}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 2m, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="PacktableNodeNotReady",alertstate="firing"})', eval_time: 1h, exp_samples: [{value: 1}]}
  - interval: 1m
    input_series:
      - {series: 'packtable_node_store_failed', values: 0x2 1x200}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 2m, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="PacktableStoreFailed",alertstate="firing"})', eval_time: 1h, exp_samples: [{value: 1}]}
  - interval: 1m
    input_series:
      - {series: 'packtable_cluster_degraded_tablets', values: 0x2 4x200}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 2m, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="PacktableTabletsDegraded",alertstate="firing"})', eval_time: 1h, exp_samples: [{value: 1}]}
  - interval: 1m
    input_series:
      - {series: 'packtable_cluster_zone_dependent_tablets', values: 0x2 4x200}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 2m, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="PacktableZoneToleranceLost",alertstate="firing"})', eval_time: 1h, exp_samples: [{value: 1}]}
  - interval: 1m
    input_series:
      - {series: 'packtable_cluster_placement_leader', values: 1x2 0x200}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 2m, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="PacktableQuorumLost",alertstate="firing"})', eval_time: 1h, exp_samples: [{value: 1}]}
  - interval: 1m
    input_series:
      - {series: 'packtable_maintenance_inconsistent_pools_total', values: 0x2 1x200}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 2m, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="PacktablePoolInconsistent",alertstate="firing"})', eval_time: 1h, exp_samples: [{value: 1}]}
  - interval: 1m
    input_series:
      - {series: 'packtable_certificate_expiry_timestamp_seconds', values: 1210000x200}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 2m, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="PacktableCertificateExpiring",alertstate="firing"})', eval_time: 1h, exp_samples: [{value: 1}]}
  - interval: 1m
    input_series:
      - {series: 'packtable_maintenance_sweeps_total', values: 0 1x1600}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 2m, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="PacktableSweepStalled",alertstate="firing"})', eval_time: 25h, exp_samples: [{value: 1}]}
