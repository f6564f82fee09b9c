groups:
  - name: moot-relay
    rules:
      - alert: RelayDown
        expr: up{job="moot-relay"} == 0
        for: 2m
        annotations:
          summary: The relay does not answer.
      - alert: RelayRefusingEvents
        expr: moot_relay_refusing_events == 1
        annotations:
          summary: The disk, the quota or a community's share is full, or the disk has failed. /health says which.
      - alert: RelayStoreDamaged
        expr: moot_relay_damaged_reads_total > 0
        annotations:
          summary: Some stored events cannot be read. Stop the relay, and export it to a new folder or restore a backup.
      - alert: RelayQuotaHalfUsed
        expr: moot_relay_stored_bytes / (moot_relay_quota_bytes > 0) > 0.5
        annotations:
          summary: Over half of --max-storage-bytes is used.
      - alert: RelayShareHalfUsed
        expr: moot_relay_share_used_bytes{part=~"reserve|chat"} / moot_relay_share_bytes > 0.5
        annotations:
          summary: A community has used over half of its share. Raise it, or set --retention-days.
      - alert: RelayFilesNearlyFull
        expr: moot_relay_file_bytes / (moot_relay_file_quota_bytes > 0) > 0.9
        annotations:
          summary: Uploads will soon be refused.
      - alert: RelayDiskFilling
        expr: predict_linear(moot_relay_free_disk_bytes[6h], 3 * 86400) < 0
        for: 1h
        annotations:
          summary: At this rate the disk is full within three days.
      - alert: RelayRefusingAnAddress
        expr: increase(moot_relay_refused_for_address_total[15m]) > 0
        annotations:
          summary: One address has stored all it may. Behind a proxy, check --client-address-header.
      - alert: RelayHasNotHeardFromStaff
        expr: moot_relay_listed_members == 0
        for: 1h
        annotations:
          summary: A listed community's members are on the common share. Check its key in --carry, and --url.
      - alert: RelayLogSlow
        expr: rate(moot_relay_log_append_microseconds_total[2m]) / rate(moot_relay_log_appends_total[2m]) > 300000
        for: 2m
        annotations:
          summary: A cluster's appends take over 300 ms. One broker's disk is probably slow.
