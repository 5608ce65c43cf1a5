# Prometheus alert rules for one Kestrel cluster. Scrape every store and executor, every 15 s or faster.
#
# An election must not resolve an alert. Only a shard's leader exports lane and chain series, so those
# rules aggregate the instance away, and keep firing through a scrape that finds no leader.
#
# They need Prometheus 2.42 or later. Test with `promtool test rules deploy/alerts_test.yml`.
groups:
  - name: kestrel
    interval: 15s
    rules:
      - alert: KestrelQuorumLost
        # The left side remembers shards whose stores have all stopped answering.
        expr: group by (shard) (last_over_time(kestrel_store_leader[1d])) unless on (shard) (kestrel_store_leader == 1)
        for: 15s
        labels: {severity: page}
        annotations:
          summary: Shard {{ $labels.shard }} has no leader, so it accepts and signs nothing.
          runbook: docs/operations.md#kestrelquorumlost

      - alert: KestrelMetricsMissing
        expr: absent(kestrel_store_leader)
        for: 1m
        labels: {severity: page}
        annotations:
          summary: No store is being scraped, so the other alerts are blind.
          runbook: docs/operations.md#kestrelmetricsmissing

      - alert: KestrelChainHalted
        expr: max by (chain) (kestrel_chain_halted) == 1
        keep_firing_for: 30s
        labels: {severity: page}
        annotations:
          summary: Chain {{ $labels.chain }} is halted, because the journal may not match it.
          runbook: docs/operations.md#kestrelchainhalted

      - alert: KestrelLaneHalted
        # A halted chain pages once, not once for each of its lanes.
        expr: max by (chain, signer) (kestrel_lane_halted) == 1 unless on (chain) (kestrel_chain_halted == 1)
        keep_firing_for: 30s
        labels: {severity: page}
        annotations:
          summary: Chain {{ $labels.chain }} and the journal disagree about a nonce of {{ $labels.signer }}.
          runbook: docs/operations.md#kestrellanehalted

      - alert: KestrelNonceGap
        # A no-op goes out within 30 s, and a gap must close within 60 s.
        expr: max by (chain, signer) (kestrel_lane_gap_seconds) > 45
        # Only a leader reports the gap, so the alert must outlast an election.
        keep_firing_for: 90s
        labels: {severity: page}
        annotations:
          summary: One nonce has blocked {{ $labels.signer }} on chain {{ $labels.chain }} for {{ $value | humanizeDuration }}.
          runbook: docs/operations.md#kestrelnoncegap

      - alert: KestrelRunOfReverts
        expr: max by (chain) (kestrel_warning{kind="orders_reverting"}) == 1
        keep_firing_for: 30s
        labels: {severity: page}
        annotations:
          summary: Many calls on chain {{ $labels.chain }} have reverted in the last 2 minutes, in a block or in their simulation.
          runbook: docs/operations.md#kestrelrunofreverts

      - alert: KestrelStopsBlocked
        expr: max by (chain) (kestrel_warning{kind="stops_blocked"}) == 1
        keep_firing_for: 30s
        labels: {severity: page}
        annotations:
          summary: Many stops on chain {{ $labels.chain }} have fired, and their calls keep reverting.
          runbook: docs/operations.md#kestrelstopsblocked

      - alert: KestrelOrdersLost
        expr: max by (chain) (kestrel_warning{kind="orders_lost"}) == 1
        keep_firing_for: 30s
        labels: {severity: page}
        annotations:
          summary: Due orders on chain {{ $labels.chain }} have failed as expired, fee_limit, policy, unincludable or delayed.
          runbook: docs/operations.md#kestrelorderslost

      - alert: KestrelOrdersNotRun
        # Unlike KestrelOrdersLost, it counts resting orders that expire, and it outlasts an election.
        expr: sum by (reason) (increase(kestrel_orders_ended_total{reason=~"expired|fee_limit|policy|unincludable|delayed"}[5m])) > 0
        labels: {severity: warn}
        annotations:
          summary: Orders have ended as {{ $labels.reason }} in the last 5 minutes.
          runbook: docs/operations.md#kestrelordersnotrun

      - alert: KestrelLowBalance
        # One coin. Set it to what a signer spends in a day on your dearest chain.
        expr: min by (chain, signer) (kestrel_lane_balance_wei) / 1e18 < 1
        for: 1m
        keep_firing_for: 30s
        labels: {severity: warn}
        annotations:
          summary: '{{ $labels.signer }} has {{ $value | printf "%.3f" }} coins left on chain {{ $labels.chain }}.'
          runbook: docs/operations.md#kestrellowbalance

      - alert: KestrelNoHealthyLane
        expr: max by (chain) (kestrel_lane_healthy unless on (chain, signer) kestrel_treasury_daily_cap_wei) == 0 unless on (chain) (kestrel_chain_halted == 1)
        for: 30s
        keep_firing_for: 30s
        labels: {severity: page}
        annotations:
          summary: No lane takes orders for chain {{ $labels.chain }}.
          runbook: docs/operations.md#kestrelnohealthylane

      - alert: KestrelChainUnhealthy
        expr: |
          min by (chain) (kestrel_chain_healthy) == 0
          unless on (chain) (kestrel_chain_halted == 1 or max by (chain) (kestrel_lane_healthy unless on (chain, signer) kestrel_treasury_daily_cap_wei) == 0)
        for: 15s
        keep_firing_for: 30s
        labels: {severity: page}
        annotations:
          summary: Chain {{ $labels.chain }} is not followed, or one shard has no lane for it. `kestrel status` says which.
          runbook: docs/operations.md#kestrelchainunhealthy

      - alert: KestrelOrdersWaiting
        expr: histogram_quantile(0.99, sum by (le) (rate(kestrel_order_wait_seconds_bucket[2m]))) > 1
        for: 2m
        labels: {severity: warn}
        annotations:
          summary: Over 1% of due orders wait more than a second to be signed.
          runbook: docs/operations.md#kestrelorderswaiting

      - alert: KestrelTriggersUnreadable
        expr: max by (chain) (kestrel_warning{kind="triggers_unreadable"}) == 1
        for: 1m
        keep_firing_for: 30s
        labels: {severity: warn}
        annotations:
          summary: Some triggers on chain {{ $labels.chain }} cannot be read, so their orders cannot fire.
          runbook: docs/operations.md#kestreltriggersunreadable

      - alert: KestrelDiskLow
        expr: kestrel_store_disk_free_bytes < 10 * 2^30
        for: 1m
        labels: {severity: warn}
        annotations:
          summary: Store {{ $labels.instance }} has {{ $value | humanize1024 }}B of disk left.
          runbook: docs/operations.md#kestreldisklow

      - alert: KestrelUrgentWarning
        expr: max by (kind, node, chain) (kestrel_warning{severity="page", kind!~"orders_lost|orders_reverting|stops_blocked"}) == 1
        for: 15s
        keep_firing_for: 30s
        labels: {severity: page}
        annotations:
          summary: '{{ $labels.kind }}{{ with $labels.node }} on {{ . }}{{ end }}{{ with $labels.chain }}, chain {{ . }}{{ end }}. `kestrel status` says what to do.'
          runbook: docs/operations.md#kestrelurgentwarning

      - alert: KestrelWarning
        # A minute lets a new cluster.toml reach every host.
        expr: max by (kind, node, chain) (kestrel_warning{severity="warn", kind!="triggers_unreadable"}) == 1
        for: 1m
        keep_firing_for: 30s
        labels: {severity: warn}
        annotations:
          summary: '{{ $labels.kind }}{{ with $labels.node }} on {{ . }}{{ end }}{{ with $labels.chain }}, chain {{ . }}{{ end }}. `kestrel status` says what to do.'
          runbook: docs/operations.md#kestrelwarning
