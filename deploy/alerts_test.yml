# Each value is one scrape, 15 s after the last. An alertname with no exp_alerts must be silent.
rule_files: [alerts.yml]
evaluation_interval: 15s

tests:
  - name: an election is silent, and a shard that stays leaderless pages
    interval: 15s
    input_series:
      - {series: 'kestrel_store_leader{shard="0",instance="s1"}', values: '1 1 0 0 0 0 0 0 0'}
      - {series: 'kestrel_store_leader{shard="0",instance="s2"}', values: '0 0 0 1 1 0 0 0 0'}
      - {series: 'kestrel_store_leader{shard="1",instance="s4"}', values: '1x8'}
    alert_rule_test:
      - {eval_time: 30s, alertname: KestrelQuorumLost}
      - {eval_time: 45s, alertname: KestrelQuorumLost}
      - eval_time: 90s
        alertname: KestrelQuorumLost
        exp_alerts:
          - exp_labels: {severity: page, shard: "0"}
            exp_annotations:
              summary: Shard 0 has no leader, so it accepts and signs nothing.
              runbook: docs/operations.md#kestrelquorumlost

  - name: a shard whose stores all vanish pages
    interval: 15s
    input_series:
      - {series: 'kestrel_store_leader{shard="0",instance="s1"}', values: '1x80'}
      - {series: 'kestrel_store_leader{shard="1",instance="s4"}', values: '1 1 stale'}
    alert_rule_test:
      - eval_time: 20m
        alertname: KestrelQuorumLost
        exp_alerts:
          - exp_labels: {severity: page, shard: "1"}
            exp_annotations:
              summary: Shard 1 has no leader, so it accepts and signs nothing.
              runbook: docs/operations.md#kestrelquorumlost
      - {eval_time: 20m, alertname: KestrelMetricsMissing}

  - name: no metrics at all pages
    interval: 15s
    input_series:
      - {series: 'up{instance="s1"}', values: '0x8'}
    alert_rule_test:
      - eval_time: 2m
        alertname: KestrelMetricsMissing
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations:
              summary: No store is being scraped, so the other alerts are blind.
              runbook: docs/operations.md#kestrelmetricsmissing

  - name: a halted lane pages, even through a scrape with no leader, unless its chain already does
    interval: 15s
    input_series:
      - {series: 'kestrel_lane_halted{chain="9001",signer="0xa",instance="s1"}', values: '0 1 stale'}
      - {series: 'kestrel_lane_halted{chain="9001",signer="0xb",instance="s1"}', values: '0 0'}
      - {series: 'kestrel_lane_halted{chain="9002",signer="0xa",instance="s1"}', values: '0 1'}
      - {series: 'kestrel_chain_halted{chain="9001"}', values: '0 0'}
      - {series: 'kestrel_chain_halted{chain="9002"}', values: '0 1'}
    alert_rule_test:
      - {eval_time: 0s, alertname: KestrelLaneHalted}
      - {eval_time: 0s, alertname: KestrelChainHalted}
      - eval_time: 30s
        alertname: KestrelLaneHalted
        exp_alerts:
          - exp_labels: {severity: page, chain: "9001", signer: "0xa"}
            exp_annotations:
              summary: Chain 9001 and the journal disagree about a nonce of 0xa.
              runbook: docs/operations.md#kestrellanehalted
      - eval_time: 15s
        alertname: KestrelChainHalted
        exp_alerts:
          - exp_labels: {severity: page, chain: "9002"}
            exp_annotations:
              summary: Chain 9002 is halted, because the journal may not match it.
              runbook: docs/operations.md#kestrelchainhalted

  - name: a gap pages once a no-op should have cleared it, and until it closes, though an election resets its age
    interval: 15s
    input_series:
      - {series: 'kestrel_lane_gap_seconds{chain="9001",signer="0xa",instance="s1"}', values: '5 20 35 50 stale'}
      - {series: 'kestrel_lane_gap_seconds{chain="9001",signer="0xa",instance="s2"}', values: '_x5 10 25 40 55 0x8'}
    alert_rule_test:
      - {eval_time: 30s, alertname: KestrelNonceGap}
      - eval_time: 45s
        alertname: KestrelNonceGap
        exp_alerts: &gap
          - exp_labels: {severity: page, chain: "9001", signer: "0xa"}
            exp_annotations:
              summary: One nonce has blocked 0xa on chain 9001 for 50s.
              runbook: docs/operations.md#kestrelnoncegap
      - {eval_time: 105s, alertname: KestrelNonceGap, exp_alerts: *gap}
      - {eval_time: 4m, alertname: KestrelNonceGap}

  - name: a run of reverts pages
    interval: 15s
    input_series:
      - {series: 'kestrel_orders_ended_total{state="confirmed",reason=""}', values: '0+100x20'}
      - {series: 'kestrel_orders_ended_total{state="failed",reason="reverted"}', values: '0+10x20'}
    alert_rule_test:
      - eval_time: 5m
        alertname: KestrelRunOfReverts
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations:
              summary: Over 5% of the orders that ended in the last 5 minutes paid for gas and reverted.
              runbook: docs/operations.md#kestrelrunofreverts

  - name: a trickle of reverts in a cascade is silent
    interval: 15s
    input_series:
      - {series: 'kestrel_orders_ended_total{state="confirmed",reason=""}', values: '0+45000x20'}
      - {series: 'kestrel_orders_ended_total{state="failed",reason="reverted"}', values: '0+10x20'}
      - {series: 'kestrel_orders_ended_total{state="failed",reason="precondition_failed"}', values: '0+9000x20'}
    alert_rule_test:
      - {eval_time: 5m, alertname: KestrelRunOfReverts}

  - name: one revert on a quiet day is silent
    interval: 15s
    input_series:
      - {series: 'kestrel_orders_ended_total{state="confirmed",reason=""}', values: '0x20'}
      - {series: 'kestrel_orders_ended_total{state="failed",reason="reverted"}', values: '0x10 1x9'}
    alert_rule_test:
      - {eval_time: 5m, alertname: KestrelRunOfReverts}

  - name: a low balance warns on time across an election
    interval: 15s
    input_series:
      - {series: 'kestrel_lane_balance_wei{chain="9001",signer="0xa",instance="s1"}', values: '2e17 2e17 stale'}
      - {series: 'kestrel_lane_balance_wei{chain="9001",signer="0xa",instance="s2"}', values: '_ _ 2e17 2e17 2e17'}
      - {series: 'kestrel_lane_balance_wei{chain="9001",signer="0xb",instance="s1"}', values: '5e18x4'}
    alert_rule_test:
      - {eval_time: 45s, alertname: KestrelLowBalance}
      - eval_time: 1m
        alertname: KestrelLowBalance
        exp_alerts:
          - exp_labels: {severity: warn, chain: "9001", signer: "0xa"}
            exp_annotations:
              summary: 0xa has 0.200 coins left on chain 9001.
              runbook: docs/operations.md#kestrellowbalance

  - name: a chain pages when its last healthy lane goes
    interval: 15s
    input_series:
      - {series: 'kestrel_lane_healthy{chain="9001",signer="0xa",instance="s1"}', values: '0x6'}
      - {series: 'kestrel_lane_healthy{chain="9001",signer="0xb",instance="s1"}', values: '1 1 1 1 0 0 0'}
    alert_rule_test:
      - {eval_time: 45s, alertname: KestrelNoHealthyLane}
      - eval_time: 90s
        alertname: KestrelNoHealthyLane
        exp_alerts:
          - exp_labels: {severity: page, chain: "9001"}
            exp_annotations:
              summary: No lane takes orders for chain 9001.
              runbook: docs/operations.md#kestrelnohealthylane

  - name: lasting slow waits warn
    interval: 15s
    input_series:
      - {series: 'kestrel_order_wait_seconds_bucket{le="0.5"}', values: '0+100x20 2090+90x20'}
      - {series: 'kestrel_order_wait_seconds_bucket{le="4"}', values: '0+100x41'}
      - {series: 'kestrel_order_wait_seconds_bucket{le="+Inf"}', values: '0+100x41'}
    alert_rule_test:
      - {eval_time: 5m, alertname: KestrelOrdersWaiting}
      - eval_time: 10m
        alertname: KestrelOrdersWaiting
        exp_alerts:
          - exp_labels: {severity: warn}
            exp_annotations:
              summary: Over 1% of due orders wait more than a second to be signed.
              runbook: docs/operations.md#kestrelorderswaiting

  - name: triggers that stay unreadable warn, whichever executor follows the chain
    interval: 15s
    input_series:
      - {series: 'kestrel_executor_unreadable_triggers{chain="9001",shard="0",instance="e1"}', values: '2 2 2 0x12'}
      - {series: 'kestrel_executor_unreadable_triggers{chain="9001",shard="0",instance="e2"}', values: '_ _ _ 2 2 0 2 0x8'}
      - {series: 'kestrel_executor_unreadable_triggers{chain="9002",shard="0",instance="e1"}', values: '0 0 0 0 9 9 0x9'}
    alert_rule_test:
      - {eval_time: 45s, alertname: KestrelTriggersUnreadable}
      - eval_time: 75s
        alertname: KestrelTriggersUnreadable
        exp_alerts:
          - exp_labels: {severity: warn, chain: "9001"}
            exp_annotations:
              summary: Some triggers on chain 9001 cannot be read, so their orders cannot fire.
              runbook: docs/operations.md#kestreltriggersunreadable
      - {eval_time: 3m, alertname: KestrelTriggersUnreadable}

  - name: a filling disk warns
    interval: 15s
    input_series:
      - {series: 'kestrel_store_disk_free_bytes{instance="s1"}', values: '5368709120x4'}
      - {series: 'kestrel_store_disk_free_bytes{instance="s2"}', values: '5e10x4'}
    alert_rule_test:
      - eval_time: 1m
        alertname: KestrelDiskLow
        exp_alerts:
          - exp_labels: {severity: warn, instance: s1}
            exp_annotations:
              summary: Store s1 has 5GiB of disk left.
              runbook: docs/operations.md#kestreldisklow

  - name: a warning names its kind and its place, outlasts an election, and ends with its cause
    interval: 15s
    input_series:
      - {series: 'kestrel_warning{kind="clock_wrong",severity="warn",node="store-2",chain="",instance="s1"}', values: '1x5 stale'}
      - {series: 'kestrel_warning{kind="clock_wrong",severity="warn",node="store-2",chain="",instance="s2"}', values: '_x7 1 1 stale'}
      - {series: 'kestrel_warning{kind="backup_late",severity="warn",node="",chain="",instance="s1"}', values: '0x20'}
      - {series: 'kestrel_warning{kind="chain_not_compared",severity="page",node="",chain="9001",instance="s1"}', values: '1 1 1 stale'}
    alert_rule_test:
      - {eval_time: 30s, alertname: KestrelWarning}
      - eval_time: 30s
        alertname: KestrelUrgentWarning
        exp_alerts:
          - exp_labels: {severity: page, kind: chain_not_compared, chain: "9001"}
            exp_annotations:
              summary: chain_not_compared, chain 9001. `kestrel status` says what to do.
              runbook: docs/operations.md#kestrelurgentwarning
      - eval_time: 90s
        alertname: KestrelWarning
        exp_alerts:
          - exp_labels: {severity: warn, kind: clock_wrong, node: store-2}
            exp_annotations:
              summary: clock_wrong on store-2. `kestrel status` says what to do.
              runbook: docs/operations.md#kestrelwarning
      - {eval_time: 4m, alertname: KestrelWarning}
      - {eval_time: 4m, alertname: KestrelUrgentWarning}
