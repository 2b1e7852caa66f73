# Prometheus alert rules for one cluster, scraped as the job "tallytree". docs/monitoring.md gives
# the scrape configuration. Each alert's description is its remedy. Each group sets its interval,
# because at the default of 1m an outage must last two minutes to outlast a `for` of 15s.
groups:
  - name: tallytree-nodes
    interval: 5s
    rules:
      - alert: TallytreeNodeDown
        expr: up{job="tallytree"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer scrapes."
          description: "Read the node's last log line, and restart it."
      - alert: TallytreeNodeRestarting
        # Each restart resets the `for` of the other alerts.
        expr: changes(process_start_time_seconds{job="tallytree"}[5m]) > 3
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has restarted more than 3 times in 5 minutes."
          description: "The node's log has the cause of each exit, such as a full disk."
      - alert: TallytreeNodeNotReady
        expr: tallytree_ready == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is running but not ready."
          description: "A replica needs both peers, or three of four, to recover, and other nodes need a path to the root. A new cluster needs `tallytree init`."
      - alert: TallytreeLinkDown
        # TallytreeNodeDown covers a peer that is not running.
        expr: |
          tallytree_peer_disconnected == 1
            and on (peer) label_replace(tallytree_node_info, "peer", "$1", "node", "(.+)")
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has no connection to {{ $labels.peer }}, which is running."
          description: "The node's log has the cause. Repair the network before you stop any node."
      - alert: TallytreeMessageRateHigh
        # Pacing keeps a node below 18,000; the limit is 20,000.
        expr: sum without (direction) (rate(tallytree_messages_total[1m])) > 19000
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is near the limit of 20,000 messages/s."
          description: "Look for peers that keep reconnecting."
      - alert: TallytreePeerProtocolErrors
        expr: increase(tallytree_peer_protocol_errors_total[5m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} refused a peer's identity, version or frame."
          description: "The node's log names the peer and the cause."
      - alert: TallytreeDuplicateNode
        expr: tallytree_raft_state{state="fenced"} == 1 or tallytree_duplicate_peers > 0
        for: 15s
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has found two processes with one node id."
          description: "Stop the process that should not exist; see 'Two processes with one id' in docs/operations.md."
      - alert: TallytreeReloadFailed
        expr: tallytree_last_reload_successful == 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} could not reload its configuration or secrets."
          description: "Fix the file that the node's log names, and send SIGHUP again."
      - alert: TallytreeCertificateExpiring
        expr: tallytree_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The {{ $labels.usage }} certificate of {{ $labels.instance }} expires within 14 days."
          description: "Replace the certificate (`tallytree secrets rotate-certificates`), and send SIGHUP."
      - alert: TallytreeCertificateExpiryImminent
        expr: tallytree_certificate_expiry_timestamp_seconds - time() < 86400
        labels: {severity: critical}
        annotations:
          summary: "The {{ $labels.usage }} certificate of {{ $labels.instance }} has expired or expires within a day."
          description: "Replace the certificate now. After its expiry, open connections last but no new one succeeds."
      - alert: TallytreeRestartRequired
        expr: tallytree_restart_required == 1
        for: 5m
        labels: {severity: info}
        annotations:
          summary: "{{ $labels.instance }} has changed settings that take effect only after a restart."
          description: "`tallytree status` names the settings. Restart the nodes one at a time."

  - name: tallytree-replication
    interval: 5s
    rules:
      - alert: TallytreeGroupWithoutLeader
        # The range keeps a group visible after all of its replicas have stopped answering.
        expr: |
          group by (group) (last_over_time(tallytree_raft_term[1d]))
            unless on (group) (tallytree_raft_state{state="leader"} == 1)
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.group }} has no leader."
          description: "The group's claims get `unavailable`. Start or reconnect its replicas."
      - alert: TallytreeGroupDegraded
        expr: |
          max by (group) (
            tallytree_raft_healthy_replicas and on (instance) (tallytree_raft_state{state="leader"} == 1)
          ) < max by (group) (tallytree_raft_replicas)
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.group }} has only {{ $value }} healthy replicas."
          description: "With two of three or three of five, one more failure stops the group. Restart or move the replica."
      - alert: TallytreeDiskStalled
        expr: tallytree_disk_stalled == 1
        for: 15s
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.instance }} completes no write."
          description: "Repair or replace the disk. Stop no other replica of {{ $labels.group }} until then."
      - alert: TallytreeStorageRepaired
        expr: increase(tallytree_storage_repairs_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} rewrote a removed or corrupted data file."
          description: "The node's log names the file. Find what removed it, or replace the disk."
      - alert: TallytreeMemoryHigh
        expr: tallytree_memory_used_bytes / tallytree_memory_budget_bytes >= 0.7
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} uses {{ $value | humanizePercentage }} of its memory budget."
          description: "Export and delete finished sales, or add memory."
      - alert: TallytreeMemoryFull
        expr: tallytree_memory_used_bytes >= tallytree_memory_budget_bytes
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has reached its memory budget, so new keys or sales are refused."
          description: "Export and delete finished sales, or add memory; see 'Memory' in docs/operations.md."
      - alert: TallytreeClockSkew
        expr: abs(tallytree_clock_skew_seconds) > 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The clock of {{ $labels.instance }} is {{ $value }} s from its group's."
          description: "Correct that host's clock. A second wrong clock in the root could open a sale early."
      - alert: TallytreeFrequentElections
        # A crash resets the counter of wins, but not the term. Recovery can raise the term by
        # 2^32, so only its small steps count as elections.
        expr: |
          sum by (group) (increase(tallytree_raft_elections_won_total[5m])) > 5
            or sum_over_time((
              max by (group) (max_over_time(tallytree_raft_term[5m]))
                - max by (group) (max_over_time(tallytree_raft_term[5m] offset 5s)) > 0 < 100
            )[5m:5s]) > 5
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.group }} held more than 5 elections in 5 minutes."
          description: "Check the replicas' disk latency, CPU and network."

  - name: tallytree-sales
    interval: 5s
    rules:
      - alert: TallytreeDataLoss
        expr: |
          max(tallytree_failed_sales) > 0
            or max(tallytree_lost_commits) > 0
            or sum(increase(tallytree_claims_total{outcome="data_loss"}[5m])) > 0
        labels: {severity: critical}
        annotations:
          summary: "A Raft group lost committed data, so sales have stopped or cannot be created."
          description: "A group lost more than one disk. Export the stopped sales; see 'Data loss' in docs/operations.md."
      - alert: TallytreeSaleCountHigh
        expr: max(tallytree_sales / on (instance) tallytree_sales_limit) >= 0.7
        labels: {severity: warning}
        annotations:
          summary: "The cluster has {{ $value | humanizePercentage }} of the sales that it can hold."
          description: "Export and delete finished sales."
      - alert: TallytreeSaleNameCountHigh
        expr: max(tallytree_sale_names / tallytree_sale_names_limit) >= 0.7
        labels: {severity: warning}
        annotations:
          summary: "The cluster has created {{ $value | humanizePercentage }} of the sales that it ever can."
          description: "A deletion frees no name. Plan a new cluster for later sales."
      - alert: TallytreeSaleLimitReached
        expr: |
          count(
            tallytree_sales >= on (instance) tallytree_sales_limit
              or tallytree_sale_names >= tallytree_sale_names_limit
          ) > 0
        labels: {severity: critical}
        annotations:
          summary: "The cluster is at its limit of sales or of sale names, so no sale can be created."
          description: "Export and delete finished sales. At the limit of names, plan a new cluster."
      - alert: TallytreeClaimsFailing
        expr: |
          sum(rate(tallytree_claims_total{outcome=~"overloaded|unavailable"}[1m]))
            / sum(rate(tallytree_claims_total[1m])) > 0.01
        labels: {severity: critical}
        annotations:
          summary: "More than 1% of claims end as overloaded or unavailable."
          description: "Find the first role with a high tallytree_pending_claims, from the shards down."
      - alert: TallytreeClaimLatencyHigh
        # Counts at a bucket's bound. histogram_quantile would interpolate, and fire from 132 ms on.
        expr: |
          sum(rate(tallytree_claim_duration_seconds_bucket{le="0.262144"}[1m]))
            / sum(rate(tallytree_claim_duration_seconds_bucket{le="+Inf"}[1m])) < 0.99
        labels: {severity: warning}
        annotations:
          summary: "The 99th percentile of claim latency exceeds 262 ms."
          description: "Find the first role with a high tallytree_pending_claims, from the shards down."
      - alert: TallytreeAlarmLate
        expr: |
          sum(increase(tallytree_alarm_delay_seconds_count[5m]))
            - sum(increase(tallytree_alarm_delay_seconds_bucket{le="1.048576"}[5m])) > 0.5
        labels: {severity: warning}
        annotations:
          summary: "A sell-out alarm took more than 1 s to reach a gateway."
          description: "Check for a partition at the sell-out, and check the clocks."
      - alert: TallytreeGaps
        expr: sum(max by (group) (tallytree_gaps)) > 0
        for: 5m
        labels: {severity: info}
        annotations:
          summary: "{{ $value }} granted seats have not reached their clients."
          description: "List them with `tallytree sale gaps`. A client's retry resolves its gap."
