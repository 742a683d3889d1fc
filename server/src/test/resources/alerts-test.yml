# Tests of deploy/alerts.yml, for "promtool test rules". AlertRulesTest runs them where promtool is installed.
rule_files: [../../../../deploy/alerts.yml]
evaluation_interval: 30s
tests:
  - name: a healthy source with a steady backlog and some denied links fires nothing
    interval: 30s
    input_series:
      - {series: 'windlass_cluster_ready', values: '1x40'}
      - {series: 'windlass_links_total{verdict="accepted"}', values: '0+1000x40'}
      - {series: 'up{job="windlass-kafka", instance="a"}', values: '1x40'}
      - {series: 'windlass_kafka_assigned_partitions{topic="t", instance="a"}', values: '1x40'}
      - {series: 'windlass_kafka_assigned_partitions{topic="t", instance="spare"}', values: '0x40'}
      - {series: 'windlass_kafka_committed_offset{topic="t", partition="0"}', values: '0+1000x40'}
      - {series: 'windlass_kafka_lag_records{topic="t", partition="0"}', values: '900x40'}
      - {series: 'windlass_kafka_records_total{topic="t", verdict="accepted"}', values: '0+1000x40'}
      - {series: 'windlass_kafka_records_total{topic="t", verdict="denied"}', values: '0+500x40'}
      - {series: 'windlass_kafka_records_total{topic="t", verdict="invalid"}', values: '0x40'}
      - {series: 'windlass_kafka_log_losses_total{topic="t"}', values: '0x40'}
      - {series: 'windlass_kafka_waiting{topic="t", instance="a", dependency="kafka"}', values: '0x40'}
      - {series: 'windlass_kafka_stalled_seconds{topic="t", instance="a"}', values: '0.1x40'}
    promql_expr_test:
      - {expr: 'count_over_time(ALERTS{alertstate="firing"}[20m])', eval_time: 20m, exp_samples: []}

  - name: a new cluster with no links and no source fires nothing
    interval: 30s
    input_series:
      - {series: 'windlass_cluster_ready', values: '1x40'}
      - {series: 'windlass_links_total{verdict="accepted"}', values: '0x40'}
    promql_expr_test:
      - {expr: 'count_over_time(ALERTS[20m])', eval_time: 20m, exp_samples: []}

  - name: an hour of restarts in turn, to another release, fires nothing
    interval: 30s
    input_series:
      - {series: 'windlass_cluster_ready', values: '1x160'}
      - {series: 'windlass_cluster_epoch', values: '1+3x120 361x40'}
      - {series: 'windlass_cluster_fully_replicated', values: '0x120 1x40'}
      - {series: 'windlass_cluster_partitions_without_standby', values: '8x120 0x40'}
      - {series: 'windlass_cluster_recent_failures{node="1", cause="planned_stop"}', values: '1x150 stale'}
      - {series: 'windlass_cluster_node_not_up{node="0", state="recovering"}', values: '1x120 stale'}
      - {series: 'windlass_release_info{release="old"}', values: '1x120 stale'}
      - {series: 'windlass_release_info{release="new"}', values: '1x160'}
    promql_expr_test:
      - {expr: 'count_over_time(ALERTS{alertstate="firing"}[80m])', eval_time: 80m, exp_samples: []}

  - name: a node that does not return from a planned stop is named, and then its copies are missed
    interval: 30s
    input_series:
      - {series: 'windlass_cluster_ready', values: '1x80'}
      - {series: 'windlass_cluster_fully_replicated', values: '0x80'}
      - {series: 'windlass_cluster_node_not_up{node="1", state="down"}', values: '1x80'}
      - {series: 'windlass_cluster_recent_failures{node="1", cause="planned_stop"}', values: '1x30 stale'}
    promql_expr_test:
      - expr: &named 'count by (alertname, node, cause, resource) (ALERTS{alertstate="firing"})'
        eval_time: 6m
        exp_samples:
          - {labels: '{alertname="WindlassNodeNotUp", node="1"}', value: 1}
      - expr: *named
        eval_time: 32m
        exp_samples:
          - {labels: '{alertname="WindlassNodeNotUp", node="1"}', value: 1}
          - {labels: '{alertname="WindlassCopiesMissing"}', value: 1}

  - name: a crash and a pause that were over between two scrapes are named, and so is a node that keeps crashing
    interval: 30s
    input_series:
      - {series: 'windlass_cluster_ready', values: '1x20'}
      - {series: 'windlass_cluster_recent_failures{instance="a", node="2", cause="crash"}', values: '1x10 4x10'}
      - {series: 'windlass_cluster_recent_failures{instance="b", node="2", cause="crash"}', values: '1x10 4x10'}
      - {series: 'windlass_cluster_recent_failures{instance="a", node="3", cause="silence"}', values: '1x20'}
    promql_expr_test:
      - expr: *named
        eval_time: 1m
        exp_samples:
          - {labels: '{alertname="WindlassNodeFailed", node="2", cause="crash"}', value: 1}
          - {labels: '{alertname="WindlassNodeFailed", node="3", cause="silence"}', value: 1}
      - expr: 'count(ALERTS{alertname="WindlassRecoveringOften", alertstate="firing"})'
        eval_time: 7m
        exp_samples:
          - {labels: '{}', value: 1}

  - name: a full cluster fires the alert that names the cause
    interval: 30s
    input_series:
      - {series: 'windlass_cluster_ready', values: '0x20'}
      - {series: 'windlass_cluster_short_of{resource="memory"}', values: '1x20'}
      - {series: 'windlass_cluster_recent_failures{node="2", cause="short_of_memory"}', values: '1x20'}
    promql_expr_test:
      - expr: *named
        eval_time: 2m
        exp_samples:
          - {labels: '{alertname="WindlassFull", resource="memory"}', value: 1}

  - name: a rebuild lacks room long before the budget is full
    interval: 30s
    input_series:
      - {series: 'windlass_cluster_ready', values: '1x20'}
      - {series: 'windlass_cluster_work_without_room{resource="memory"}', values: '1x20'}
      - {series: 'windlass_cluster_work_without_room{resource="disk"}', values: '0x20'}
    promql_expr_test:
      - expr: *named
        eval_time: 6m
        exp_samples:
          - {labels: '{alertname="WindlassNoRoomToRebuild", resource="memory"}', value: 1}

  - name: a producer renames a field after five minutes
    interval: 30s
    input_series:
      - {series: 'windlass_cluster_ready', values: '1x40'}
      - {series: 'windlass_links_total{verdict="accepted"}', values: '0+1000x10 10000x30'}
      - {series: 'windlass_kafka_records_total{topic="t", verdict="accepted"}', values: '0+1000x10 10000x30'}
      - {series: 'windlass_kafka_records_total{topic="t", verdict="invalid"}', values: '0x10 1000+1000x30'}
    promql_expr_test:
      - expr: &firing 'count by (alertname) (ALERTS{alertstate="firing"})'
        eval_time: 9m
        exp_samples:
          - {labels: '{alertname="WindlassKafkaDeadLetters"}', value: 1}
          - {labels: '{alertname="WindlassKafkaManyDeadLetters"}', value: 1}
          - {labels: '{alertname="WindlassNoLinksArriving"}', value: 1}

  - name: dead letters and a loss from before the first scrape fire, and then pass
    interval: 30s
    input_series:
      - {series: 'windlass_cluster_ready', values: '1x140'}
      - {series: 'windlass_kafka_records_total{topic="t", verdict="invalid"}', values: '30000x140'}
      - {series: 'windlass_kafka_log_losses_total{topic="t"}', values: '1x140'}
    promql_expr_test:
      - expr: *firing
        eval_time: 1m
        exp_samples:
          - {labels: '{alertname="WindlassKafkaDeadLetters"}', value: 1}
          - {labels: '{alertname="WindlassKafkaLostRecords"}', value: 1}
      - {expr: *firing, eval_time: 65m, exp_samples: []}

  - name: a source that waits for the cluster lags, and is not called stalled
    interval: 30s
    input_series:
      - {series: 'windlass_cluster_ready', values: '1x20'}
      - {series: 'windlass_kafka_committed_offset{topic="t", partition="0"}', values: '50x20'}
      - {series: 'windlass_kafka_lag_records{topic="t", partition="0"}', values: '0+1000x20'}
      - {series: 'windlass_kafka_waiting{topic="t", instance="a", dependency="cluster"}', values: '1x20'}
      - {series: 'windlass_kafka_waiting{topic="t", instance="a", dependency="kafka"}', values: '0x20'}
      - {series: 'windlass_kafka_stalled_seconds{topic="t", instance="a"}', values: '0+30x20'}
    promql_expr_test:
      - expr: *firing
        eval_time: 5m
        exp_samples:
          - {labels: '{alertname="WindlassKafkaLagging"}', value: 1}
          - {labels: '{alertname="WindlassKafkaSourceWaiting"}', value: 1}

  - name: one sink is down, one waits for Kafka, and one is slow
    interval: 30s
    input_series:
      - {series: 'windlass_cluster_ready', values: '1x20'}
      - {series: 'up{job="windlass-sink", instance="a"}', values: '0x20'}
      - {series: 'windlass_kafka_sink_waiting{topic="b", instance="b", dependency="kafka"}', values: '1x20'}
      - {series: 'windlass_kafka_sink_lag_seconds{topic="b", instance="b"}', values: '0+30x20'}
      - {series: 'windlass_kafka_sink_lag_seconds{topic="c", instance="c"}', values: '0+30x20'}
    promql_expr_test:
      - expr: *firing
        eval_time: 6m
        exp_samples:
          - {labels: '{alertname="WindlassKafkaSinkDown"}', value: 1}
          - {labels: '{alertname="WindlassKafkaSinkWaiting"}', value: 1}
          - {labels: '{alertname="WindlassKafkaSinkLagging"}', value: 1}

  - name: the first window is closed and never published
    interval: 30s
    input_series:
      - {series: 'windlass_cluster_ready', values: '1x20'}
      - {series: 'windlass_cluster_closed_windows', values: '1x20'}
      - {series: 'windlass_certificate_expiry_seconds', values: '70000000x20'}
    promql_expr_test:
      - expr: *firing
        eval_time: 6m
        exp_samples:
          - {labels: '{alertname="WindlassNotPublishing"}', value: 1}

  - name: a certificate has a month left
    interval: 30s
    input_series:
      - {series: 'windlass_cluster_ready', values: '1x20'}
      - {series: 'windlass_certificate_expiry_seconds', values: '2600000x20'}
    promql_expr_test:
      - expr: *firing
        eval_time: 1m
        exp_samples:
          - {labels: '{alertname="WindlassCertificateExpiring"}', value: 1}

  - name: the log of reads is filling
    interval: 30s
    input_series:
      - {series: 'windlass_cluster_ready', values: '1x20'}
      - {series: 'windlass_audit_fill_ratio{log="read"}', values: '0.7+0.05x20'}
    promql_expr_test:
      - expr: *firing
        eval_time: 0m
        exp_samples: []
      - expr: *firing
        eval_time: 2m
        exp_samples:
          - {labels: '{alertname="WindlassAuditLogFilling"}', value: 1}

  - name: one source hangs, and the only source of another topic dies
    interval: 30s
    input_series:
      - {series: 'windlass_cluster_ready', values: '1x20'}
      - {series: 'windlass_kafka_waiting{topic="t", instance="a", dependency="cluster"}', values: '0x20'}
      - {series: 'windlass_kafka_stalled_seconds{topic="t", instance="a"}', values: '0+30x20'}
      - {series: 'windlass_kafka_assigned_partitions{topic="t", instance="a"}', values: '4x20'}
      - {series: 'up{job="windlass-kafka", instance="b"}', values: '1 1 0x18'}
      - {series: 'windlass_kafka_assigned_partitions{topic="u", instance="b"}', values: '4 4 stale'}
    promql_expr_test:
      - expr: *firing
        eval_time: 4m
        exp_samples:
          - {labels: '{alertname="WindlassKafkaSourceDown"}', value: 1}
          - {labels: '{alertname="WindlassKafkaSourceStalled"}', value: 1}
          - {labels: '{alertname="WindlassKafkaTopicUnread"}', value: 1}

  - name: a node that counts as up but takes no connection is named, and one that restarts is not
    interval: 30s
    input_series:
      - {series: 'windlass_cluster_ready', values: '1x20'}
      - {series: 'up{job="windlass", instance="closed"}', values: '1 0x19'}
      - {series: 'up{job="windlass", instance="restarting"}', values: '1x11 0x3 1x4'}
    promql_expr_test:
      - expr: 'count by (alertname, instance) (ALERTS{alertstate="firing"})'
        eval_time: 7m
        exp_samples: [{labels: '{alertname="WindlassNodeUnreachable", instance="closed"}', value: 1}]

  - name: a job's records that are refused are push-back too
    interval: 30s
    input_series:
      - {series: 'windlass_http_requests_total{route="POST /v1/records", status="429"}', values: '0+10x40'}
    promql_expr_test:
      - expr: 'count(ALERTS{alertname="WindlassPushingBack", alertstate="firing"})'
        eval_time: 20m
        exp_samples: [{labels: '{}', value: 1}]

  - name: a ring with much of a new cluster's few accounts is no giant until it has grown
    interval: 1m
    input_series:
      - {series: 'windlass_cluster_largest_ring_share', values: '0.5x50'}
      - {series: 'windlass_cluster_largest_ring_accounts', values: '20x25 5000x25'}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="WindlassGiantRing", alertstate="firing"})', eval_time: 25m, exp_samples: []}
      - expr: 'count(ALERTS{alertname="WindlassGiantRing", alertstate="firing"})'
        eval_time: 45m
        exp_samples: [{labels: '{}', value: 1}]
