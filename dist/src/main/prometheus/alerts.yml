# Prometheus alert rules for nodes scraped as the job "hawser". See docs/operating/monitoring.md.
groups:
  - name: hawser
    rules:
      - alert: HawserNodeDown
        expr: up{job="hawser"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer."
          description: "Start it, or run `hawser node remove N`."
      - alert: HawserShardsWithoutLeader
        expr: hawser_replicas_leaderless > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} replicas on {{ $labels.instance }} see no leader."
          description: "`hawser status` names the missing nodes and what to do."
      - alert: HawserNodeNotReady
        expr: hawser_ready == 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has not been ready for 15 minutes."
          description: "Stop no other node until it is. See `hawser status`."
      - alert: HawserPeersUnreachable
        expr: hawser_peers_unreachable > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot reach {{ $value }} of its peers."
          description: "Check those nodes and the network between them."
      - alert: HawserClientPortUnreachable
        expr: hawser_client_port_reachable == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "The client port of {{ $labels.instance }} does not answer at its address in the directory."
          description: "Check `listen-client` in node.conf, and any firewall."
      - alert: HawserDiskFailedOrFull
        expr: hawser_disk_healthy == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The disk of {{ $labels.instance }} takes no writes."
          description: "Free some space, or replace the disk and start the node empty."
      - alert: HawserLogDamaged
        expr: hawser_log_damaged == 1
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: "The log of {{ $labels.instance }} is damaged, and has not been mended."
          description: "It needs the shards' other members, and room for one more segment. Check the disk."
      - alert: HawserDiskFilling
        expr: hawser_disk_free_bytes / hawser_disk_size_bytes < 0.2 and predict_linear(hawser_disk_free_bytes[6h], 86400) < 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.instance }} will be full within a day."
          description: "Grow it, or add nodes and run `hawser shards rebalance`."
      - alert: HawserForgedFrames
        expr: increase(hawser_frames_rejected_total{reason=~"bad_signature|wrong_cluster|wrong_shard|false_ack|equivocation|malformed"}[10m]) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} rejected frames as {{ $labels.reason }}."
          description: "They changed nothing, but a node with a valid key sent them. The status page names it."
      - alert: HawserRetiredKeyInUse
        expr: increase(hawser_connections_refused_total{reason="retired_key"}[10m]) > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "A removed node or a retired key keeps calling {{ $labels.instance }}."
          description: "Stop that process, or enrol the node again."
      - alert: HawserAlarm
        expr: increase(hawser_alarms_total[10m]) > 0 or hawser_alarms_active > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} raised an alarm."
          description: "`hawser status` shows it."
      - alert: HawserOverloaded
        expr: rate(hawser_requests_refused_total{code="overloaded"}[5m]) > 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} keeps refusing requests for load or quota."
          description: "Add nodes, or review the tenant's quota."
      - alert: HawserUnknownOutcomes
        expr: rate(hawser_requests_refused_total{code="outcome_unknown"}[5m]) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Appends at {{ $labels.instance }} keep ending with an unknown outcome."
          description: "Look for a slow disk or an unstable link."
      - alert: HawserSlowAppends
        expr: rate(hawser_append_seconds_bucket{le="0.1"}[5m]) / ignoring(le) rate(hawser_append_seconds_count[5m]) < 0.99
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Over 1% of the appends that {{ $labels.instance }} leads take over 100 ms."
          description: "Look at the syncs and loop turns of this node and its peers."
      - alert: HawserSlowReads
        expr: rate(hawser_read_seconds_bucket{le="0.1"}[5m]) / ignoring(le) rate(hawser_read_seconds_count[5m]) < 0.99
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Over 1% of reads at {{ $labels.instance }} take over 100 ms."
          description: "Look for a busy disk, or a replica that is catching up."
      - alert: HawserSlowSyncs
        expr: rate(hawser_sync_seconds_bucket{le="0.05"}[5m]) / ignoring(le) rate(hawser_sync_seconds_count[5m]) < 0.99
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Over 1% of syncs at {{ $labels.instance }} take over 50 ms."
          description: "The disk is saturated or failing. Add nodes, or replace it."
      - alert: HawserLoopBusy
        expr: rate(hawser_loop_turn_seconds_sum[5m]) > 0.9
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The engine thread of {{ $labels.instance }} is over 90% busy."
          description: "Add nodes and run `hawser shards rebalance`."
      - alert: HawserCertificateExpiring
        expr: hawser_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "HTTPS clients will refuse {{ $labels.instance }} within 30 days."
          description: "Run `hawser keys rotate --all`."
      - alert: HawserArchiveFailing
        expr: hawser_archive_healthy == 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot use the archive, or has found damage in it."
          description: "Run `hawser archive status`. Nothing is trimmed or backed up meanwhile."
      - alert: HawserArchiveBehind
        expr: hawser_archive_lag_seconds > 2 * 3600
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Events that {{ $labels.instance }} leads have waited over two hours for the archive."
          description: "A restore would lose them. Run `hawser archive status`."
      - alert: HawserConsumerBehind
        expr: max by (job) (hawser_position_lag_seconds) > 15 * 60
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "An event has waited over 15 minutes for a position or group."
          description: "Run `hawser status` as an admin for its tenant, and then `hawser position list` for its name."
      - alert: HawserConsumerMayBeBehind
        expr: max by (job) (hawser_position_possible_lag_seconds) > 15 * 60
        for: 5m
        labels: {severity: info}
        annotations:
          summary: "A position or group with a filter has not passed an event for over 15 minutes, which may be of its feed."
          description: "Run `hawser status` as an admin for its tenant, and then `hawser position list` for its lag."
      - alert: HawserDiskRunsOut
        expr: hawser_disk_days_left < 1
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.instance }} lasts under a day if nothing more is trimmed."
          description: "Set an archive, lower `local-retention`, or add disk or nodes."
