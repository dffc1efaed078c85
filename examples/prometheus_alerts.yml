# Alert rules for a Prometheus job named "eagerpipe" that scrapes /metrics of every node.
groups:
  - name: eagerpipe
    rules:
      - alert: EagerpipeNodeDown
        expr: eagerpipe_cluster_nodes_down > 0
        for: 1m
        annotations:
          summary: "{{ $value }} {{ $labels.role }} nodes are down"
      - alert: EagerpipeScrapeFailing
        expr: up{job="eagerpipe"} == 0
        for: 1m
        annotations:
          summary: "{{ $labels.instance }} does not answer, so other alerts may be missing"
      - alert: EagerpipeNoLeader
        expr: max(eagerpipe_node_is_leader) == 0
        for: 30s
        annotations:
          summary: "No controller leads, so a failed ingress or sink node would not be replaced"
      - alert: EagerpipePartitionsUnavailable
        expr: eagerpipe_partitions_unavailable > 0
        for: 15s
        annotations:
          summary: "{{ $value }} {{ $labels.role }} partitions commit nothing; `eagerpipe status` says why"
      - alert: EagerpipePartitionsUnderReplicated
        expr: eagerpipe_partitions_under_replicated > 0
        for: 5m
        annotations:
          summary: "{{ $value }} {{ $labels.role }} partitions have one complete copy"
      - alert: EagerpipeLogFilling
        expr: eagerpipe_log_used_bytes / eagerpipe_log_capacity_bytes > 0.7
        for: 1m
        annotations:
          summary: "The log of {{ $labels.instance }} is over 70% full"
      - alert: EagerpipeConsumerBehind
        expr: sum by (consumer) (eagerpipe_consumer_unread_bytes) > 1e9
        for: 5m
        annotations:
          summary: "Consumer {{ $labels.consumer }} has over 1 GB of unread results"
      - alert: EagerpipeStreamsStalled
        expr: eagerpipe_ingress_stalled_stream > 0
        for: 15s
        annotations:
          summary: "{{ $value }} streams of {{ $labels.instance }} get no results"
      - alert: EagerpipeTapsRefused
        expr: sum(rate(eagerpipe_ingress_busy_reply_total[1m])) > 0
        for: 2m
        annotations:
          summary: "Ingress answers busy"
      - alert: EagerpipeStageSaturated
        expr: rate(eagerpipe_stage_busy_seconds_total[2m]) / eagerpipe_node_shards > 0.85
        for: 5m
        annotations:
          summary: "The stage on {{ $labels.instance }} is over 85% busy"
