# Prometheus alert rules. Scrape /metrics of every gateway under the job name "kestrel".
# docs/monitoring.md describes the metrics.
groups:
  - name: kestrel
    rules:
      - alert: KestrelGatewayDown
        expr: up{job="kestrel"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Gateway {{ $labels.instance }} does not answer."
      # Gateways export every other metric, so no other critical alert can fire without one.
      - alert: KestrelAllGatewaysDown
        expr: absent(up{job="kestrel"} == 1)
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "No gateway answers, or Prometheus scrapes none under the job name kestrel."
      - alert: KestrelLogUnavailable
        expr: max(kestrel_log_reachable) == 0
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "No gateway reaches a log leader. Writes fail and searches are refused."
      - alert: KestrelLogWaitsForMember
        expr: max by (node) (kestrel_log_awaited_member) == 1
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "The log cannot recover until {{ $labels.node }} is started."
      - alert: KestrelRoleUnavailable
        expr: max by (role) (kestrel_role_ready_nodes) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No {{ $labels.role }} node is ready."
      - alert: KestrelStoreError
        expr: max(kestrel_problems{code="store_error"}) > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "Nodes cannot use the object store. `kestrel status` gives the cause."
      - alert: KestrelDataCorrupt
        expr: max(kestrel_problems{code="corruption"}) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "A stored object is missing or corrupt. `kestrel status` names it."
      - alert: KestrelCorruptionDetected
        expr: >-
          max by (node) (increase(kestrel_node_controller_corrupt_objects_total[1h])
          or increase(kestrel_node_hot_corrupt_segments_total[1h])
          or increase(kestrel_node_cold_corrupt_segments_total[1h])) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} found a corrupt file and began its repair. Check the disks."
      - alert: KestrelBuildFailing
        expr: max(kestrel_problems{code="build_failing"}) > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "A build has failed and not yet succeeded. `kestrel status` gives the error."
      - alert: KestrelZoneImbalance
        expr: max(kestrel_problems{code="zone_imbalance"}) > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "The cluster would not survive the loss of a zone. `kestrel status` names it."
      - alert: KestrelNodeNotReady
        expr: max by (node, role) (kestrel_node_ready) == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.role }} node {{ $labels.node }} is down or recovering."
      - alert: KestrelVisibilityStateStale
        expr: kestrel_gateway_staleness_seconds > 2
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} is over 2 s stale. It refuses reads at 4 s."
      - alert: KestrelReadsRefused
        expr: sum(rate(kestrel_refused_reads_total[1m])) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Reads are refused because visibility state is unconfirmed."
      - alert: KestrelNodeLagging
        expr: max by (node) (kestrel_node_lag_seconds{role=~"hot|cold"}) > 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} applies uploads and deletes more than 1 s late."
      - alert: KestrelPartialAnswers
        expr: >-
          sum(rate(kestrel_partial_searches_total[5m]))
          / sum(rate(kestrel_search_duration_seconds_count[5m])) > 0.001
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "More than 0.1% of answers are partial."
      - alert: KestrelSearchesRejected
        expr: >-
          sum by (endpoint)
          (rate(kestrel_http_responses_total{endpoint="search",status="429"}[5m]))
          / sum by (endpoint) (rate(kestrel_http_responses_total[5m])) > 0.01
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "More than 1% of searches get 429. Add capacity, or find the key that overloads."
      - alert: KestrelSearchesFailing
        expr: >-
          sum by (endpoint)
          (rate(kestrel_http_responses_total{endpoint="search",status=~"5.."}[5m]))
          / sum by (endpoint) (rate(kestrel_http_responses_total[5m])) > 0.01
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "More than 1% of searches get a 5xx status."
      # The next two wait longer than their window, so one reply of a rarely used endpoint is ignored.
      - alert: KestrelRequestsRejected
        expr: >-
          sum by (endpoint)
          (rate(kestrel_http_responses_total{endpoint!~"search|get_readiness",status="429"}[5m]))
          / sum by (endpoint) (rate(kestrel_http_responses_total[5m])) > 0.1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "More than 10% of {{ $labels.endpoint }} requests get 429."
      - alert: KestrelRequestsFailing
        expr: >-
          sum by (endpoint)
          (rate(kestrel_http_responses_total{endpoint!~"search|get_readiness",status=~"5.."}[5m]))
          / sum by (endpoint) (rate(kestrel_http_responses_total[5m])) > 0.01
        for: 6m
        labels: {severity: critical}
        annotations:
          summary: "More than 1% of {{ $labels.endpoint }} requests get a 5xx status."
      - alert: KestrelHotSearchSlow
        expr: >-
          histogram_quantile(0.99,
          sum by (le) (rate(kestrel_search_duration_seconds_bucket{tiers="hot"}[5m]))) > 0.05
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The p99 of hot searches exceeds 50 ms."
      - alert: KestrelColdSearchSlow
        expr: >-
          histogram_quantile(0.99,
          sum by (le) (rate(kestrel_search_duration_seconds_bucket{tiers="all"}[5m]))) > 0.15
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The p99 of searches that read the cold tier exceeds 150 ms."
      - alert: KestrelExtraAttemptsHigh
        expr: >-
          sum(rate(kestrel_search_extra_attempts_total[5m]))
          / sum(rate(kestrel_search_attempts_total[5m])) > 0.06
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Hedges and retries are near their budget."
      - alert: KestrelRecallLow
        expr: >-
          max by (tier) (kestrel_search_recall + 2 * kestrel_search_recall_standard_error) < 0.95
          and max by (tier) (kestrel_search_recall_samples) >= 30
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Recall@10 of the {{ $labels.tier }} tier is below 0.95. Raise search.effort."
      - alert: KestrelBestMatchMissing
        expr: >-
          max by (tier) (kestrel_search_best_match_miss_ratio_high) == 1
          and max by (tier) (kestrel_search_recall_samples) >= 30
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The {{ $labels.tier }} tier misses the best match too often. Run kestrel recall."
      - alert: KestrelHotHeadroomLow
        expr: max(kestrel_hot_headroom_images) / max(kestrel_hot_capacity_images) < 0.05
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "The hot tier is nearly full. Uploads get 429 at zero headroom."
      - alert: KestrelBuildStalled
        expr: max(kestrel_oldest_build_age_seconds) > 6 * 3600
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "A build has run for more than 6 hours."
      - alert: KestrelReplicasMissing
        expr: min by (tier) (kestrel_missing_replicas) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Repair has not restored the replicas of the {{ $labels.tier }} tier."
      - alert: KestrelPartitionUnavailable
        expr: min by (tier) (kestrel_unavailable_partitions) > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "A {{ $labels.tier }} partition has no ready replica."
      - alert: KestrelVersionTableNearlyFull
        expr: max(kestrel_node_log_log_versions) > 38e6
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The log holds {{ $value | humanize }} versions. Versioned uploads stop at 41.25M."
      - alert: KestrelBackupOld
        expr: max(kestrel_last_backup_age_seconds) > 2 * 86400
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The last backup is {{ $value | humanizeDuration }} old."
      - alert: KestrelErasureOverdue
        expr: >
          max(kestrel_oldest_erasure_age_seconds)
          > max(kestrel_erasure_batch_interval_seconds) + 86400
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "An erasure has run for {{ $value | humanizeDuration }}. See `remaining` in /v1/status."
      - alert: KestrelDiskSpaceLow
        expr: max by (node) (kestrel_node_disk_free_bytes) < 10e9
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} has less than 10 GB of free disk space."
