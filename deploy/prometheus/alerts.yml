groups:
  - name: pagestage
    rules:
      - alert: PagestageNodeDown
        expr: up{job=~"pagestage|pagestage-standbys|pagestage-backups"} == 0
        for: 1m
        labels:
          severity: critical
        annotations:
          summary: '{{ $labels.instance }} does not answer.'

      # A node that cannot attach exits and is restarted, so some scrapes fail and others report 0.
      - alert: PagestageComputeNotAttached
        expr: max_over_time(pagestage_compute_attached[3m]) == 0
        for: 2m
        labels:
          severity: critical
        annotations:
          summary: '{{ $labels.instance }} cannot attach to the store, or has lost it. Its log names the cause.'

      - alert: PagestageCertificateExpiresSoon
        expr: pagestage_tls_expiry_timestamp_seconds - time() < 30 * 86400
        labels:
          severity: warning
        annotations:
          summary: 'The {{ $labels.file }} of {{ $labels.instance }} expires in {{ $value | humanizeDuration }}.'

      - alert: PagestageCertificateExpiring
        expr: pagestage_tls_expiry_timestamp_seconds - time() < 7 * 86400
        labels:
          severity: critical
        annotations:
          summary: 'The {{ $labels.file }} of {{ $labels.instance }} expires in {{ $value | humanizeDuration }}.'

      - alert: PagestageTlsFilesUnusable
        expr: pagestage_tls_files_usable == 0
        for: 5m
        labels:
          severity: warning
        annotations:
          summary: '{{ $labels.instance }} cannot load its TLS files and uses the previous ones. Its log names the cause.'

      - alert: PagestageGroupHasNoLeader
        expr: pagestage_store_leaderless_replicas > 0 or pagestage_store_quarantined_replicas > 0
        for: 2m
        labels:
          severity: critical
        annotations:
          summary: '{{ $labels.instance }} has replicas that do not serve. `pagestage cluster status` names the missing peer.'

      - alert: PagestageUnderReplicated
        expr: pagestage_store_under_replicated_groups > 0 or pagestage_bulk_under_replicated_extents > 0
        for: 15m
        labels:
          severity: warning
        annotations:
          summary: 'Databases that {{ $labels.instance }} leads have fewer than three current copies.'

      - alert: PagestageStoreFull
        expr: pagestage_store_full == 1 or pagestage_bulk_is_full == 1
        for: 1m
        labels:
          severity: critical
        annotations:
          summary: '{{ $labels.instance }} refuses growth. Drop relations or add a store node.'

      - alert: PagestageStoreDiskLow
        expr: pagestage_store_disk_available_bytes / pagestage_store_disk_total_bytes < 0.15
        for: 10m
        labels:
          severity: warning
        annotations:
          summary: '{{ $labels.instance }} has less than 15% free disk space.'

      - alert: PagestageCorruptData
        expr: pagestage_store_corrupt_images > 0 or increase(pagestage_bulk_damaged_extents_total[1h]) > 0
        labels:
          severity: warning
        annotations:
          summary: '{{ $labels.instance }} found data that fails its checksum. Check its disk.'

      - alert: PagestageSlowFsync
        expr: histogram_quantile(0.99, rate(pagestage_store_log_write_seconds_bucket[5m])) > 0.1
        for: 10m
        labels:
          severity: warning
        annotations:
          summary: 'The p99 of log writes on {{ $labels.instance }} is above 100 ms.'

      - alert: PagestageReclamationBacklog
        expr: pagestage_bulk_reclaim_backlog_bytes > 0
        for: 2h
        labels:
          severity: warning
        annotations:
          summary: '{{ $labels.instance }} has not finished deleting old extents for 2 hours.'

      - alert: PagestageStagingQuotaLow
        expr: pagestage_staging_reserved_bytes / pagestage_staging_quota_bytes > 0.9
        for: 10m
        labels:
          severity: warning
        annotations:
          summary: '{{ $labels.instance }} uses more than 90% of staging.quota.'

      - alert: PagestagePublishStalled
        expr: changes(max by (instance, build) (pagestage_build_published_bytes{phase!="writing", wait_reason!="paused"})[5m:30s]) == 0
        for: 5m
        labels:
          severity: warning
        annotations:
          summary: 'Build {{ $labels.build }} makes no progress. `pagestage build list` shows what it waits for.'

      - alert: PagestageFenceBlocked
        expr: max by (instance, build) (pagestage_build_fence_blocker_pid) > 0
        for: 1m
        labels:
          severity: warning
        annotations:
          summary: 'Process {{ printf "%.0f" $value }} on {{ $labels.instance }} blocks build {{ $labels.build }}.'

      - alert: PagestageBuildAborted
        expr: increase(pagestage_aborted_builds_total[15m]) > 0
        labels:
          severity: info
        annotations:
          summary: 'A build on {{ $labels.instance }} aborted. `pagestage build list` shows why.'

      - alert: PagestageEvictionErrors
        expr: increase(pagestage_buffer_eviction_errors_total[15m]) > 0
        labels:
          severity: critical
        annotations:
          summary: 'Evictions on {{ $labels.instance }} failed.'

      # A standby with recovery_min_apply_delay needs a threshold above that delay.
      - alert: PagestageStandbyLagging
        expr: pagestage_standby_lag_seconds > 60
        for: 5m
        labels:
          severity: warning
        annotations:
          summary: 'The standby {{ $labels.standby }} of {{ $labels.instance }} is {{ $value | humanizeDuration }} behind.'

      # The archive command fails, or a successor waits for pagestage/continue-timeline.
      - alert: PagestageWalNotArchived
        expr: pagestage_unarchived_wal_bytes > 64 * 1024 * 1024
        for: 30m
        labels:
          severity: critical
        annotations:
          summary: 'The archive lacks {{ $value | humanize1024 }}B of the WAL of {{ $labels.instance }}. The server log has the reason.'

      # The lag grows while the agent copies a large index. The store keeps the records meanwhile.
      - alert: PagestageBackupLagging
        expr: pagestage_backup_lag_seconds > 900
        for: 5m
        labels:
          severity: critical
        annotations:
          summary: 'The latest restorable point of {{ $labels.instance }} is {{ $value | humanizeDuration }} old.'

      # Twice the default --snapshot-interval.
      - alert: PagestageBackupSnapshotOld
        expr: pagestage_backup_snapshot_age_seconds > 172800
        labels:
          severity: warning
        annotations:
          summary: 'The newest snapshot of {{ $labels.instance }} is {{ $value | humanizeDuration }} old, so restores take longer and pruning frees nothing.'

      # A gap is usually noticed by a new process, whose first sample is already 1.
      - alert: PagestageBackupGap
        expr: pagestage_backup_gaps_total > 0 unless pagestage_backup_gaps_total == pagestage_backup_gaps_total offset 1h
        labels:
          severity: warning
        annotations:
          summary: 'The backup of {{ $labels.instance }} has a gap. `pagestage backup list` shows the restorable windows.'
