# Alert rules for a Prometheus job named "eagerpipe" that scrapes /metrics of every node. Give the job an admin
# credential, or else the labels `tenant` and `consumer` have aliases.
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
        expr: sum(rate(eagerpipe_tenant_busy_reply_total[1m]) - rate(eagerpipe_tenant_quota_reply_total[1m])) > 0
        for: 2m
        annotations:
          summary: "Ingress answers busy, for another reason than a quota"
      - alert: EagerpipeStageSaturated
        expr: rate(eagerpipe_stage_busy_seconds_total[2m]) / eagerpipe_node_shards > 0.85
        for: 5m
        annotations:
          summary: "The stage on {{ $labels.instance }} is over 85% busy"
      - alert: EagerpipeNoSpareNode
        expr: eagerpipe_cluster_nodes_up{role=~"ingress|sink|controller"} < 3
        for: 10m
        annotations:
          summary: "Only {{ $value }} {{ $labels.role }} nodes are up, so one failure would stop the role"
      - alert: EagerpipeNoSpareStageNode
        expr: eagerpipe_cluster_nodes_up{role!~"ingress|sink|controller"} < 2
        for: 10m
        annotations:
          summary: "Only {{ $value }} {{ $labels.role }} nodes are up, so one failure would stop the role"
      - alert: EagerpipeLeaderReportsProblems
        expr: eagerpipe_cluster_problems + eagerpipe_cluster_impaired_nodes > 0
        for: 5m
        annotations:
          summary: "A node is impaired or cannot create its stage; `eagerpipe status` names it"
      - alert: EagerpipeEtcdUnhealthy
        expr: eagerpipe_etcd_is_healthy == 0
        for: 1m
        annotations:
          summary: "The etcd member of {{ $labels.instance }} has no quorum, or has an alarm"
      - alert: EagerpipeDiskFailing
        expr: eagerpipe_log_has_disk_error > 0
        for: 30s
        annotations:
          summary: "The disk of {{ $labels.instance }} is full, broken or stalled"
      - alert: EagerpipePortDown
        expr: avg_over_time(eagerpipe_port_is_up[2m]) < 0.7
        annotations:
          summary: "Port {{ $labels.port }} of {{ $labels.instance }} is down"
      - alert: EagerpipeCertificateExpiring
        expr: eagerpipe_certificate_remaining_seconds / 86400 < 30
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires in {{ $value | humanize }} days"
      - alert: EagerpipeTapGone
        expr: sum by (tenant) (eagerpipe_tenant_disconnected_tap) > 0
        for: 5m
        annotations:
          summary: "{{ $value }} open streams of {{ $labels.tenant }} have no tap; `eagerpipe tap list` names them"
      - alert: EagerpipeTapSilent
        expr: sum by (tenant) (eagerpipe_tenant_silent_tap) > 0
        for: 5m
        annotations:
          summary: "{{ $value }} taps of {{ $labels.tenant }} are connected, but capture no packet"
      - alert: EagerpipeSpoolFilling
        expr: sum by (tenant) (eagerpipe_tenant_full_spool) > 0
        for: 1m
        annotations:
          summary: "{{ $value }} spools of {{ $labels.tenant }} are over 80% full, so their taps will drop packets"
      - alert: EagerpipePacketsDropped
        expr: sum by (tenant) (increase(eagerpipe_tenant_dropped_packet_total[10m])) > 0
        annotations:
          summary: "Taps of {{ $labels.tenant }} have dropped packets; `eagerpipe tap list` names them"
      - alert: EagerpipeTenantAtQuota
        expr: sum by (tenant) (rate(eagerpipe_tenant_quota_reply_total[1m])) > 0
        for: 5m
        annotations:
          summary: "{{ $labels.tenant }} is at its rate or stream quota"
      - alert: EagerpipeChunksQuarantined
        expr: sum(eagerpipe_ingress_quarantined_chunk) > 0
        annotations:
          summary: "{{ $value }} chunks have made a stage fail; see `eagerpipe quarantine list`"
