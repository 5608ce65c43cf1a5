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

  - name: a run of reverts pages once
    interval: 15s
    input_series:
      - {series: 'kestrel_warning{kind="orders_reverting",severity="page",node="",chain="1"}', values: '0 1x4'}
    alert_rule_test:
      - {eval_time: 0s, alertname: KestrelRunOfReverts}
      - {eval_time: 1m, alertname: KestrelUrgentWarning}
      - eval_time: 1m
        alertname: KestrelRunOfReverts
        exp_alerts:
          - exp_labels: {severity: page, chain: "1"}
            exp_annotations:
              summary: Many calls on chain 1 have reverted in the last 2 minutes, in a block or in their simulation.
              runbook: docs/operations.md#kestrelrunofreverts

  - name: stops that keep reverting page once
    interval: 15s
    input_series:
      - {series: 'kestrel_warning{kind="stops_blocked",severity="page",node="",chain="1"}', values: '0 1x4'}
    alert_rule_test:
      - {eval_time: 0s, alertname: KestrelStopsBlocked}
      - {eval_time: 1m, alertname: KestrelUrgentWarning}
      - eval_time: 1m
        alertname: KestrelStopsBlocked
        exp_alerts:
          - exp_labels: {severity: page, chain: "1"}
            exp_annotations:
              summary: Many stops on chain 1 have fired, and their calls keep reverting.
              runbook: docs/operations.md#kestrelstopsblocked

  - name: one due order that is lost pages, any expiry warns, and cancellations are silent
    interval: 15s
    input_series:
      - {series: 'kestrel_warning{kind="orders_lost",severity="page",node="",chain="1"}', values: '0 0 1 1'}
      - {series: 'kestrel_orders_ended_total{state="failed",reason="expired"}', values: '0 0 1 1'}
      - {series: 'kestrel_orders_ended_total{state="failed",reason="cancelled"}', values: '0 5 10 15'}
    alert_rule_test:
      - {eval_time: 15s, alertname: KestrelOrdersLost}
      - {eval_time: 15s, alertname: KestrelOrdersNotRun}
      - eval_time: 30s
        alertname: KestrelOrdersLost
        exp_alerts:
          - exp_labels: {severity: page, chain: "1"}
            exp_annotations:
              summary: Due orders on chain 1 have failed as expired, fee_limit, policy, unincludable or delayed.
              runbook: docs/operations.md#kestrelorderslost
      - eval_time: 30s
        alertname: KestrelOrdersNotRun
        exp_alerts:
          - exp_labels: {severity: warn, reason: expired}
            exp_annotations:
              summary: Orders have ended as expired in the last 5 minutes.
              runbook: docs/operations.md#kestrelordersnotrun

  - name: a chain that is not followed pages, unless it has paged for its lanes
    interval: 15s
    input_series:
      - {series: 'kestrel_chain_healthy{chain="1"}', values: '1 0x4'}
      - {series: 'kestrel_lane_healthy{chain="1",signer="0xa"}', values: '1x5'}
      - {series: 'kestrel_chain_healthy{chain="2"}', values: '1 0x4'}
      - {series: 'kestrel_lane_healthy{chain="2",signer="0xa"}', values: '1 0x4'}
    alert_rule_test:
      - {eval_time: 15s, alertname: KestrelChainUnhealthy}
      - eval_time: 45s
        alertname: KestrelChainUnhealthy
        exp_alerts:
          - exp_labels: {severity: page, chain: "1"}
            exp_annotations:
              summary: Chain 1 is not followed, or one shard has no lane for it. `kestrel status` says which.
              runbook: docs/operations.md#kestrelchainunhealthy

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
      - {series: 'kestrel_lane_healthy{chain="9001",signer="0xc",instance="s1"}', values: '1x6'}
      - {series: 'kestrel_treasury_daily_cap_wei{chain="9001",signer="0xc",instance="s1"}', values: '1x6'}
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

  - name: triggers that stay unreadable warn, whichever store leads
    interval: 15s
    input_series:
      - {series: 'kestrel_warning{kind="triggers_unreadable",severity="warn",node="",chain="9001",instance="s1"}', values: '1 1 1 0x12'}
      - {series: 'kestrel_warning{kind="triggers_unreadable",severity="warn",node="",chain="9001",instance="s2"}', values: '_ _ _ 1 1 0 1 0x8'}
      - {series: 'kestrel_warning{kind="triggers_unreadable",severity="warn",node="",chain="9002",instance="s1"}', values: '0 0 0 0 1 1 0x9'}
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
