# Prometheus alert rules. Scrape every node's --http address, with one job for each cluster.
#
# Every node reports on the whole cluster, and one that is cut off believes that all the others are
# down. So the rules about the cluster go by the most hopeful node.
groups:
  - name: tappet
    rules:
      - alert: TappetSilent
        # Each cluster by itself. A node that has not loaded its store answers, but says nothing of any group.
        expr: |
          absent(tappet_ready)
            or (count by (job) (up) and count by (job) (last_over_time(tappet_ready[7d]))) unless count by (job) (tappet_cluster_groups)
        for: 1m
        labels: {severity: page}
        annotations: {summary: "No node of a Tappet cluster can be scraped, or none has loaded its store."}

      - alert: TappetGroupsStopped
        expr: min by (job) (tappet_cluster_groups{state="stopped"}) > 0
        for: 30s
        labels: {severity: page}
        annotations: {summary: "{{ $value }} groups refuse writes. Any node's status page says why."}

      - alert: TappetGroupsAtRisk
        # Stopped groups count too, or a node that is cut off, and sees only those, would silence this.
        expr: min by (job) (tappet_cluster_groups_at_risk) > 0
        for: 2m
        labels: {severity: page}
        annotations: {summary: "{{ $value }} groups have no node to spare. See to the nodes that are down or ailing, and stop no other."}

      - alert: TappetReplicaDiverged
        expr: tappet_replicas_diverged > 0
        for: 1m
        labels: {severity: page}
        annotations: {summary: "In {{ $value }} groups, {{ $labels.instance }} holds other data than its peers. 'tappet status' says what to do."}

      - alert: TappetFileDamaged
        expr: increase(tappet_files_damaged_total[6h]) > 0 or tappet_files_awaiting_repair > 0
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} has found damaged files. Check its drive, and do not stop it until 'tappet status' says that it has replaced them."}

      # Such a node keeps its groups. If nodes are firewalled from each other's client ports on purpose, drop this rule.
      - alert: TappetNodeUnreachable
        expr: max by (job) (tappet_peers_unreachable) > 0
        for: 1m
        labels: {severity: page}
        annotations: {summary: "{{ $value }} nodes are up, but their addresses for clients do not answer. Their peers' status pages name them."}

      - alert: TappetRequestsFailing
        expr: |
          sum by (job) (rate(tappet_requests_failed_total[2m]))
            / sum by (job) (rate(tappet_request_duration_seconds_count[2m])) > 0.01
        for: 3m
        labels: {severity: page}
        annotations: {summary: "{{ $value | humanizePercentage }} of requests fail. Any node's status page says why."}

      # One client with a wrong clock stops no group, but gets nothing done.
      - alert: TappetTokensRefused
        expr: sum by (job) (rate(tappet_replica_tokens_refused_total[2m])) > 0
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "Writes keep being refused for their tokens' times. Check the clients' and the nodes' clocks."}

      - alert: TappetArchiveBehind
        expr: min by (job) (tappet_archive_behind_seconds) > 60
        for: 2m
        labels: {severity: ticket}
        annotations: {summary: "The archive is {{ $value | humanizeDuration }} behind. 'tappet status' names the slowest group, or the error."}

      - alert: TappetArchiveGap
        expr: changes((max by (job) (tappet_archive_unbroken_since_timestamp_seconds))[1h:1m]) > 0
        labels: {severity: ticket}
        annotations: {summary: "Some times of the last hour cannot be restored. 'tappet archive status' lists the gaps."}

      - alert: TappetStandbyBehind
        expr: min by (job) (tappet_standby_behind_seconds) > 30 or max by (job) (tappet_standby_whole) == 0
        for: 2m
        labels: {severity: ticket}
        annotations: {summary: "The standby is far behind, or has no whole copy. 'tappet standby status' says why."}

      - alert: TappetNodeDown
        expr: min by (job) (tappet_cluster_nodes{state="down"}) > 0
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "{{ $value }} nodes are down. Restart them, or run 'tappet node remove'."}

      - alert: TappetRepairStalled
        expr: min by (job) (tappet_cluster_repairs_stalled) > 0
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "The replicas of {{ $value }} nodes that are down are not being rebuilt. 'tappet status' says why."}

      - alert: TappetGroupsExposed
        expr: min by (job) (tappet_cluster_groups_exposed) > 0
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "The loss of one zone would stop {{ $value }} groups. It takes three zones or more, of nearly equal size, to outlive one."}

      - alert: TappetCertificateEnding
        expr: tappet_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "The certificate of {{ $labels.instance }} ends within 30 days. Run 'tappet credentials renew'."}

      - alert: TappetCertificateAboutToEnd
        expr: min by (job) (tappet_certificate_expiry_timestamp_seconds) - time() < 3 * 86400
        for: 5m
        labels: {severity: page}
        annotations: {summary: "A certificate ends within three days, and clients will then refuse its node. Run 'tappet credentials renew'."}

      - alert: TappetNodeNotReady
        expr: tappet_ready == 0
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} runs, but its groups cannot commit, or cannot count on it. Its /readyz says why."}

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

      - alert: TappetItemsUndelivered
        expr: increase(tappet_pops_undelivered_total[6h]) > 0
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} could not give back a job that no worker got. Its log has that job, or says whether it is lost, or kept under a key that begins with 'tappet:undelivered:'."}

      - alert: TappetMemoryNearLimit
        expr: tappet_data_bytes / (tappet_data_limit_bytes > 0) > 0.9
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} has used {{ $value | humanizePercentage }} of its memory limit."}

      - alert: TappetDiskNearlyFull
        expr: tappet_disk_free_bytes / tappet_disk_size_bytes < 0.1
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} has {{ $value | humanizePercentage }} of its disk free."}

      # The nodes of a cell hold the same data, so their disks tend to fill together.
      - alert: TappetDiskFilling
        expr: |
          tappet_disk_free_bytes / tappet_disk_size_bytes < 0.4
            and predict_linear(tappet_disk_free_bytes[30m], 2 * 3600) <= 0
        for: 5m
        labels: {severity: page}
        annotations: {summary: "At this rate the disk of {{ $labels.instance }} is full within two hours."}
