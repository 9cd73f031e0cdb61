# Prometheus alert rules. The label `promise` names the promise of docs/guarantees.md that is at risk.
groups:
  - name: zephyr
    rules:
      - alert: ZephyrFramesMissDeadline
        expr: >
          rate(zephyr_egress_gap_frames_total[1m])
          / (rate(zephyr_egress_frames_total[1m]) + rate(zephyr_egress_gap_frames_total[1m])) > 0.01
        for: 1m
        labels: {severity: critical, promise: deadline}
        annotations:
          summary: Over 1% of the frames for {{ $labels.instance }} do not arrive in time.
      # Gaps are counted only when a later packet arrives, so a total loss needs its own rule.
      - alert: ZephyrStreamsOverdue
        expr: zephyr_edge_overdue_streams / zephyr_edge_streams > 0.01
        for: 1m
        labels: {severity: critical, promise: deadline}
        annotations:
          summary: Over 1% of the streams that are watched at {{ $labels.instance }} get no frames.
      - alert: ZephyrStreamsShed
        expr: rate(zephyr_ingest_shed_frames_total[1m]) > 0
        labels: {severity: critical, promise: deadline}
        annotations:
          summary: "{{ $labels.instance }} sheds streams because demand exceeds every path."
      - alert: ZephyrCoreThreadSaturated
        expr: rate(zephyr_control_busy_seconds_total[1m]) > 0.8
        for: 2m
        labels: {severity: warning, promise: deadline}
        annotations:
          summary: The control thread of {{ $labels.instance }} is over 80% busy; add a node.
      - alert: ZephyrEdgeSaturated
        expr: avg by (instance) (zephyr_edge_utilization_ratio) > 0.8
        for: 2m
        labels: {severity: warning, promise: deadline}
        annotations:
          summary: The workers of {{ $labels.instance }} are over 80% busy; add a node.
      - alert: ZephyrReceiveBufferOverflows
        expr: rate(zephyr_udp_receive_buffer_drops_total[1m]) > 0
        for: 2m
        labels: {severity: warning, promise: deadline}
        annotations:
          summary: "{{ $labels.instance }} drops datagrams; check net.core.rmem_max."
      - alert: ZephyrLinkDown
        expr: zephyr_routing_link_up == 0
        for: 1m
        labels: {severity: warning, promise: stall}
        annotations:
          summary: A link of {{ $labels.instance }} is down; another fault may leave no path.
      - alert: ZephyrSiteUnreachable
        expr: zephyr_routing_reachable_sites < scalar(max(max_over_time(zephyr_routing_reachable_sites[1h])))
        for: 30s
        labels: {severity: critical, promise: stall}
        annotations:
          summary: "{{ $labels.instance }} reaches fewer sites than within the last hour."
      - alert: ZephyrNodeIsolated
        expr: zephyr_session_isolated == 1
        for: 30s
        labels: {severity: critical, promise: single_publisher}
        annotations:
          summary: "{{ $labels.instance }} reaches no registrar quorum and accepts no publisher."
      - alert: ZephyrCellWithoutQuorum
        expr: min by (region) (zephyr_registrar_quorum_reachable) == 0
        for: 30s
        labels: {severity: critical, promise: single_publisher}
        annotations:
          summary: Nodes reach no quorum of the cell {{ $labels.region }} and accept no publisher of its streams.
      - alert: ZephyrNodeLagging
        expr: zephyr_core_lag_ratio >= 0.1
        for: 1m
        labels: {severity: warning, promise: deadline}
        annotations:
          summary: Datagrams wait over 30 ms at {{ $labels.instance }}; check its host's CPU and network.
      - alert: ZephyrRegistrarNotRecovered
        expr: zephyr_registrar_recovered == 0 or zephyr_storage_catalog_recovered == 0
        for: 1m
        labels: {severity: critical, promise: single_publisher}
        annotations:
          summary: The registrar at {{ $labels.instance }} does not vote; restart no other member.
      - alert: ZephyrDiskNotWritable
        expr: zephyr_storage_disk_writable == 0
        for: 1m
        labels: {severity: critical, promise: durability}
        annotations:
          summary: The disk of {{ $labels.instance }} is full or failing.
      - alert: ZephyrSegmentsNotDurable
        expr: rate(zephyr_storage_dropped_segments_total[5m]) > 0
        labels: {severity: critical, promise: durability}
        annotations:
          summary: "{{ $labels.instance }} lost segments for which no disk had room."
      - alert: ZephyrRecordingFails
        expr: zephyr_storage_unstored_segments > 0
        labels: {severity: critical, promise: durability}
        annotations:
          summary: No store accepts the segments of {{ $labels.instance }}; free disk space.
      # Repair starts after record.replacement_delay_s. A deployment with one region has no copies.
      - alert: ZephyrSegmentsHaveOneCopy
        expr: zephyr_storage_single_region_segments > 0
        for: 10m
        labels: {severity: warning, promise: durability}
        annotations:
          summary: Segments of {{ $labels.instance }} have no copy in another region; remove no node.
      - alert: ZephyrSegmentsMissing
        expr: zephyr_storage_missing_segments > 0
        for: 10m
        labels: {severity: critical, promise: durability}
        annotations:
          summary: The catalog of {{ $labels.instance }} has segments without a copy; discard no disk.
      - alert: ZephyrSegmentsUnrepairable
        expr: zephyr_storage_unrepairable_segments > 0
        for: 10m
        labels: {severity: critical, promise: durability}
        annotations:
          summary: No other region takes a copy of segments of {{ $labels.instance }}; add capacity.
      - alert: ZephyrSegmentsRefused
        expr: >
          sum by (instance) (increase(zephyr_storage_refused_writes_total[5m])
          + increase(zephyr_storage_refused_chunks_total[5m])) > 0
        labels: {severity: warning, promise: durability}
        annotations:
          summary: The store of {{ $labels.instance }} refuses segments; its disk is full or too slow.
      - alert: ZephyrRecordingsRecovered
        expr: zephyr_storage_recovered_recordings > 0
        labels: {severity: warning, promise: durability}
        annotations:
          summary: "{{ $labels.instance }} keeps media that no replay has; run zephyr recovered list."
      # Compares what one retention period writes at the recent rate with the room for segments.
      # Without a limit on the age, the horizon is three more days.
      - alert: ZephyrDiskFillsBeforeRetention
        expr: >
          (
            rate(zephyr_storage_written_bytes_total[6h]) * (zephyr_storage_retention_seconds > 0)
            or rate(zephyr_storage_written_bytes_total[6h]) * 259200 + zephyr_storage_stored_bytes
          )
          > zephyr_storage_stored_bytes + zephyr_storage_disk_free_bytes
          - zephyr_storage_disk_reserved_bytes
          unless (zephyr_storage_retention_bytes > 0)
          < zephyr_storage_stored_bytes + zephyr_storage_disk_free_bytes
          - zephyr_storage_disk_reserved_bytes
        for: 30m
        labels: {severity: warning, promise: durability}
        annotations:
          summary: The disk of {{ $labels.instance }} fills before retention frees it; add space.
      - alert: ZephyrFilesDamaged
        expr: zephyr_storage_damaged_files > 0
        labels: {severity: warning, promise: durability}
        annotations:
          summary: "{{ $labels.instance }} has damaged data files; zephyr status lists them."
      - alert: ZephyrSegmentsCorrupt
        expr: increase(zephyr_storage_corrupt_segments_total[1h]) > 0
        labels: {severity: warning, promise: durability}
        annotations:
          summary: Stored copies at {{ $labels.instance }} failed their checksum; check its disk.
      - alert: ZephyrWebhookFails
        expr: increase(zephyr_webhook_failures_total[1m]) > 0
        for: 10m
        labels: {severity: warning, promise: events}
        annotations:
          summary: The webhook refuses the events of {{ $labels.instance }}; they expire after 48 h.
      - alert: ZephyrEventsDelayed
        expr: min_over_time(zephyr_event_unlogged_facts[5m]) > 1000
        labels: {severity: warning, promise: events}
        annotations:
          summary: Events wait at {{ $labels.instance }} for the other members of its cell.
