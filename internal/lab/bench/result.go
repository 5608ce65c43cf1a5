package bench

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/go-json-experiment/json"

	"github.com/kestrel-perps/kestrel/internal/lab/audit"
	"github.com/kestrel-perps/kestrel/internal/lab/load"
)

// Forever is the wait of an order that never became ready. JSON has no infinity, and a null would pass
// a careless comparison with a limit.
const Forever = 1e308

// Figures are the numbers that only some cases have, by their JSON names.
type Figures map[string]float64

// Waits sums up the waits of some orders, in milliseconds.
type Waits struct {
	Orders int `json:"ready_orders"`
	// Never counts those of them that wait Forever.
	Never        int     `json:"never_ready"`
	ReadyP50     float64 `json:"ready_p50_ms"`
	ReadyP99     float64 `json:"ready_p99_ms"`
	ReadyP999    float64 `json:"ready_p999_ms"`
	ReadyMax     float64 `json:"ready_max_ms"`
	InclusionP50 float64 `json:"inclusion_p50_ms"`
	InclusionP99 float64 `json:"inclusion_p99_ms"`
	InclusionMax float64 `json:"inclusion_max_ms"`
}

// Role is what the nodes of one role used while the load ran.
type Role struct {
	Nodes int     `json:"nodes"`
	Cores float64 `json:"cores"`
	// BusiestCores and PeakMiB are of one node, and TotalPeakMiB of all at once.
	BusiestCores float64 `json:"busiest_node_cores"`
	PeakMiB      float64 `json:"peak_node_mib"`
	TotalPeakMiB float64 `json:"peak_total_mib"`
}

// Part is one episode, and the orders that were due during its turn.
type Part struct {
	Name string `json:"name"`
	// Subject is the node, lane or endpoint that it disturbed.
	Subject string `json:"subject,omitzero"`
	// At and Undone are seconds from the start of its run's load.
	At     float64 `json:"at_s"`
	Undone float64 `json:"undone_s"`
	Waits
	Elections  int     `json:"elections"`
	LeaseMoves int     `json:"lease_moves"`
	Figures    Figures `json:",embed"`

	turn `json:"-"`
}

// Result is what a case measured. With several runs, it is the worst run's, with each wait the worst of
// any run or part and each count of trouble added up.
type Result struct {
	Case  string `json:"case"`
	Run   string `json:"run,omitzero"`
	Title string `json:"title"`
	Seed  uint64 `json:"seed"`
	Cores int    `json:"machine_cores"`
	// Changed lists the departures from the standard load and the default settings.
	Changed []string `json:"changed"`

	Target    string `json:"target"`
	TargetMet bool   `json:"target_met"`
	// Violations is the audit's count, and Crashed names the nodes that ended unasked.
	Violations int      `json:"violations"`
	Crashed    []string `json:"crashed"`

	Seconds       float64 `json:"seconds"`
	OfferedPerS   float64 `json:"offered_per_s"`
	ConfirmedPerS float64 `json:"confirmed_per_s"`
	// Pace is ConfirmedPerS as a share of the orders a second that should have confirmed.
	Pace float64 `json:"pace"`
	Waits
	// P99BySecond and P99ByChain show where a tail lies.
	P99BySecond []float64          `json:"p99_ms_by_second"`
	P99ByChain  map[uint64]float64 `json:"p99_ms_by_chain"`
	Exclusive   Waits              `json:"exclusive"`
	// AcceptP99 runs from the intended time to the client's 202.
	AcceptP50 float64 `json:"accept_p50_ms"`
	AcceptP99 float64 `json:"accept_p99_ms"`

	// FeeRatio is all fees paid over the least that would have done. The percentiles are of single orders.
	FeeRatio      float64 `json:"fee_ratio"`
	FeeRatioP50   float64 `json:"fee_ratio_p50"`
	FeeRatioP90   float64 `json:"fee_ratio_p90"`
	Bumps         int     `json:"bumps"`
	Noops         int     `json:"noops"`
	RightlyFailed int     `json:"rightly_failed"`
	// FailedUnplanned counts the rightly failed orders that the load did not doom.
	FailedUnplanned int `json:"failed_unplanned"`

	Submits    load.Counts `json:"submits"`
	Refusals   int         `json:"refusals"`
	RefusalP99 float64     `json:"refusal_p99_ms"`
	LateP99    float64     `json:"load_late_p99_ms"`
	LateMax    float64     `json:"load_late_max_ms"`

	Roles               map[string]Role `json:"roles"`
	KestrelCores        float64         `json:"kestrel_cores"`
	OrdersPerCore       float64         `json:"orders_per_core"`
	RPCCallsPerS        float64         `json:"rpc_calls_per_s"`
	RPCCallsPerOrder    float64         `json:"rpc_calls_per_order"`
	RPCRequestsPerOrder float64         `json:"rpc_requests_per_order"`
	CheckedTwice        float64         `json:"checked_twice_share"`

	// StoreBusy is the share of the time for which the busiest store held its lock, and SyncMean the slowest one's mean write of the log.
	StoreBusy float64 `json:"store_busy_share"`
	SyncMean  float64 `json:"sync_mean_ms"`

	NeedlessElections  int     `json:"needless_elections"`
	NeedlessLeaseMoves int     `json:"needless_lease_moves"`
	LongestGap         float64 `json:"longest_gap_ms"`
	GapAfterFault      float64 `json:"longest_gap_after_fault_ms"`
	ClockError         float64 `json:"clock_error_ms"`

	Figures Figures `json:",embed"`
	Goals   []Goal  `json:"goals"`
	// Worst names the part or run with the longest wait.
	Worst string    `json:"worst,omitzero"`
	Parts []*Part   `json:"parts,omitzero"`
	Runs  []*Result `json:"runs,omitzero"`
	// Standings has one entry for each full chain of each run.
	Standings []*Standing `json:"standings,omitzero"`
	// Transactions is how many the audit saw.
	Transactions int `json:"transactions"`
	// Verdicts, Reasons and Examples are the audit's.
	Verdicts map[audit.Verdict]int `json:"verdicts"`
	Reasons  map[string]int        `json:"failure_reasons"`
	Examples []audit.Violation     `json:"violation_examples,omitzero"`

	// timeline holds the waits of each interval of the load.
	timeline []Waits
}

// JSON returns the result as one object on one line.
func (r *Result) JSON() ([]byte, error) {
	text, err := json.Marshal(r, json.Deterministic(true))
	return append(text, '\n'), err
}

// Err says why the run was unsound: the audit failed or a node crashed. A missed goal is no error.
func (r *Result) Err() error {
	switch {
	case r.Violations > 0:
		return fmt.Errorf("the audit found %d violations", r.Violations)
	case len(r.Crashed) > 0:
		return fmt.Errorf("these ended unasked: %s", strings.Join(r.Crashed, ", "))
	}
	return nil
}

// goal bounds one figure, which it names as the JSON does, with dots between levels.
type goal struct {
	figure, op string
	limit      float64
}

func atMost(figure string, limit float64) goal  { return goal{figure, "<=", limit} }
func atLeast(figure string, limit float64) goal { return goal{figure, ">=", limit} }

// Goal is a goal and how it came out. Value is nil if the figure could not be measured.
type Goal struct {
	Of    string   `json:"of,omitzero"`
	Goal  string   `json:"goal"`
	Value *float64 `json:"value"`
	Met   bool     `json:"met"`
}

// judge reads each goal's figure from the subject's JSON, so a goal can rest only on what is printed.
func judge(of string, subject any, goals []goal) (judged []Goal) {
	var printed any
	if text, err := json.Marshal(subject); err == nil {
		_ = json.Unmarshal(text, &printed) // Without it, no goal is met.
	}
	for _, g := range goals {
		found := printed
		for name := range strings.SplitSeq(g.figure, ".") {
			object, _ := found.(map[string]any)
			found = object[name]
		}
		outcome := Goal{Of: of, Goal: fmt.Sprintf("%s %s %g", g.figure, g.op, g.limit)}
		if value, ok := found.(float64); ok {
			outcome.Value, outcome.Met = &value, value == g.limit || (value < g.limit) == (g.op == "<=")
		}
		judged = append(judged, outcome)
	}
	return judged
}

func (w *Waits) worsen(other Waits) {
	w.ReadyP50, w.ReadyP99 = max(w.ReadyP50, other.ReadyP50), max(w.ReadyP99, other.ReadyP99)
	w.ReadyP999, w.ReadyMax = max(w.ReadyP999, other.ReadyP999), max(w.ReadyMax, other.ReadyMax)
	w.InclusionP50, w.InclusionP99 = max(w.InclusionP50, other.InclusionP50), max(w.InclusionP99, other.InclusionP99)
	w.InclusionMax = max(w.InclusionMax, other.InclusionMax)
}

// combine puts the worst of a case's runs and parts at the top.
func combine(runs []*Result) *Result {
	worst := slices.MaxFunc(runs, func(a, b *Result) int { return cmp.Compare(a.ReadyMax, b.ReadyMax) })
	top := *worst
	top.Figures = Figures{}
	if maps.Copy(top.Figures, worst.Figures); len(runs) > 1 {
		top.Runs, top.Worst, top.Goals, top.Parts, top.Standings = runs, worst.Run, nil, nil, nil
		for _, run := range runs {
			run.conclude()
			top.Goals, top.Parts = append(top.Goals, run.Goals...), append(top.Parts, run.Parts...)
			top.Standings = append(top.Standings, run.Standings...)
			if top.worsen(run.Waits); run != worst {
				top.addTrouble(run)
			}
		}
	}
	for _, part := range top.Parts {
		if len(top.Parts) == 1 {
			maps.Copy(top.Figures, part.Figures)
			break
		}
		if top.worsen(part.Waits); part.ReadyMax == top.ReadyMax {
			top.Worst = part.Name
		}
	}
	top.sumUpStandings()
	return &top
}

func (r *Result) addTrouble(other *Result) {
	r.Violations, r.Never, r.Orders = r.Violations+other.Violations, r.Never+other.Never, r.Orders+other.Orders
	r.Crashed, r.Examples = slices.Concat(r.Crashed, other.Crashed), slices.Concat(r.Examples, other.Examples)
	r.NeedlessElections += other.NeedlessElections
	r.NeedlessLeaseMoves += other.NeedlessLeaseMoves
	r.Noops, r.Bumps, r.FailedUnplanned = r.Noops+other.Noops, r.Bumps+other.Bumps, r.FailedUnplanned+other.FailedUnplanned
	r.LongestGap, r.GapAfterFault = max(r.LongestGap, other.LongestGap), max(r.GapAfterFault, other.GapAfterFault)
}

func (r *Result) conclude() {
	var goals []string
	r.TargetMet = r.Err() == nil
	for _, g := range r.Goals {
		if r.TargetMet = r.TargetMet && g.Met; !slices.Contains(goals, g.Goal) {
			goals = append(goals, g.Goal)
		}
	}
	r.Target = strings.Join(append(goals, "a clean audit"), "; ")
}
