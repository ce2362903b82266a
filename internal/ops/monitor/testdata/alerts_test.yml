rule_files: [../../../../deploy/alerts.yml]
tests:
  - name: a healthy cluster raises nothing, whatever one node that is cut off believes
    interval: 1m
    input_series:
      - {series: 'tappet_cluster_groups{job="t", instance="a", state="stopped"}', values: '0x20'}
      - {series: 'tappet_cluster_groups{job="t", instance="b", state="stopped"}', values: '61x20'}
      - {series: 'tappet_cluster_groups_at_risk{job="t", instance="a"}', values: '0x20'}
      - {series: 'tappet_cluster_nodes{job="t", instance="a", state="down"}', values: '0x20'}
      - {series: 'tappet_cluster_groups_at_risk{job="t", instance="b"}', values: '61x20'}
      - {series: 'tappet_cluster_groups_exposed{job="t", instance="a"}', values: '0x20'}
      - {series: 'tappet_archive_behind_seconds{job="t", instance="a"}', values: '1x20'}
      - {series: 'tappet_archive_behind_seconds{job="t", instance="b"}', values: '0+60x20'}
      - {series: 'tappet_archive_unbroken_since_timestamp_seconds{job="t", instance="a"}', values: '5x20'}
      - {series: 'tappet_certificate_expiry_timestamp_seconds{job="t", instance="a"}', values: '2678400x20'} # in 31 days
      - {series: 'tappet_disk_free_bytes{job="t", instance="a"}', values: '300x20'}
      - {series: 'tappet_disk_size_bytes{job="t", instance="a"}', values: '1000x20'}
      - {series: 'tappet_ready{job="t", instance="a"}', values: '1x20'}
      - {series: 'tappet_unfit{job="t", instance="a"}', values: '0x20'}
      - {series: 'tappet_data_bytes{job="t", instance="a"}', values: '95x20'}
      - {series: 'tappet_data_limit_bytes{job="t", instance="a"}', values: '0x20'}
      - {series: 'tappet_requests_failed_total{job="t", instance="a"}', values: '0+1x20'}
      - {series: 'tappet_request_duration_seconds_count{job="t", instance="a", kind="write"}', values: '0+6000x20'}
      - {series: 'tappet_request_duration_seconds_bucket{job="t", instance="a", kind="write", le="0.01"}', values: '0+6000x20'}
      - {series: 'tappet_request_duration_seconds_bucket{job="t", instance="a", kind="write", le="+Inf"}', values: '0+6000x20'}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 15m, exp_samples: []}
  - name: every alert can fire
    interval: 1m
    input_series:
      - {series: 'tappet_cluster_groups{job="t", instance="a", state="stopped"}', values: '3x20'}
      - {series: 'tappet_cluster_groups_at_risk{job="t", instance="a"}', values: '5x20'}
      - {series: 'tappet_archive_behind_seconds{job="t", instance="a"}', values: '0+60x20'}
      - {series: 'tappet_archive_unbroken_since_timestamp_seconds{job="t", instance="a"}', values: '5x9 600x10'}
      - {series: 'tappet_cluster_repairs_stalled{job="t", instance="a"}', values: '1x20'}
      - {series: 'tappet_cluster_groups_exposed{job="t", instance="a"}', values: '4x20'}
      - {series: 'tappet_replicas_diverged{job="t", instance="a"}', values: '1x20'}
      - {series: 'tappet_files_damaged_total{job="t", instance="a"}', values: '0 1x19'}
      - {series: 'tappet_certificate_expiry_timestamp_seconds{job="t", instance="a"}', values: '172800x20'} # in two days
      - {series: 'tappet_cluster_nodes{job="t", instance="a", state="down"}', values: '3x20'}
      - {series: 'tappet_disk_free_bytes{job="t", instance="a"}', values: '0x20'}
      - {series: 'tappet_disk_size_bytes{job="t", instance="a"}', values: '1000x20'}
      - {series: 'tappet_ready{job="t", instance="a"}', values: '0x20'}
      - {series: 'tappet_unfit{job="t", instance="a"}', values: '1x20'}
      - {series: 'tappet_data_bytes{job="t", instance="a"}', values: '95x20'}
      - {series: 'tappet_data_limit_bytes{job="t", instance="a"}', values: '100x20'}
      - {series: 'tappet_requests_failed_total{job="t", instance="a"}', values: '0+600x20'}
      - {series: 'tappet_replica_tokens_refused_total{job="t", instance="a", group="1"}', values: '0+5x20'}
      - {series: 'tappet_request_duration_seconds_count{job="t", instance="a", kind="write"}', values: '0+6000x20'}
      - {series: 'tappet_request_duration_seconds_bucket{job="t", instance="a", kind="write", le="0.05"}', values: '0+5000x20'}
      - {series: 'tappet_request_duration_seconds_bucket{job="t", instance="a", kind="write", le="+Inf"}', values: '0+6000x20'}
    promql_expr_test:
      - {expr: 'count(count by (alertname) (ALERTS{alertstate="firing"}))', eval_time: 15m, exp_samples: [{labels: '{}', value: 19}]}
  - name: a disk that loses 1% a minute pages with over half an hour to go
    interval: 1m
    input_series:
      - {series: 'tappet_ready{job="t", instance="a"}', values: '1x100'}
      - {series: 'tappet_disk_free_bytes{job="t", instance="a"}', values: '1000-10x100'}
      - {series: 'tappet_disk_size_bytes{job="t", instance="a"}', values: '1000x100'}
    promql_expr_test:
      - {expr: 'count by (alertname) (ALERTS{alertstate="firing"})', eval_time: 68m, exp_samples: [{labels: '{alertname="TappetDiskFilling"}', value: 1}]}
  - name: silence is an alert too
    interval: 1m
    promql_expr_test:
      - {expr: 'count by (alertname) (ALERTS{alertstate="firing"})', eval_time: 15m, exp_samples: [{labels: '{alertname="TappetSilent"}', value: 1}]}
