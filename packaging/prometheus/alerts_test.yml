# For `promtool test rules`. Each cluster is well for an hour, and then has one fault.
rule_files: [alerts.yml]

tests:
  - name: every node sees red
    interval: 1m
    input_series:
      - { series: 'snapdex_cluster_health{status="green"}', values: 1x60 0x60 }
      - { series: 'snapdex_cluster_health{status="yellow"}', values: 0x120 }
    promql_expr_test:
      - { expr: ALERTS, eval_time: 59m }
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 110m
        exp_samples:
          - { labels: '{alertname="SnapdexDegraded"}', value: 1 }
          - { labels: '{alertname="SnapdexUnavailable"}', value: 1 }

  - name: one node is cut off
    interval: 1m
    input_series:
      - { series: 'snapdex_cluster_health{status="green", instance="a"}', values: 1x60 0x60 }
      - { series: 'snapdex_cluster_health{status="yellow", instance="a"}', values: 0x60 1x60 }
      - { series: 'snapdex_cluster_health{status="yellow", instance="b"}', values: 0x120 }
    promql_expr_test:
      - { expr: ALERTS, eval_time: 59m }
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 110m
        exp_samples:
          - { labels: '{alertname="SnapdexDegraded"}', value: 1 }

  - name: a node dies
    interval: 1m
    input_series:
      - { series: 'up{job="snapdex"}', values: 1x60 0x60 }
      - { series: 'up{job="other"}', values: 0x120 }
    promql_expr_test:
      - { expr: ALERTS, eval_time: 59m }
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 110m
        exp_samples:
          - { labels: '{alertname="SnapdexNodeDown"}', value: 1 }

  - name: a write fails
    interval: 1m
    input_series:
      - { series: 'snapdex_disk_failed', values: 0x60 1x60 }
    promql_expr_test:
      - { expr: ALERTS, eval_time: 59m }
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 110m
        exp_samples:
          - { labels: '{alertname="SnapdexDiskFailed"}', value: 1 }

  - name: a disk fills
    interval: 1m
    input_series:
      - { series: 'snapdex_disk_free_bytes', values: 1000x60 1000-10x60 }
    promql_expr_test:
      - { expr: ALERTS, eval_time: 59m }
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 110m
        exp_samples:
          - { labels: '{alertname="SnapdexDiskFilling"}', value: 1 }

  - name: a disk slows down
    interval: 1m
    input_series:
      - { series: 'snapdex_commit_stage_seconds_bucket{stage="fsync", le="0.004"}', values: 0+60x60 3600x60 }
      - { series: 'snapdex_commit_stage_seconds_bucket{stage="fsync", le="0.512"}', values: 0+60x120 }
      - { series: 'snapdex_commit_stage_seconds_bucket{stage="fsync", le="+Inf"}', values: 0+60x120 }
    promql_expr_test:
      - { expr: ALERTS, eval_time: 59m }
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 110m
        exp_samples:
          - { labels: '{alertname="SnapdexDiskSlow"}', value: 1 }

  - name: another file is damaged
    interval: 1m
    input_series:
      - { series: 'snapdex_damage_found', values: 1x60 2x60 }
    promql_expr_test:
      - { expr: ALERTS, eval_time: 59m }
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 110m
        exp_samples:
          - { labels: '{alertname="SnapdexDamageFound"}', value: 1 }

  - name: searches time out
    interval: 1m
    input_series:
      - { series: 'snapdex_searches_total{outcome="ok"}', values: 0+1000x120 }
      - { series: 'snapdex_searches_total{outcome="unavailable_shards_exception"}', values: 0+1x60 60+50x60 }
    promql_expr_test:
      - { expr: ALERTS, eval_time: 59m }
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 110m
        exp_samples:
          - { labels: '{alertname="SnapdexSearchesFailing"}', value: 1 }

  - name: searches are refused
    interval: 1m
    input_series:
      - { series: 'snapdex_searches_total{outcome="ok"}', values: 0+1000x120 }
      - { series: 'snapdex_searches_total{outcome="rejected_execution_exception"}', values: 0+1x60 60+50x60 }
    promql_expr_test:
      - { expr: ALERTS, eval_time: 59m }
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 110m
        exp_samples:
          - { labels: '{alertname="SnapdexOverloaded"}', value: 1 }

  - name: searches slow down
    interval: 1m
    input_series:
      - { series: 'snapdex_index_search_seconds_bucket{index="shop", le="0.004"}', values: 0+60x60 3600x60 }
      - { series: 'snapdex_index_search_seconds_bucket{index="shop", le="4.096"}', values: 0+60x120 }
      - { series: 'snapdex_index_search_seconds_bucket{index="shop", le="+Inf"}', values: 0+60x120 }
    promql_expr_test:
      - { expr: ALERTS, eval_time: 59m }
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 110m
        exp_samples:
          - { labels: '{alertname="SnapdexSearchesSlow"}', value: 1 }

  - name: a pin is forgotten
    interval: 1m
    input_series:
      - { series: 'snapdex_cleanup_held_seconds{holder="pin 1 of [shop]"}', values: 17000+60x120 }
    promql_expr_test:
      - { expr: ALERTS, eval_time: 59m }
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 110m
        exp_samples:
          - { labels: '{alertname="SnapdexCleanupHeld"}', value: 1 }

  - name: a side record loses its version
    interval: 1m
    input_series:
      - { series: 'snapdex_orphaned_side_records{index="shop"}', values: 0x60 1x60 }
    promql_expr_test:
      - { expr: ALERTS, eval_time: 59m }
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 110m
        exp_samples:
          - { labels: '{alertname="SnapdexIndexSuspect"}', value: 1 }
