# Example alerts for Prometheus, whose job "flotilla" scrapes every node's metrics_port.
# Each runbook is a section of docs/operate/runbook.md.
groups:
  - name: flotilla
    rules:
      - alert: NodeDown
        expr: up{job="flotilla"} == 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} does not answer."
          runbook: A lost node

      - alert: NoSequencer
        expr: max(flotilla_sequencer_active) == 0
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: No sequencer is active, so creates and deletes are refused.
          runbook: A central outage

      - alert: ShardHalted
        expr: flotilla_replicas_halted > 0
        labels: { severity: critical }
        annotations:
          summary: "{{ $value }} shards have halted on {{ $labels.instance }}, because confirmed writes were lost."
          runbook: A halted shard

      - alert: ShardWithoutLeader
        expr: flotilla_replicas_leaderless > 0
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} knows of no leader for {{ $value }} shards."
          runbook: A stuck shard

      - alert: SomethingStuck
        expr: flotilla_stuck > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is stuck; flotilla status says why."
          runbook: A stuck shard

      - alert: DatabaseInQuarantine
        expr: max(flotilla_quarantined) > 0
        labels: { severity: critical }
        annotations:
          summary: A database's SQL has crashed a host; flotilla status names it.
          runbook: A database in quarantine

      - alert: CertificateExpiring
        expr: flotilla_certificate_left_seconds < 20 * 86400
        labels: { severity: warning }
        annotations:
          summary: "A certificate of {{ $labels.instance }} expires within 20 days; flotilla status names it."
          runbook: A certificate that expires

      - alert: DiskFilling
        expr: >-
          flotilla_disk_free_bytes / flotilla_disk_size_bytes < 0.1
          or predict_linear(flotilla_disk_free_bytes[1h], 4 * 3600) < 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "The disk of {{ $labels.instance }} is nearly full, or will be within four hours."
          runbook: A full disk

      - alert: QueriesFailing
        expr: >-
          sum(rate(flotilla_edge_query_errors_total{kind="failed"}[2m]))
          / sum(rate(flotilla_edge_query_seconds_count[2m])) > 0.001
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: More than one query in a thousand gets a 500, 503 or 504.
          runbook: A stuck shard

      - alert: QueriesRefused
        expr: >-
          sum(rate(flotilla_edge_query_errors_total{kind="refused"}[2m]))
          / sum(rate(flotilla_edge_query_seconds_count[2m])) > 0.01
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: More than one query in a hundred is refused for overload.
          runbook: Overload

      - alert: QueriesSlow
        expr: histogram_quantile(0.99, sum by (le) (rate(flotilla_edge_query_seconds_bucket[5m]))) > 0.25
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: The slowest 1% of queries wait more than 250 ms.
          runbook: Overload

      - alert: LoopLate
        expr: rate(flotilla_loop_lag_seconds_sum[2m]) / rate(flotilla_loop_lag_seconds_count[2m]) > 0.1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The loop of {{ $labels.instance }} runs more than 100 ms late."
          runbook: Overload

      - alert: StoreBudgetNearlySpent
        expr: rate(flotilla_catalog_store_operations_total[2m]) / flotilla_catalog_store_budget > 0.8
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: The sequencer uses more than 80% of the central store's budget.
          runbook: Overload

      - alert: MemoryShort
        expr: increase(flotilla_memory_shortages_total[10m]) > 0
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has been short of memory, and may have barred databases."
          runbook: A node that is short of memory

      - alert: FeedBehind
        expr: scalar(max(flotilla_feed_sequence offset 1m)) - flotilla_feed_sequence > 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "The catalog on {{ $labels.instance }} is more than a minute behind."
          runbook: A lost site

      - alert: UsageBehind
        expr: flotilla_usage_waiting_seconds > 5
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "Usage from {{ $labels.instance }} is not reaching the ledger, so limits lag."
          runbook: A stuck shard

      - alert: BackupBehind
        expr: flotilla_backup_lag_seconds > 10
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "The backup of what {{ $labels.instance }} leads is more than 10 s behind."
          runbook: A backup that is behind
