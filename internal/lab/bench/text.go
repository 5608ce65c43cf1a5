package bench

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/kestrel-perps/kestrel/internal/lab/audit"
)

// ms writes a wait for people.
func ms(wait float64) string {
	switch {
	case wait >= Forever:
		return "never"
	case wait >= 100:
		return fmt.Sprintf("%.0f ms", wait)
	}
	return fmt.Sprintf("%.1f ms", wait)
}

func number(v float64) string {
	if v >= Forever {
		return "never"
	}
	return fmt.Sprintf("%.7g", v)
}

func (f Figures) String() string {
	var each []string
	for _, name := range slices.Sorted(maps.Keys(f)) {
		each = append(each, name+" "+number(f[name]))
	}
	return strings.Join(each, ", ")
}

// page lays out rows of a label and its text.
type page struct{ *tabwriter.Writer }

func (p page) row(format string, args ...any) {
	_, _ = fmt.Fprintf(p, format+"\n", args...) // It ends in a string.
}

func layOut(write func(page)) string {
	var b strings.Builder
	p := page{tabwriter.NewWriter(&b, 0, 0, 3, ' ', 0)}
	write(p)
	_ = p.Flush() // It ends in a string.
	return b.String()
}

// Summary is the result in a few lines.
func (r *Result) Summary() string {
	return layOut(func(p page) {
		p.row("Orders\t%d in %.0f s: %d confirmed, %d failed with a true reason, %d lost",
			r.Submits.Offered, r.Seconds, r.Verdicts[audit.Confirmed], r.RightlyFailed, r.Verdicts[audit.Lost])
		p.row("Ready wait\thalf within %s, the longest %s (from submit until a chain can include it)", ms(r.ReadyP50), ms(r.ReadyMax))
		for _, part := range r.Parts {
			p.row("  %s\tthe longest %s (%s)", part.Name, ms(part.ReadyMax), part.Subject)
		}
		r.writeAudit(p)
	})
}

func (r *Result) writeAudit(p page) {
	if len(r.Crashed) > 0 {
		p.row("Crashed\t%s", strings.Join(r.Crashed, ", "))
	}
	if r.Violations == 0 {
		p.row("Audit\tpassed: 0 violations in %d transactions; nothing lost, nothing done twice", r.Transactions)
		return
	}
	p.row("Audit\tFAILED: %d violations", r.Violations)
	for _, v := range r.Examples {
		p.row("  %s\t%s: %s", v.Rule, v.Subject, v.Detail)
	}
}

// String is the whole result for people.
func (r *Result) String() string {
	return layOut(func(p page) {
		p.row("%s: %s (seed %d, %d cores)", r.Case, r.Title, r.Seed, r.Cores)
		if len(r.Runs) == 0 {
			r.writeRun(p)
		}
		for _, run := range r.Runs {
			p.row("\nRun\t%s", run.Run)
			run.writeRun(p)
		}
		p.row("")
		for _, g := range r.Goals {
			verdict, value := "MISSED", "not measured"
			if g.Met {
				verdict = "met"
			}
			if g.Value != nil {
				value = number(*g.Value)
			}
			p.row("%s\t%s\t%s\t%s", verdict, g.Goal, value, g.Of)
		}
	}) + r.breakdowns() + r.standingsTable()
}

func (r *Result) breakdowns() (text string) {
	for _, s := range r.Standings {
		if s.Time != nil {
			text += fmt.Sprintf("\nWhere the time went in %s on %s:\n\n%s", s.Run, s.Model, s.Time)
		}
	}
	return text
}

func (r *Result) writeWaits(p page) {
	p.row("Rate\t%.0f/s offered and %.0f/s confirmed, for %.0f s", r.OfferedPerS, r.ConfirmedPerS, r.Seconds)
	p.row("Ready wait\tp50 %s, p99 %s, p99.9 %s, max %s; %d never", ms(r.ReadyP50), ms(r.ReadyP99), ms(r.ReadyP999), ms(r.ReadyMax), r.Never)
	p.row("Accepted\tp50 %s, p99 %s", ms(r.AcceptP50), ms(r.AcceptP99))
	p.row("Included\tp50 %s, p99 %s, max %s", ms(r.InclusionP50), ms(r.InclusionP99), ms(r.InclusionMax))
	p.row("Exclusive\t%d orders, ready p50 %s, p99 %s", r.Exclusive.Orders, ms(r.Exclusive.ReadyP50), ms(r.Exclusive.ReadyP99))
	p.row("Fees\t%.2f times the least, p90 %.2f; %d bumps, %d no-ops", r.FeeRatio, r.FeeRatioP90, r.Bumps, r.Noops)
	p.row("Failed\t%d rightly, of which %d unplanned; %d refusals", r.RightlyFailed, r.FailedUnplanned, r.Refusals)
	p.row("Cost\t%.2f cores, %.0f orders/s per core; %.2f RPC calls an order, %.0f/s", r.KestrelCores, r.OrdersPerCore, r.RPCCallsPerOrder, r.RPCCallsPerS)
}

func (r *Result) writeRun(p page) {
	if len(r.Changed) > 0 {
		p.row("Changed\t%s", strings.Join(r.Changed, "; "))
	}
	if len(r.Standings) == 0 {
		r.writeWaits(p)
	} else {
		p.row("Cost\t%.2f cores", r.KestrelCores)
	}
	for _, name := range slices.Sorted(maps.Keys(r.Roles)) {
		role := r.Roles[name]
		p.row("  %s\t%d using %.2f cores; at most %.2f cores and %.0f MiB in one", name, role.Nodes, role.Cores, role.BusiestCores, role.PeakMiB)
	}
	p.row("Needless\t%d elections, %d lease moves", r.NeedlessElections, r.NeedlessLeaseMoves)
	p.row("Longest gap\t%s, or %s outside blocking faults", ms(r.LongestGap), ms(r.GapAfterFault))
	p.row("Load late\tp99 %s, max %s", ms(r.LateP99), ms(r.LateMax))
	if len(r.Figures) > 0 && len(r.Parts) != 1 && len(r.Standings) == 0 {
		p.row("Also\t%s", r.Figures)
	}
	for _, part := range r.Parts {
		figures := part.Figures
		if len(r.Parts) == 1 && len(r.Figures) > len(figures) {
			figures = r.Figures
		}
		p.row("%s\tp99 %s, max %s; %d elections, %d lease moves  %s", part.Name, ms(part.ReadyP99), ms(part.ReadyMax), part.Elections, part.LeaseMoves, figures)
	}
	for _, s := range r.Standings {
		p.row("%s\t%s", s.Model, s)
	}
	r.writeAudit(p)
}

// shortNames are the figures that the table of standings shows only where a goal names them.
var shortNames = map[string]string{
	"noops": "no-ops", "noop_fee_share": "no-op share", "urgent_late_ms": "late", "slowest_urgent_late_ms": "slowest",
	"rate_share": "rate", "rpc_calls_per_order": "calls", "idle_rpc_calls_per_s": "idle",
	"wait_ms": "wait", "first_sent_ms": "first", "gap_over_ms": "gap", "positions_accepted": "accepted",
	"positions_due_ms": "due", "drift_due_ms": "drift", "over_floor_ms": "over floor", "over_r2_ms": "over R2",
	"resting_calls_per_s": "rest", "fired_late_ms": "fired", "true_trigger_ratio": "trigger", "new_refusals": "refusals",
	"bounded.late_ms": "bounded", "limited.late_ms": "limited",
}

// standingsTable is one short line for each chain of each run. A star marks a figure that misses its goal.
func (r *Result) standingsTable() string {
	if len(r.Standings) == 0 {
		return ""
	}
	var b strings.Builder
	fmt.Fprintf(&b, "\n%-18s lost time cost (* missed; %d violations)\n", fmt.Sprint("seed ", r.Seed), r.Violations)
	for _, s := range slices.SortedStableFunc(slices.Values(r.Standings), func(a, b *Standing) int { return strings.Compare(a.Run, b.Run) }) {
		cells, more := map[string]string{"time_ratio": "-", "cost_ratio": "-"}, ""
		for _, g := range s.goals {
			figure, _, _ := strings.Cut(g.Goal, " ")
			if cells[figure] = g.brief(); shortNames[figure] != "" && (!g.Met || *g.Value != 0) {
				more += " " + shortNames[figure] + " " + g.brief()
			}
		}
		name := strings.TrimSuffix(strings.TrimSuffix(s.Run, "-preset"), "-async") + " " + strings.TrimPrefix(s.Model, "arbitrum-")
		fmt.Fprintf(&b, "%-18s %-4s %-4s %s%s\n", name, cells["lost"], cells["time_ratio"], cells["cost_ratio"], more)
	}
	return b.String()
}

func (g Goal) brief() (text string) {
	switch {
	case g.Value == nil:
		text = "?"
	case *g.Value >= Forever:
		text = "inf"
	case *g.Value == math.Round(*g.Value) || math.Abs(*g.Value) >= 100:
		text = fmt.Sprintf("%.0f", *g.Value)
	default:
		text = fmt.Sprintf("%.2f", *g.Value)
	}
	if !g.Met {
		text += "*"
	}
	return text
}
