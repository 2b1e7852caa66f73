# Run with `promtool test rules deploy/alerts_test.yml`. Each case lists every alert that fires.
rule_files: [alerts.yml]
evaluation_interval: 5s
tests:
  - name: a healthy cluster at peak raises nothing
    interval: 15s
    input_series:
      - {series: 'up{job="tallytree",instance="a"}', values: 1x40}
      - {series: 'tallytree_ready{instance="a"}', values: 1x40}
      - {series: 'tallytree_messages_total{instance="a",direction="sent"}', values: 0+135000x40}
      - {series: 'tallytree_messages_total{instance="a",direction="received"}', values: 0+135000x40}
      - {series: 'tallytree_peer_protocol_errors_total{instance="a"}', values: 3x40}
      - {series: 'tallytree_last_reload_successful{instance="a"}', values: 1x40}
      - {series: 'tallytree_certificate_expiry_timestamp_seconds{instance="a"}', values: 1300000x40}
      - {series: 'tallytree_restart_required{instance="a"}', values: 0x35 1x4}
      - {series: 'tallytree_raft_term{instance="a",group="root"}', values: 2x30 3x9}
      - {series: 'tallytree_raft_state{instance="a",group="root",state="leader"}', values: 1x40}
      - {series: 'tallytree_raft_state{instance="b",group="root",state="leader"}', values: 0x40}
      - {series: 'tallytree_raft_healthy_replicas{instance="a",group="root"}', values: 3x40}
      - {series: 'tallytree_raft_replicas{instance="a",group="root"}', values: 3x40}
      - {series: 'tallytree_raft_healthy_replicas{instance="b",group="root"}', values: 0x40}
      - {series: 'tallytree_claims_total{outcome="granted"}', values: 0+1000x40}
      - {series: 'tallytree_claims_total{outcome="unavailable"}', values: 0+5x40}
      - {series: 'tallytree_claims_total{outcome="data_loss"}', values: 0x40}
      - {series: 'tallytree_claim_duration_seconds_bucket{le="0.032768"}', values: 0+1000x40}
      - {series: 'tallytree_claim_duration_seconds_bucket{le="+Inf"}', values: 0+1005x40}
      - {series: tallytree_alarm_delay_seconds_count, values: 0+1x40}
      - {series: 'tallytree_alarm_delay_seconds_bucket{le="1.048576"}', values: 0+1x40}
      - {series: 'tallytree_gaps{group="shard-0"}', values: 0x35 4x4}
    promql_expr_test:
      - {expr: 'ALERTS{alertstate="firing"}', eval_time: 10m, exp_samples: []}

  - name: node alerts
    interval: 15s
    input_series:
      - {series: 'up{job="tallytree",instance="a"}', values: 0x40}
      - {series: 'tallytree_ready{instance="b"}', values: 0x40}
      - {series: 'tallytree_messages_total{instance="b",direction="sent"}', values: 0+146000x40}
      - {series: 'tallytree_messages_total{instance="b",direction="received"}', values: 0+146000x40}
      - {series: 'tallytree_peer_protocol_errors_total{instance="b"}', values: 0x35 1x4}
      - {series: 'tallytree_duplicate_peers{instance="b"}', values: 1x40}
      - {series: 'tallytree_raft_state{instance="c",state="fenced"}', values: 1x40}
      - {series: 'tallytree_last_reload_successful{instance="b"}', values: 0x40}
      - {series: 'tallytree_certificate_expiry_timestamp_seconds{instance="b"}', values: 1200000x40}
      - {series: 'tallytree_certificate_expiry_timestamp_seconds{instance="c"}', values: 80000x40}
      - {series: 'tallytree_restart_required{instance="b"}', values: 1x40}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="TallytreeNodeDown",instance="a"}', value: 1}
          - {labels: '{alertname="TallytreeNodeNotReady",instance="b"}', value: 1}
          - {labels: '{alertname="TallytreeMessageRateHigh",instance="b"}', value: 1}
          - {labels: '{alertname="TallytreePeerProtocolErrors",instance="b"}', value: 1}
          - {labels: '{alertname="TallytreeDuplicateNode",instance="b"}', value: 1}
          - {labels: '{alertname="TallytreeDuplicateNode",instance="c"}', value: 1}
          - {labels: '{alertname="TallytreeReloadFailed",instance="b"}', value: 1}
          - {labels: '{alertname="TallytreeCertificateExpiring",instance="b"}', value: 1}
          - {labels: '{alertname="TallytreeCertificateExpiring",instance="c"}', value: 1}
          - {labels: '{alertname="TallytreeCertificateExpiryImminent",instance="c"}', value: 1}
          - {labels: '{alertname="TallytreeRestartRequired",instance="b"}', value: 1}

  - name: replication alerts, including a group whose replicas are all down
    interval: 15s
    input_series:
      - {series: 'tallytree_raft_term{instance="a",group="root"}', values: 2x40}
      - {series: 'tallytree_raft_state{instance="a",group="root",state="leader"}', values: 1x40}
      - {series: 'tallytree_raft_healthy_replicas{instance="a",group="root"}', values: 4x40}
      - {series: 'tallytree_raft_replicas{instance="a",group="root"}', values: 5x40}
      - {series: 'tallytree_memory_used_bytes{instance="a",group="root"}', values: 70x40}
      - {series: 'tallytree_memory_budget_bytes{instance="a",group="root"}', values: 100x40}
      - {series: 'tallytree_memory_used_bytes{instance="b",group="shard-0"}', values: 69x39 100}
      - {series: 'tallytree_memory_budget_bytes{instance="b",group="shard-0"}', values: 100x40}
      - {series: 'tallytree_clock_skew_seconds{instance="a",group="root"}', values: -30x40}
      - {series: 'tallytree_clock_skew_seconds{instance="b",group="shard-0"}', values: 0.5x40}
      - {series: 'tallytree_raft_term{instance="b",group="shard-0"}', values: 2+1x40}
      - {series: 'tallytree_raft_elections_won_total{instance="b",group="shard-0"}', values: 0+1x40}
      - {series: 'tallytree_raft_state{instance="b",group="shard-0",state="leader"}', values: 0x40}
      - {series: 'tallytree_raft_term{instance="c",group="shard-1"}', values: 2 stale}
      - {series: 'tallytree_raft_state{instance="c",group="shard-1",state="leader"}', values: 1 stale}
    promql_expr_test:
      - expr: count by (alertname, group) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="TallytreeGroupDegraded",group="root"}', value: 1}
          - {labels: '{alertname="TallytreeMemoryHigh",group="root"}', value: 1}
          - {labels: '{alertname="TallytreeMemoryFull",group="shard-0"}', value: 1}
          - {labels: '{alertname="TallytreeClockSkew",group="root"}', value: 1}
          - {labels: '{alertname="TallytreeFrequentElections",group="shard-0"}', value: 1}
          - {labels: '{alertname="TallytreeGroupWithoutLeader",group="shard-0"}', value: 1}
          - {labels: '{alertname="TallytreeGroupWithoutLeader",group="shard-1"}', value: 1}

  - name: faults of an idle cluster, and one election that skips many terms
    interval: 15s
    input_series:
      - {series: 'tallytree_node_info{instance="a",node="root-0"}', values: 1x40}
      - {series: 'tallytree_peer_disconnected{instance="b",peer="root-0"}', values: 1x40}
      - {series: 'tallytree_peer_disconnected{instance="c",peer="root-1"}', values: 1x40}
      - {series: 'tallytree_disk_stalled{instance="d",group="shard-0"}', values: 1x40}
      - {series: 'tallytree_lost_commits{instance="a",group="root"}', values: 1x40}
      - {series: 'tallytree_raft_term{instance="a",group="root"}', values: 2x30 900000x9}
      - {series: 'tallytree_raft_elections_won_total{instance="a",group="root"}', values: 0x30 1x9}
      - {series: 'tallytree_raft_state{instance="a",group="root",state="leader"}', values: 1x40}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="TallytreeLinkDown",instance="b"}', value: 1}
          - {labels: '{alertname="TallytreeDiskStalled",instance="d"}', value: 1}
          - {labels: '{alertname="TallytreeDataLoss"}', value: 1}

  - name: crashes that reset the counters of wins, a restart of a group of five, and a replaced disk
    interval: 15s
    input_series:
      - {series: 'tallytree_raft_term{instance="a",group="root"}', values: 2x30 6 10x8}
      - {series: 'tallytree_raft_elections_won_total{instance="a",group="root"}', values: 0x40}
      - {series: 'tallytree_raft_term{instance="b",group="shard-0"}', values: 2x30 stale 400000 900000 900001x6}
      - {series: 'tallytree_raft_term{instance="c",group="shard-1"}', values: 50x30 stale 0 50x7}
    promql_expr_test:
      - expr: count by (group) (ALERTS{alertname="TallytreeFrequentElections"})
        eval_time: 10m
        exp_samples:
          - {labels: '{group="root"}', value: 1}

  - name: a node that keeps exiting between scrapes, and one that is restarted twice
    interval: 15s
    input_series:
      - {series: 'process_start_time_seconds{job="tallytree",instance="a"}', values: 1x30 450 stale 480 495 stale 525+15x4}
      - {series: 'process_start_time_seconds{job="tallytree",instance="b"}', values: 1x30 450x4 520x4}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="TallytreeNodeRestarting",instance="a"}', value: 1}

  - name: claims of 135 ms raise nothing
    interval: 5s
    input_series:
      - {series: 'tallytree_claim_duration_seconds_bucket{le="0.131072"}', values: 0x30}
      - {series: 'tallytree_claim_duration_seconds_bucket{le="0.262144"}', values: 0+100x30}
      - {series: 'tallytree_claim_duration_seconds_bucket{le="+Inf"}', values: 0+100x30}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 2m, exp_samples: []}

  - name: 25 s without a leader
    interval: 5s
    input_series:
      - {series: 'tallytree_raft_term{instance="a",group="root"}', values: 1x30}
      - {series: 'tallytree_raft_state{instance="a",group="root",state="leader"}', values: 1x12 0x4 1x12}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 80s
        exp_samples:
          - {labels: '{alertname="TallytreeGroupWithoutLeader"}', value: 1}

  - name: limits on sales and names
    interval: 1m
    input_series:
      - {series: 'tallytree_sales{instance="a"}', values: 6999 7000 10000 1 1}
      - {series: 'tallytree_sales{instance="gateway"}', values: 6999 7000 10000 1 1}
      - {series: 'tallytree_sales_limit{instance="a",group="root"}', values: 10000x4}
      - {series: 'tallytree_sale_names{instance="a",group="root"}', values: 699999x2 700000 1000000}
      - {series: 'tallytree_sale_names_limit{instance="a",group="root"}', values: 1000000x4}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 0m, exp_samples: []}
      - expr: count by (alertname) (ALERTS)
        eval_time: 1m
        exp_samples:
          - {labels: '{alertname="TallytreeSaleCountHigh"}', value: 1}
      - expr: count by (alertname) (ALERTS)
        eval_time: 2m
        exp_samples:
          - {labels: '{alertname="TallytreeSaleCountHigh"}', value: 1}
          - {labels: '{alertname="TallytreeSaleLimitReached"}', value: 1}
      - expr: count by (alertname) (ALERTS)
        eval_time: 3m
        exp_samples:
          - {labels: '{alertname="TallytreeSaleNameCountHigh"}', value: 1}
      - expr: count by (alertname) (ALERTS)
        eval_time: 4m
        exp_samples:
          - {labels: '{alertname="TallytreeSaleNameCountHigh"}', value: 1}
          - {labels: '{alertname="TallytreeSaleLimitReached"}', value: 1}

  - name: sale alerts
    interval: 15s
    input_series:
      - {series: 'tallytree_claims_total{outcome="granted"}', values: 0+1000x40}
      - {series: 'tallytree_claims_total{outcome="overloaded"}', values: 0+20x40}
      - {series: 'tallytree_claims_total{outcome="data_loss"}', values: 0x35 1x4}
      - {series: 'tallytree_claim_duration_seconds_bucket{le="0.262144"}', values: 0+900x40}
      - {series: 'tallytree_claim_duration_seconds_bucket{le="+Inf"}', values: 0+1000x40}
      - {series: tallytree_alarm_delay_seconds_count, values: 0x35 2x4}
      - {series: 'tallytree_alarm_delay_seconds_bucket{le="1.048576"}', values: 0x35 1x4}
      - {series: 'tallytree_gaps{instance="a",group="shard-0"}', values: 4x40}
      - {series: 'tallytree_gaps{instance="b",group="shard-0"}', values: 4x40}
      - {series: 'tallytree_gaps{instance="c",group="shard-1"}', values: 3x40}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="TallytreeDataLoss"}', value: 1}
          - {labels: '{alertname="TallytreeClaimsFailing"}', value: 1}
          - {labels: '{alertname="TallytreeClaimLatencyHigh"}', value: 1}
          - {labels: '{alertname="TallytreeAlarmLate"}', value: 1}
          - {labels: '{alertname="TallytreeGaps"}', value: 1}
    alert_rule_test:
      - alertname: TallytreeGaps
        eval_time: 10m
        exp_alerts:
          - exp_labels: {severity: info}
            exp_annotations:
              summary: 7 granted seats have not reached their clients.
              description: "List them with `tallytree sale gaps`. A client's retry resolves its gap."
