# Prometheus alert rules. Scrape every node's --http address, with one job for each cluster.
#
# Every node reports on the whole cluster, and one that is cut off believes that all the others are
# down. So the rules about the cluster go by the most hopeful node.
groups:
  - name: tappet
    rules:
      - alert: TappetSilent
        expr: absent(tappet_ready)
        for: 1m
        labels: {severity: page}
        annotations: {summary: "No Tappet node can be scraped."}

      - alert: TappetGroupsStopped
        expr: min by (job) (tappet_cluster_groups{state="stopped"}) > 0
        for: 30s
        labels: {severity: page}
        annotations: {summary: "{{ $value }} groups have no leader or no majority. Start the nodes that are down."}

      - alert: TappetGroupsAtRisk
        expr: min by (job) (tappet_cluster_groups_at_risk) > 0
        for: 2m
        labels: {severity: page}
        annotations: {summary: "One more failure would stop {{ $value }} groups. Restart or replace the nodes that are down."}

      - alert: TappetRequestsFailing
        expr: |
          sum by (job) (rate(tappet_requests_failed_total[2m]))
            / sum by (job) (rate(tappet_request_duration_seconds_count[2m])) > 0.01
        for: 3m
        labels: {severity: page}
        annotations: {summary: "{{ $value | humanizePercentage }} of requests fail. Any node's status page says why."}

      - alert: TappetNodeDown
        expr: min by (job) (tappet_cluster_nodes{state="down"}) > 0
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "{{ $value }} nodes are down. Restart them, or run 'tappet node remove'."}

      - alert: TappetNodeNotReady
        expr: tappet_ready == 0
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} runs, but does not count towards its majorities. Its /readyz says why."}

      - alert: TappetNodeUnfit
        expr: tappet_unfit == 1
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} avoids leading. Check its disk, its CPU and its network."}

      - alert: TappetWritesSlow
        expr: histogram_quantile(0.99, sum by (job, le) (rate(tappet_request_duration_seconds_bucket{kind="write"}[2m]))) > 0.025
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "One write in a hundred waits over {{ $value | humanizeDuration }}."}

      - alert: TappetMemoryNearLimit
        expr: tappet_data_bytes / (tappet_data_limit_bytes > 0) > 0.9
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} has used {{ $value | humanizePercentage }} of its memory limit."}
