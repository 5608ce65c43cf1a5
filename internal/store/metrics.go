package store

import (
	"cmp"
	"math"
	"slices"
	"strconv"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/kestrel-perps/kestrel/internal/chain/quota"
	"github.com/kestrel-perps/kestrel/internal/node/warning"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

func describe(name, help string, labels ...string) *prometheus.Desc {
	return prometheus.NewDesc("kestrel_"+name, help, labels, nil)
}

var (
	storeLeader  = describe("store_leader", "1 on the shard's leader.", "shard")
	diskFree     = describe("store_disk_free_bytes", "Free space under the data directory.")
	ordersIn     = describe("orders", "Orders in each state.", "state")
	chainHalted  = describe("chain_halted", "1 if the chain is paused because the journal may be wrong.", "chain")
	triggerAge   = describe("chain_trigger_age_seconds", "The age of the oldest reading of a resting trigger.", "chain")
	blockedStops = describe("chain_blocked_stops", "Stops that have fired and cannot run, by the reason of their last check.", "chain", "reason")
	blockedAge   = describe("chain_blocked_oldest_seconds", "For how long the first of them has been blocked.", "chain", "reason")
	chainQueued  = describe("chain_queued", "Due orders that have no slot yet.", "chain")
	chainHealthy = describe("chain_healthy", "1 if the chain's health is healthy.", "chain")
	chainQueue   = describe("chain_queue_orders", "Due orders that have no slot yet, by priority.", "chain", "priority")
	chainDrain   = describe("chain_queue_drain_seconds", "How long the queue should take to be signed. It is NaN while that is not known.", "chain")
	chainBaseFee = describe("chain_base_fee_wei", "The newest block's base fee.", "chain")
	chainOwnFee  = describe("chain_own_fee_wei", "The part of the base fee that Kestrel's gas has caused.", "chain")
	chainTip     = describe("chain_tip_wei", "The tip that normal orders offer.", "chain")
	chainSpent   = describe("chain_spent_wei", "The fees that the shard's mined transactions have paid. A reorg can lower it.", "chain")
	rpcBudget    = describe("rpc_budget_units", "An endpoint's stated or learnt limit in units a second, or 0 if none is known.", "chain", "endpoint")
	rpcUse       = describe("rpc_use_units", "The units a second that the cluster uses of an endpoint.", "chain", "endpoint", "kind")
	laneGap      = describe("lane_gap_seconds", "How long the first unmined nonce has been the first.", "chain", "signer")
	laneLasts    = describe("lane_balance_lasts_seconds", "How long the signer's balance lasts at its present pace. It is +Inf while no pace is known.", "chain", "signer")
	treasuryPaid = describe("treasury_paid_wei", "The top-ups that a treasury has signed in the last 24 hours.", "chain", "signer")
	treasuryCap  = describe("treasury_daily_cap_wei", "The most that it may sign in that time.", "chain", "signer")
	laneBalance  = describe("lane_balance_wei", "The signer's balance.", "chain", "signer")
	laneHalted   = describe("lane_halted", "1 if the lane is paused because chain and journal disagree.", "chain", "signer")
	laneHealthy  = describe("lane_healthy", "1 if the lane takes new orders.", "chain", "signer")
	warnings     = describe("warning", "1 while a warning stands.", "kind", "severity", "node", "chain")
	backupLag    = describe("backup_lag_seconds", "The age of the oldest commit that the backup lacks.", "shard")
	watchLag     = describe("watch_lag_blocks", "How many blocks a watch's logs are behind the chain.", "chain", "watch")
	watchRuns    = describe("watch_runs", "A watch's runs that are open and unmined.", "chain", "watch")
	watchStates  = describe("watch_subjects", "A watch's subjects in each state. Those with bad answers are invalid or unresolved.", "chain", "watch", "state")
	laneUnmined  = describe("lane_unmined", "Slots that wait for a block.", "chain", "signer")
)

// metrics reports lanes, chains and ended orders from the leader only, so that sums count each once.
type metrics struct {
	store *store
	ended *prometheus.CounterVec
	wait  prometheus.Histogram
	stops stopMetrics
}

func newMetrics(s *store, registry prometheus.Registerer) *metrics {
	m := &metrics{
		store: s, stops: newStopMetrics(),
		ended: prometheus.NewCounterVec(prometheus.CounterOpts{
			Name: "kestrel_orders_ended_total", Help: "Orders that ended while this node led.",
		}, []string{"state", "reason"}),
		wait: prometheus.NewHistogram(prometheus.HistogramOpts{
			Name: "kestrel_order_wait_seconds", Help: "From when an order was due until its transaction was journaled.",
			Buckets: prometheus.ExponentialBuckets(0.001, 2, 17),
		}),
	}
	// A series that appears with its first failure would hide that one from rate().
	m.ended.WithLabelValues(order.Confirmed.String(), "")
	for _, reason := range []order.Reason{order.Reverted, order.Expired, order.FeeLimit, order.Policy, order.Unincludable, order.Delayed} {
		m.ended.WithLabelValues(order.Failed.String(), string(reason))
	}
	busy := prometheus.NewCounterFunc(prometheus.CounterOpts{
		Name: "kestrel_store_busy_seconds_total", Help: "The time spent on work that only one thread can do. A shard is full when its leader's rises by nearly 1 a second.",
	}, s.mu.seconds)
	registry.MustRegister(m, m.ended, m.wait, busy)
	return m
}

func (m *metrics) count(changes []ledger.Change) {
	m.stops.count(changes)
	confirmed := 0
	for _, change := range changes {
		switch o := change.New; {
		case change.Old != nil && change.Old.Ended(), o.FillsFence(), o.IsCarrier():
		case o.State == order.Confirmed:
			confirmed++
		case o.State == order.Failed:
			m.ended.WithLabelValues(o.State.String(), string(o.Failure.Reason)).Inc()
		}
	}
	if confirmed > 0 {
		m.ended.WithLabelValues(order.Confirmed.String(), "").Add(float64(confirmed))
	}
}

// Describe sends nothing, since the series come and go with leadership.
func (*metrics) Describe(chan<- *prometheus.Desc) {}

func (m *metrics) Collect(out chan<- prometheus.Metric) {
	defer m.stops.Collect(out) // A registry collects side by side, so on their own they could miss the series that this expects.
	s := m.store
	if s.locked.Load() { // The process's other metrics then show why.
		return
	}
	s.mu.Lock()
	counts, leads, view := s.ledger.Counts(), s.leader != nil, &wire.Overview{}
	if leads {
		view = s.leader.Overview()
	}
	s.mu.Unlock()
	gauge := func(desc *prometheus.Desc, value float64, labels ...string) {
		out <- prometheus.MustNewConstMetric(desc, prometheus.GaugeValue, value, labels...)
	}
	flag := map[bool]float64{true: 1}
	gauge(storeLeader, flag[leads], strconv.Itoa(s.shard))
	gauge(diskFree, float64(s.saver.free.Load()))
	for state := order.Waiting; state <= order.Failed; state++ {
		gauge(ordersIn, float64(counts[state]), state.String())
	}
	if lag, expected := s.saver.backup.Behind(); leads && expected {
		gauge(backupLag, lag.Seconds(), strconv.Itoa(s.shard))
	}
	if leads {
		for labels, value := range warningSeries(view.Warnings) {
			gauge(warnings, value, labels[:]...)
		}
	}
	for _, c := range slices.DeleteFunc(view.Chains, func(c wire.ChainView) bool { return c.Retired }) {
		id := strconv.FormatUint(c.Chain.ID, 10)
		m.stops.expect(id)
		gauge(chainHalted, flag[c.Chain.Halt != ""], id)
		gauge(chainHealthy, flag[c.Health == wire.Healthy], id)
		gauge(chainQueued, float64(c.Queued), id)
		for priority, count := range c.Queue.Orders {
			gauge(chainQueue, float64(count), id, order.Priority(priority).String())
		}
		gauge(triggerAge, c.TriggerAge.Seconds(), id)
		for _, reason := range []order.Reason{order.PreconditionFailed, order.SimulationReverted} {
			sum := wire.SumBlocked(c.Blocked, reason)
			gauge(blockedStops, float64(sum.Stops), id, string(reason))
			gauge(blockedAge, sum.Oldest.Seconds(), id, string(reason))
		}
		drain := c.Queue.Drain.Seconds()
		if drain == 0 && c.Queued > 0 {
			drain = math.NaN()
		}
		gauge(chainDrain, drain, id)
		if c.Queue.HasFees() {
			gauge(chainBaseFee, float64(c.Queue.BaseFee), id)
			gauge(chainOwnFee, float64(c.Queue.OwnFee), id)
			gauge(chainTip, float64(c.Queue.Tip), id)
		}
		gauge(chainSpent, c.Chain.Spent.Float64(), id)
		for _, q := range c.Quotas {
			gauge(rpcBudget, q.Limit, id, strconv.Itoa(q.Place))
			for kind := range quota.Kinds {
				gauge(rpcUse, q.Use[kind], id, strconv.Itoa(q.Place), kind.String())
			}
		}
	}
	collectWatches(view.Watches, gauge)
	for _, l := range slices.DeleteFunc(view.Lanes, func(l wire.LaneView) bool { return l.Retired }) {
		labels := []string{strconv.FormatUint(l.Lane.ID.ChainID, 10), l.Lane.ID.Signer.Hex()}
		gauge(laneGap, l.BlockedFor.Seconds(), labels...)
		if l.HasBalance() {
			gauge(laneBalance, l.Lane.Balance.Float64(), labels...)
		}
		gauge(laneLasts, cmp.Or(l.Lasts.Seconds(), math.Inf(1)), labels...)
		if t := l.Treasury; t != nil {
			gauge(treasuryPaid, t.Paid.Float64(), labels...)
			gauge(treasuryCap, t.DailyCap.Float64(), labels...)
		}
		gauge(laneHalted, flag[l.Lane.Halt != ""], labels...)
		gauge(laneHealthy, flag[l.Health == wire.Healthy], labels...)
		gauge(laneUnmined, float64(l.Lane.Unmined()), labels...)
	}
}

func collectWatches(watches []wire.WatchView, gauge func(*prometheus.Desc, float64, ...string)) {
	for _, w := range watches {
		chain, name := strconv.FormatUint(w.Watch.ChainID, 10), w.Watch.Name
		gauge(watchLag, float64(w.Lag), chain, name)
		gauge(watchRuns, float64(w.Runs), chain, name)
		for state := order.Armed; state < order.SubjectStates; state++ {
			gauge(watchStates, float64(w.Subjects[state]), chain, name, state.String())
		}
	}
}

// warningSeries has a 0 for each kind, so that a quiet cluster can be told from one that is not scraped.
func warningSeries(standing []wire.Warning) map[[4]string]float64 {
	labels := func(w wire.Warning) [4]string {
		severity, chain := "warn", ""
		if warning.MeaningOf(w.Kind).Urgent {
			severity = "page"
		}
		if w.ChainID != 0 {
			chain = strconv.FormatUint(w.ChainID, 10)
		}
		return [4]string{string(w.Kind), severity, w.Node, chain}
	}
	series := map[[4]string]float64{}
	for kind := range warning.Meanings {
		series[labels(wire.Warning{Kind: kind})] = 0
	}
	for _, w := range standing {
		series[labels(w)] = 1
	}
	return series
}
