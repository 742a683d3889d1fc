# Example Prometheus rules for one cluster, scraped as the job "windlass". The limits suit one-minute windows whose
# results are due within 90 s. Every voter reports the windlass_cluster_ metrics, hence max().
# docs/troubleshooting.md says what to do about each alert.
groups:
  - name: windlass
    rules:
      - alert: WindlassNotTakingLinks
        expr: |
          (max(windlass_cluster_ready) == 0 or absent(windlass_cluster_ready))
            unless on () max(windlass_cluster_short_of) == 1
        for: 30s
        labels: {severity: page}
        annotations: {summary: "The cluster accepts no links. 'windlass status' says what it waits for."}

      - alert: WindlassWindowOverdue
        expr: max(windlass_cluster_overdue_seconds) > 60
        labels: {severity: page}
        annotations: {summary: "The next window was due {{ $value | humanizeDuration }} ago."}

      - alert: WindlassWaitingForWriter
        expr: max by (name, kind) (windlass_cluster_awaited_writer) == 1 and on () max(windlass_cluster_overdue_seconds) > 30
        labels: {severity: page}
        annotations: {summary: "Windows are waiting for the {{ $labels.kind }} {{ $labels.name }}, which has no bound. Look at that sender, or end it."}

      - alert: WindlassWriterLapsed
        expr: max(windlass_cluster_recent_writer_lapses) > 0
        labels: {severity: ticket}
        annotations: {summary: "{{ $value }} writers have lapsed in 15 minutes, and what they still send may be late. The coordinator's log names them."}

      # Before the first window there is no series of published ones.
      - alert: WindlassNotPublishing
        expr: max(windlass_cluster_closed_windows) > 0 unless max(changes(windlass_cluster_published_window[5m])) > 0
        for: 5m
        labels: {severity: page}
        annotations: {summary: "Windows are closed, but none is being published."}

      - alert: WindlassLagHigh
        expr: max(windlass_cluster_worst_lag_seconds) > 30
        labels: {severity: ticket}
        annotations: {summary: "A window was published {{ $value | humanizeDuration }} after it was due."}

      - alert: WindlassLittleHeadroom
        expr: max(windlass_cluster_run_seconds / windlass_cluster_window_seconds) > 0.7
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "A window takes {{ $value | humanizePercentage }} of its length. Past 100% the backlog only grows."}

      - alert: WindlassNearlyFull
        expr: max by (resource) (windlass_cluster_budget_needed_bytes / windlass_cluster_budget_limit_bytes) > 0.75
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "The cluster is at {{ $value | humanizePercentage }} of its budget of {{ $labels.resource }}. At 100% it refuses writes."}

      - alert: WindlassNoRoomToRebuild
        expr: max by (resource) (windlass_cluster_work_without_room) == 1
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "A large retraction or expiry may have to wait for {{ $labels.resource }}, and later ones behind it."}

      - alert: WindlassFullSoon
        expr: |
          max by (resource) (predict_linear(windlass_cluster_budget_needed_bytes[1h], 6 * 3600) / windlass_cluster_budget_limit_bytes) > 1
        for: 15m
        labels: {severity: page}
        annotations: {summary: "At this rate the cluster runs short of {{ $labels.resource }} within six hours."}

      - alert: WindlassFull
        expr: max by (resource) (windlass_cluster_short_of) == 1
        for: 30s
        labels: {severity: page}
        annotations: {summary: "The cluster refuses writes for lack of {{ $labels.resource }}. Add some, or add nodes. 'windlass status' says where and how much."}

      # Restarting many nodes in turn keeps this and the next condition true for long. Such a restart stops at any failure.
      - alert: WindlassStandbysMissing
        expr: |
          max(windlass_cluster_partitions_without_standby) > 0
            unless on () windlass_cluster_recent_failures{cause="planned_stop"}
        for: 30m
        labels: {severity: ticket}
        annotations: {summary: "{{ $value }} partitions have no standby, so a failure would take longer to mend."}

      - alert: WindlassZonesFallShort
        expr: max(windlass_cluster_zone_warnings) > 0
        for: 1h
        labels: {severity: ticket}
        annotations: {summary: "The loss of a zone would cost more than it should. 'windlass status' says why."}

      - alert: WindlassGiantRing
        expr: max(windlass_cluster_largest_ring_share) > 0.1 and max(windlass_cluster_largest_ring_accounts) >= 1000
        for: 15m
        labels: {severity: ticket}
        annotations: {summary: "One ring holds {{ $value | humanizePercentage }} of all accounts, so being in it says little. Look for ids that strangers share."}

      - alert: WindlassCopiesMissing
        expr: |
          max(windlass_cluster_fully_replicated) == 0
            unless on () windlass_cluster_recent_failures{cause="planned_stop"}
        for: 15m
        labels: {severity: page}
        annotations: {summary: "Not every copy is in place. Stop no further node."}

      - alert: WindlassNodeFailed
        expr: max by (node, cause) (windlass_cluster_recent_failures{cause!~"planned_stop|all_down|slow|short_of_.*"}) > 0
        labels: {severity: ticket}
        annotations: {summary: "Node {{ $labels.node }} has failed ({{ $labels.cause }}). 'windlass status' says whether it is back, and what that cost."}

      # After each restart in turn, all nodes check their copies.
      - alert: WindlassNodeNotUp
        expr: |
          max by (node) (
            windlass_cluster_node_not_up{state!="recovering"}
              or (windlass_cluster_node_not_up unless on () windlass_cluster_recent_failures{cause="planned_stop"})) == 1
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "Node {{ $labels.node }} has not been up for five minutes. 'windlass status' says why."}

      # Its peers may still reach it over their old connections, and then it counts as up.
      - alert: WindlassNodeUnreachable
        expr: up{job="windlass"} == 0
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} has not answered scrapes for five minutes. Clients and restarted nodes may not reach it either."}

      - alert: WindlassNodeSlow
        expr: max by (node, cause) (windlass_cluster_node_slow) == 1
        for: 2m
        labels: {severity: ticket}
        annotations: {summary: "Node {{ $labels.node }} gets no work, because its {{ $labels.cause }} is far slower than the other nodes'. Check its machine."}

      - alert: WindlassRecoveringOften
        expr: sum(max by (node, cause) (windlass_cluster_recent_failures{cause!~"planned_stop|short_of_.*"})) > 4
        labels: {severity: ticket}
        annotations: {summary: "There were {{ $value }} failures in 15 minutes. 'windlass nodes failures' lists them."}

      - alert: WindlassMixedReleases
        expr: count(count by (release) (windlass_release_info)) > 1
        for: 1d
        labels: {severity: ticket}
        annotations: {summary: "The nodes have run {{ $value }} releases for a day. 'windlass nodes list' shows which are left to upgrade."}

      - alert: WindlassPushingBack
        expr: |
          sum(rate(windlass_http_requests_total{route=~"POST /v1/(links|records)", status=~"429|503"}[5m]))
            / sum(rate(windlass_http_requests_total{route=~"POST /v1/(links|records)"}[5m])) > 0.05
        for: 5m
        labels: {severity: page}
        annotations: {summary: "{{ $value | humanizePercentage }} of batches are told to come back later."}

      - alert: WindlassRejectingLinks
        expr: |
          sum by (verdict) (rate(windlass_links_total{verdict=~"late|future|invalid"}[5m]))
            / scalar(sum(rate(windlass_links_total[5m]))) > 0.01
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "{{ $value | humanizePercentage }} of links are {{ $labels.verdict }}, and will be in no window. Look at the producers."}

      - alert: WindlassAuditLogIncomplete
        expr: increase(windlass_audit_losses_total{log=~"admin|ingest", cause="unwritten"}[1h]) > 0
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} could not write its audit log '{{ $labels.log }}'. Look at its disk, and keep its own log, which has the missing changes."}

      - alert: WindlassAuditLogFilling
        expr: windlass_audit_fill_ratio > 0.8
        labels: {severity: ticket}
        annotations: {summary: "The audit log '{{ $labels.log }}' of {{ $labels.instance }} is {{ $value | humanizePercentage }} full. When it is full, busy tokens get a 503. Move its older files away, or raise --audit-size."}

      - alert: WindlassCertificateExpiring
        expr: min(windlass_certificate_expiry_seconds) - time() < 60 * 86400
        labels: {severity: ticket}
        annotations: {summary: "A node's certificate expires in {{ $value | humanizeDuration }}. Its peers will then refuse it. Renew all of them."}

      # The last line spares a cluster that has had no links yet.
      - alert: WindlassNoLinksArriving
        expr: |
          sum(increase(windlass_links_total{verdict="accepted"}[2m])) == 0
            and max(windlass_cluster_ready) == 1
            and sum(increase(windlass_links_total{verdict="accepted"}[1d])) > 0
        for: 1m
        labels: {severity: page}
        annotations: {summary: "The cluster is ready, but has accepted no link for minutes. Look at the producers and their dead letters."}

      - alert: WindlassUnevenWork
        expr: |
          rate(windlass_loop_busy_seconds_total[10m]) > 0.1
            and rate(windlass_loop_busy_seconds_total[10m]) > 2 * scalar(avg(rate(windlass_loop_busy_seconds_total[10m])))
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} takes over twice the average time for its turns, and the others wait for it."}

  # For sources that run with --metrics-port, scraped as the job "windlass-kafka". Without any, these stay silent.
  - name: windlass-kafka
    rules:
      - alert: WindlassKafkaSourceDown
        expr: up{job="windlass-kafka"} == 0
        for: 2m
        labels: {severity: ticket}
        annotations: {summary: "The source at {{ $labels.instance }} is down. If it stopped by itself, its last log line says how to go on."}

      - alert: WindlassKafkaTopicUnread
        expr: |
          max by (topic, consumer_group) (max_over_time(windlass_kafka_assigned_partitions[1h]))
            unless sum by (topic, consumer_group) (windlass_kafka_assigned_partitions) > 0
        for: 1m
        labels: {severity: page}
        annotations: {summary: "No source reads {{ $labels.topic }}. Start one before --max-hold is over, or links will be late."}

      - alert: WindlassKafkaSourceWaiting
        expr: max by (topic, consumer_group, dependency) (windlass_kafka_waiting) == 1
        for: 1m
        labels: {severity: page}
        annotations: {summary: "Calls from the sources of {{ $labels.topic }} to {{ $labels.dependency }} fail. Their last warning has the cause."}

      - alert: WindlassKafkaSourceStalled
        expr: windlass_kafka_stalled_seconds > 120 unless on (instance) windlass_kafka_waiting == 1
        labels: {severity: page}
        annotations: {summary: "The source at {{ $labels.instance }} has done nothing for {{ $value | humanizeDuration }}, and names no cause. Restart it."}

      # The partition's end a minute ago, less the offset that it has been delivered to now.
      - alert: WindlassKafkaLagging
        expr: |
          sum by (topic, consumer_group) (
            max by (topic, consumer_group, partition) (windlass_kafka_committed_offset offset 1m + windlass_kafka_lag_records offset 1m)
              - max by (topic, consumer_group, partition) (windlass_kafka_committed_offset) > 0)
        for: 1m
        labels: {severity: ticket}
        annotations: {summary: "{{ $value | humanize }} records have waited in {{ $labels.topic }} for over a minute. If no other alert says why, look for an open transaction, or add sources."}

      # Here and below, the first branch sees what a source counted before its first scrape.
      - alert: WindlassKafkaDeadLetters
        expr: |
          sum by (topic, consumer_group, verdict) (
            (windlass_kafka_records_total{verdict!~"accepted|denied|partial"} unless windlass_kafka_records_total offset 10m)
              or increase(windlass_kafka_records_total{verdict!~"accepted|denied|partial"}[10m])) > 0
        labels: {severity: ticket}
        annotations: {summary: "{{ $value | humanize }} records of {{ $labels.topic }} were {{ $labels.verdict }} in 10 minutes, and are dead letters. The source's log has an example."}

      - alert: WindlassKafkaManyDeadLetters
        expr: |
          sum by (topic, consumer_group) (rate(windlass_kafka_records_total{verdict!~"accepted|denied|partial"}[2m]))
            / sum by (topic, consumer_group) (rate(windlass_kafka_records_total[2m])) > 0.05
        for: 1m
        labels: {severity: page}
        annotations: {summary: "{{ $value | humanizePercentage }} of the records of {{ $labels.topic }} become dead letters. Has a producer changed?"}

      - alert: WindlassKafkaLostRecords
        expr: |
          sum by (topic, consumer_group) (
            (windlass_kafka_log_losses_total unless windlass_kafka_log_losses_total offset 1h)
              or increase(windlass_kafka_log_losses_total[1h])) > 0
        labels: {severity: ticket}
        annotations: {summary: "Kafka has lost records of {{ $labels.topic }}. The source's log has the offsets. Have the producers send that time's links again."}

  # The same for sinks, scraped as the job "windlass-sink".
  - name: windlass-sink
    rules:
      - alert: WindlassKafkaSinkDown
        expr: up{job="windlass-sink"} == 0
        for: 2m
        labels: {severity: page}
        annotations: {summary: "The sink at {{ $labels.instance }} is down. If it stopped by itself, its last log line says how to go on."}

      - alert: WindlassKafkaSinkWaiting
        expr: windlass_kafka_sink_waiting == 1
        for: 1m
        labels: {severity: page}
        annotations: {summary: "Calls from the sink of {{ $labels.topic }} to {{ $labels.dependency }} fail. Its last warning has the cause."}

      - alert: WindlassKafkaSinkLagging
        expr: windlass_kafka_sink_lag_seconds > 300 unless on (instance) windlass_kafka_sink_waiting == 1
        labels: {severity: ticket}
        annotations: {summary: "The sink of {{ $labels.topic }} has been behind for {{ $value | humanizeDuration }}. It stops if windows expire unwritten."}
