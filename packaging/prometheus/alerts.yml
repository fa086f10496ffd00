# Alert rules for Prometheus. They expect the two jobs in docs/diagnose.md.
groups:
  - name: snapdex
    rules:
      - alert: SnapdexUnavailable
        expr: max by (job) (snapdex_cluster_health{status=~"green|yellow"}) == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: Health is red, so some searches and indexed writes fail.
          action: Run `snapdex status`, which names each problem and its remedy.

      - alert: SnapdexDegraded
        expr: max by (job) (snapdex_cluster_health{status="green"}) == 0
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: Some replica has been away or behind for half an hour.
          action: Restart no other member. Run `snapdex status` to see what is down or being copied.

      - alert: SnapdexNodeDown
        expr: up{job="snapdex"} == 0
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: A node does not answer.
          action: Read its log and start it again. If it is gone for good, run `snapdex remove`.

      - alert: SnapdexDiskFailed
        expr: snapdex_disk_failed == 1
        labels: { severity: critical }
        annotations:
          summary: A node cannot write to its disk.
          action: Free space or repair the disk, and the node restarts itself. Or give it an empty folder.

      - alert: SnapdexDiskFilling
        expr: snapdex_disk_low == 1 or predict_linear(snapdex_disk_free_bytes[1h], 4 * 3600) < 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: A node's disk is nearly full, or will be within four hours.
          action: Enlarge it or add a node. See in `snapdex status` whether a snapshot holds cleanup back.

      - alert: SnapdexDiskSlow
        expr: histogram_quantile(0.9, rate(snapdex_commit_stage_seconds_bucket{stage="fsync"}[5m])) > 0.1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: A tenth of a node's fsyncs take over 100 ms.
          action: Look for a limit on its IOPS or another user of the disk, or run `snapdex drain`.

      - alert: SnapdexDamageFound
        expr: snapdex_damage_found > min_over_time(snapdex_damage_found[1h])
        labels: { severity: warning }
        annotations:
          summary: A node has found a damaged file, which it replaces from a peer.
          action: Check the disk and the kernel's log. Replace the disk if this happens again.

      - alert: SnapdexSearchesFailing
        expr: >
          sum by (job) (rate(snapdex_searches_total{outcome="unavailable_shards_exception"}[5m]))
          / sum by (job) (rate(snapdex_searches_total[5m])) > 0.01
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: Over 1% of searches fail with a 503.
          action: Run `snapdex status`. If it is green, the log of slow searches says what timed out.

      - alert: SnapdexOverloaded
        expr: >
          sum by (job) (rate(snapdex_searches_total{outcome="rejected_execution_exception"}[5m]))
          / sum by (job) (rate(snapdex_searches_total[5m])) > 0.01
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: Over 1% of searches are refused with a 429.
          action: Look for heavy searches in `GET /_tasks?detailed`. If there are none, add cores or nodes.

      - alert: SnapdexSearchesSlow
        expr: >
          histogram_quantile(0.99, sum by (job, index, le) (rate(snapdex_index_search_seconds_bucket[5m]))) > 1
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: Over 1% of an index's searches take more than a second.
          action: Find `slow search` in the nodes' logs. Each line has the search, and where its time went.

      - alert: SnapdexCleanupHeld
        expr: max by (job, holder) (snapdex_cleanup_held_seconds) > 6 * 3600
        labels: { severity: warning }
        annotations:
          summary: A snapshot has held cleanup back for six hours. A pin holds back VACUUM too.
          action: End the holder's transaction, or release its pin with `snapdex pins --release`.

      - alert: SnapdexIndexSuspect
        expr: max by (job, index) (snapdex_orphaned_side_records) > 0
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: A replica has a change to a row that it lacks, which is a bug.
          action: Run `snapdex verify`, keep its output for a bug report, and run `snapdex rebuild`.
