package bench

import (
	"cmp"
	"math"
	"runtime"
	"slices"
	"sort"
	"time"

	"github.com/kestrel-perps/kestrel/internal/lab/audit"
	"github.com/kestrel-perps/kestrel/internal/lab/devnet"
	"github.com/kestrel-perps/kestrel/internal/lab/load"
)

const (
	// timelineStep is the width of one point of the plot.
	timelineStep = 250 * time.Millisecond
	// paceSlack is how much later the last orders may end than the first before the cluster is behind.
	// It is one block of the slowest default chain.
	paceSlack = time.Second
	mib       = 1 << 20
)

// orders are sorted by when they were meant.
type orders []audit.Order

func (all orders) between(from, to time.Time) orders {
	at := func(t time.Time) int {
		return sort.Search(len(all), func(i int) bool { return all[i].Meant >= t.UnixNano() })
	}
	return all[at(from):max(at(from), at(to))]
}

// values returns what value gives for each order that it accepts, sorted.
func (all orders) values(value func(*audit.Order) (float64, bool)) (values []float64) {
	for i := range all {
		if v, ok := value(&all[i]); ok {
			values = append(values, v)
		}
	}
	slices.Sort(values)
	return values
}

// timed reports whether an order counts toward the ready wait.
func timed(o *audit.Order) bool {
	return !o.Exclusive && !o.Triggered && o.Verdict != audit.RightlyFailed
}

// waited returns the milliseconds between two of an order's times, unless it was lost, wrongly failed or never got there.
func waited(o *audit.Order, from, to int64) float64 {
	if o.Verdict != audit.Confirmed || to == 0 {
		return Forever
	}
	return millis(time.Duration(max(0, to-from)))
}

func (all orders) waits(counts func(*audit.Order) bool) Waits {
	return all.waitsFrom(counts, func(o *audit.Order) int64 { return o.Meant })
}

func (all orders) waitsFrom(counts func(*audit.Order) bool, from func(*audit.Order) int64) Waits {
	ready := all.values(func(o *audit.Order) (float64, bool) { return waited(o, from(o), o.Includable), counts(o) })
	included := all.values(func(o *audit.Order) (float64, bool) { return waited(o, from(o), o.Included), counts(o) })
	return Waits{
		Orders: len(ready), Never: len(ready) - sort.SearchFloat64s(ready, Forever),
		ReadyP50: percentile(ready, 50), ReadyP99: percentile(ready, 99), ReadyP999: percentile(ready, 99.9), ReadyMax: percentile(ready, 100),
		InclusionP50: percentile(included, 50), InclusionP99: percentile(included, 99), InclusionMax: percentile(included, 100),
	}
}

// percentile takes the nearest rank of sorted values, so it is always one that was measured. Of none it is zero.
func percentile[T ~float64 | ~int64](sorted []T, p float64) T {
	if len(sorted) == 0 {
		return 0
	}
	const roundingSlack = 1e-9
	return sorted[max(0, int(math.Ceil(p/100*float64(len(sorted))-roundingSlack))-1)]
}

func millis(d time.Duration) float64 { return rounded(d.Seconds() * 1000) }

func rounded(v float64) float64 { return math.Round(v*1000) / 1000 }

func ratio[A, B int | uint64 | float64](a A, b B) float64 {
	if b == 0 {
		return 0
	}
	return rounded(float64(a) / float64(b))
}

// fallenBehind returns how much longer the last tenth of the orders took to end than the first tenth, on the
// chain where that is most. It is the time by which the cluster lagged the load, with finality left out.
func (all orders) fallenBehind(chains []uint64) (behind time.Duration) {
	tenth := len(all) / 10
	for _, chainID := range chains {
		lag := func(some orders) time.Duration {
			return time.Duration(percentile(some.values(func(o *audit.Order) (float64, bool) {
				return float64(o.Ended - o.Meant), timed(o) && o.Verdict == audit.Confirmed && o.ChainID == chainID
			}), 50))
		}
		behind = max(behind, lag(all[len(all)-tenth:])-lag(all[:tenth])-paceSlack)
	}
	return behind
}

func (r *run) orders() orders { return r.report.Orders }

func (r *run) result(measured measure) *Result {
	slices.SortFunc(r.report.Orders, func(a, b audit.Order) int { return cmp.Compare(a.Meant, b.Meant) })
	result := &Result{
		Case: r.caseName, Run: r.name, Seed: *r.Seed, Cores: runtime.GOMAXPROCS(0), Changed: r.changed,
		Violations: r.report.Violations, Crashed: r.crashes, Seconds: r.since(r.end), Figures: Figures{}, Parts: r.parts,
		Transactions: r.report.Transactions, Verdicts: r.report.Verdicts, Reasons: r.report.Reasons, Examples: r.report.Examples,
		Bumps: r.report.Bumps, Noops: r.report.Noops, ClockError: millis(r.clockError),
		LongestGap: millis(r.report.LongestGap), GapAfterFault: millis(r.report.LongestGapAfterFault),
	}
	result.addSubmits(r)
	result.addWaits(r)
	result.addStores(r.storesBefore, r.storesAfter)
	result.addFees(r.orders())
	result.addUsage(r.watch.between(r.start, r.endSampled))
	result.NeedlessElections, result.NeedlessLeaseMoves = churn(r.watch.between(r.start, time.Now()))
	for _, part := range r.parts {
		part.Waits = r.orders().between(part.from, part.to).waits(timed)
		part.Elections, part.LeaseMoves = churn(r.watch.between(part.began, part.to))
		if part.elects {
			result.NeedlessElections -= part.Elections
		}
		if part.moves {
			result.NeedlessLeaseMoves -= part.LeaseMoves
		}
		if part.measure != nil {
			part.measure(r, part.Figures)
		}
		result.Goals = append(result.Goals, judge(part.Name, part, part.goals)...)
	}
	result.addStandings(r)
	if measured != nil {
		measured(r, result.Figures)
	}
	result.Goals = append(result.Goals, judge(r.name, result, r.goals)...)
	r.report.Orders = nil // Millions of them would outlive their use.
	return result
}

func (result *Result) addSubmits(r *run) {
	sent := r.sender.tally(r.loads...)
	sent.add(r.remote)
	slices.Sort(sent.Lateness)
	slices.Sort(sent.Refusals)
	result.Submits, result.Refusals, result.RefusalP99 = sent.Counts, len(sent.Refusals), millis(percentile(sent.Refusals, 99))
	result.LateP99, result.LateMax = millis(percentile(sent.Lateness, 99)), millis(percentile(sent.Lateness, 100))
}

func (result *Result) addWaits(r *run) {
	all := r.orders().between(r.start, r.end.Add(time.Second))
	result.Waits = all.waits(timed)
	result.Exclusive = all.waits(func(o *audit.Order) bool { return o.Exclusive && o.Verdict != audit.RightlyFailed })
	accepted := all.values(func(o *audit.Order) (float64, bool) {
		return millis(time.Duration(o.Accepted - o.Meant)), o.Accepted != 0
	})
	result.AcceptP50, result.AcceptP99 = percentile(accepted, 50), percentile(accepted, 99)
	var confirmed, doomed int
	for i := range all {
		isDoomed := load.KindOf(all[i].Key) == load.Doomed
		if isDoomed {
			doomed++
		}
		switch all[i].Verdict {
		case audit.Confirmed:
			confirmed++
		case audit.RightlyFailed:
			if result.RightlyFailed++; !isDoomed {
				result.FailedUnplanned++
			}
		}
	}
	result.OfferedPerS = ratio(len(all), result.Seconds)
	result.ConfirmedPerS = ratio(confirmed, result.Seconds+all.fallenBehind(r.chainIDs()).Seconds())
	result.Pace = ratio(result.ConfirmedPerS*result.Seconds, len(all)-doomed)
	for from := r.start; from.Before(r.end); from = from.Add(time.Second) {
		result.P99BySecond = append(result.P99BySecond, all.between(from, from.Add(time.Second)).waits(timed).ReadyP99)
	}
	result.P99ByChain = map[uint64]float64{}
	for _, id := range r.chainIDs() {
		result.P99ByChain[id] = all.waits(func(o *audit.Order) bool { return timed(o) && o.ChainID == id }).ReadyP99
	}
	for from := r.start; from.Before(r.end); from = from.Add(timelineStep) {
		result.timeline = append(result.timeline, all.between(from, from.Add(timelineStep)).waits(timed))
	}
}

func (result *Result) addFees(all orders) {
	var paid, least float64
	ratios := all.values(func(o *audit.Order) (float64, bool) {
		paid, least = paid+float64(o.Fee), least+float64(o.LeastFee)
		return ratio(o.Fee, o.LeastFee), o.LeastFee > 0
	})
	result.FeeRatio, result.FeeRatioP50, result.FeeRatioP90 = ratio(paid, least), percentile(ratios, 50), percentile(ratios, 90)
}

func (result *Result) addUsage(samples []sample) {
	first, last := samples[0], samples[len(samples)-1]
	seconds := last.at.Sub(first.at).Seconds()
	result.Roles = map[string]Role{}
	for name, u := range last.usage {
		role, cores := result.Roles[u.role], ratio(u.cpuSeconds-first.usage[name].cpuSeconds, seconds)
		role.Nodes, role.Cores, role.BusiestCores = role.Nodes+1, rounded(role.Cores+cores), max(role.BusiestCores, cores)
		if result.Roles[u.role] = role; u.role != roleLoad && u.role != devnet.RoleChain {
			result.KestrelCores = rounded(result.KestrelCores + cores)
		}
	}
	for _, s := range samples {
		totals := map[string]float64{}
		for _, u := range s.usage {
			totals[u.role] += u.bytes
			role := result.Roles[u.role]
			role.PeakMiB, role.TotalPeakMiB = max(role.PeakMiB, math.Round(u.bytes/mib)), max(role.TotalPeakMiB, math.Round(totals[u.role]/mib))
			result.Roles[u.role] = role
		}
	}
	result.OrdersPerCore = math.Round(ratio(result.ConfirmedPerS, result.KestrelCores))
	result.CheckedTwice = ratio(ratio(last.rechecked-first.rechecked, seconds), result.OfferedPerS)
	result.RPCCallsPerS = ratio(last.calls-first.calls, seconds)
	result.RPCCallsPerOrder = ratio(result.RPCCallsPerS, result.OfferedPerS)
	result.RPCRequestsPerOrder = ratio(ratio(last.requests-first.requests, seconds), result.OfferedPerS)
}
