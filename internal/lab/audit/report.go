package audit

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
)

// GapLimit is how long a lane may stand at one nonce once the harness has undone what blocked it.
const GapLimit = 60 * time.Second

// examplesPerRule bounds the violations that a report spells out. All are counted.
const examplesPerRule = 5

// Promise is one of Kestrel's five promises.
type Promise string

// The promises.
const (
	// NeverLost: an accepted order ends confirmed, or failed with a true reason, and the API tells one story of it.
	NeverLost Promise = "never_lost"
	// AtMostOnce: a key has at most one effect, on the terms that its client set, checked just before signing.
	AtMostOnce Promise = "at_most_once"
	// OneCallPerNonce: a nonce carries one call or a no-op, and the journal holds each transaction and its kind.
	OneCallPerNonce Promise = "one_call_per_nonce"
	// GapsFilled: no lane stands at a nonce for longer than GapLimit.
	GapsFilled Promise = "gaps_filled"
	// NeverGuessed: nothing is signed on a stale block, ended before finality, or run after being refused.
	NeverGuessed Promise = "never_guessed"
)

// Promises lists them all.
var Promises = []Promise{NeverLost, AtMostOnce, OneCallPerNonce, GapsFilled, NeverGuessed}

// Violation is one broken rule of a promise.
type Violation struct {
	Promise Promise `json:"promise"`
	Rule    string  `json:"rule"`
	// Subject is a key, or a lane and nonce.
	Subject string `json:"subject"`
	Detail  string `json:"detail"`
}

// Verdict is what became of an order.
type Verdict string

// The verdicts.
const (
	Confirmed Verdict = "confirmed"
	// RightlyFailed orders failed for a reason that the chain's history bears out.
	RightlyFailed Verdict = "rightly_failed"
	WronglyFailed Verdict = "wrongly_failed"
	// Lost orders were accepted and never ended.
	Lost Verdict = "lost"
	// Resting orders still wait, rightly, for their trigger or time.
	Resting Verdict = "resting"
	// NotSaved orders were refused or never answered, and the cluster does not have them.
	NotSaved Verdict = "not_saved"
)

// Order holds the facts of one key. Times are Unix nanoseconds, and 0 for what never happened.
type Order struct {
	Key       string
	ChainID   uint64
	Verdict   Verdict
	Reason    string // of a failure
	Exclusive bool
	Triggered bool // it has a trigger
	// Meant is the time given to Intend, or else that of the first try.
	Meant    int64
	Accepted int64
	// NotBefore and ExpiresAt are as its client set them.
	NotBefore, ExpiresAt int64
	// Includable is when the chain first held an includable transaction with the order's call.
	Includable int64
	// Included is when the canonical block with that call was made.
	Included int64
	// Ended is when Kestrel ended it, on the store's clock.
	Ended int64
	// Fee is the wei that the mined transaction paid, and LeastFee the least for which its block would have mined it.
	Fee, LeastFee uint64
	// Gas is what its call used, or 0 if that was never mined.
	Gas uint64
	// Lane and Nonce are its slot, if it has one.
	Lane         Lane
	Nonce        uint64
	Bumps, Noops int
}

// Gap is the longest that a lane stood at one nonce: from when the nonce was journaled and all before
// it were mined, until it was mined.
type Gap struct {
	Lane  Lane   `json:"lane"`
	Nonce uint64 `json:"nonce"`
	// Longest includes the time under blocking faults.
	Longest time.Duration `json:"longest"`
	// AfterFault is the longest that any of the lane's nonces was open since its signing, with no blocking fault in force. GapLimit bounds it.
	AfterFault time.Duration `json:"after_fault"`
}

// Report is the result of an audit.
type Report struct {
	// Violations counts them all, and Examples holds the first few of each rule.
	Violations int             `json:"violations"`
	ByPromise  map[Promise]int `json:"by_promise"`
	ByRule     map[string]int  `json:"by_rule"`
	Examples   []Violation     `json:"examples"`

	Verdicts map[Verdict]int `json:"verdicts"`
	Reasons  map[string]int  `json:"reasons"`
	Counts
	// Orders has every key that the record's clients submitted, in no particular order.
	Orders []Order `json:"-"`
	// Gaps has one entry for each lane. LongestGap and LongestGapAfterFault are their maxima.
	Gaps                 []Gap         `json:"gaps"`
	LongestGap           time.Duration `json:"longest_gap"`
	LongestGapAfterFault time.Duration `json:"longest_gap_after_fault"`
	// SlowestKey is the order that took longest to be includable, SlowestWait, with no blocking fault
	// in force. Orders whose own terms make them wait are left out. No promise bounds it.
	SlowestKey  string        `json:"slowest_key"`
	SlowestWait time.Duration `json:"slowest_wait"`
}

// Counts says how much evidence an audit weighed.
type Counts struct {
	Requests int `json:"requests"`
	// Logs counts the replies whose logs were compared with a receipt.
	Logs int `json:"logs"`
	// Unanswered counts the submits and cancels whose result the client could not know.
	Unanswered   int `json:"unanswered"`
	Events       int `json:"events"`
	Transactions int `json:"transactions"`
	Bumps        int `json:"bumps"`
	Noops        int `json:"noops"`
	// Carriers counts those in the journals, and Members the tries that they hold.
	Carriers int `json:"carriers,omitempty"`
	Members  int `json:"members,omitempty"`
	// Checks counts the signatures whose checks were recomputed, and Unknowable those that read another contract.
	Checks     int `json:"checks"`
	Unknowable int `json:"unknowable"`
	// StalestCheck is the longest that a checked block had been outdated when it was signed on.
	StalestCheck time.Duration `json:"stalest_check"`
}

func newReport() *Report {
	return &Report{ByPromise: map[Promise]int{}, ByRule: map[string]int{}, Verdicts: map[Verdict]int{}, Reasons: map[string]int{}}
}

// OK reports whether every promise was kept.
func (r *Report) OK() bool { return r.Violations == 0 }

// rule is one thing that a promise implies.
type rule struct {
	promise Promise
	name    string
}

func (r *Report) violate(broken rule, subject, format string, args ...any) {
	r.Violations++
	r.ByPromise[broken.promise]++
	if r.ByRule[broken.name]++; r.ByRule[broken.name] <= examplesPerRule {
		r.Examples = append(r.Examples, Violation{broken.promise, broken.name, subject, fmt.Sprintf(format, args...)})
	}
}

func (r *Report) merge(part *Report) {
	shown := maps.Clone(r.ByRule)
	for _, v := range part.Examples {
		if shown[v.Rule]++; shown[v.Rule] <= examplesPerRule {
			r.Examples = append(r.Examples, v)
		}
	}
	r.Violations += part.Violations
	addCounts(r.ByPromise, part.ByPromise)
	addCounts(r.ByRule, part.ByRule)
	addCounts(r.Verdicts, part.Verdicts)
	addCounts(r.Reasons, part.Reasons)
	r.Orders = append(r.Orders, part.Orders...)
	r.Requests += part.Requests
	r.Unanswered += part.Unanswered
	r.Events += part.Events
	r.Transactions += part.Transactions
	r.Bumps += part.Bumps
	r.Noops += part.Noops
	r.Carriers += part.Carriers
	r.Members += part.Members
	r.Checks += part.Checks
	r.Logs += part.Logs
	r.Unknowable += part.Unknowable
	r.StalestCheck = max(r.StalestCheck, part.StalestCheck)
	if part.SlowestWait > r.SlowestWait {
		r.SlowestKey, r.SlowestWait = part.SlowestKey, part.SlowestWait
	}
	for _, gap := range part.Gaps {
		r.Gaps = append(r.Gaps, gap)
		r.LongestGap = max(r.LongestGap, gap.Longest)
		r.LongestGapAfterFault = max(r.LongestGapAfterFault, gap.AfterFault)
	}
}

func addCounts[K comparable](into, from map[K]int) {
	for key, count := range from {
		into[key] += count
	}
}

func listCounts[K ~string](counts map[K]int) string {
	var parts []string
	for _, key := range slices.Sorted(maps.Keys(counts)) {
		parts = append(parts, fmt.Sprintf("%d %s", counts[key], key))
	}
	if parts == nil {
		return "none"
	}
	return strings.Join(parts, ", ")
}

// String lays the report out for people.
func (r *Report) String() string {
	var b strings.Builder
	line := func(label, format string, args ...any) {
		fmt.Fprintf(&b, "%-20s"+format+"\n", append([]any{label}, args...)...)
	}
	line("orders", "%s", listCounts(r.Verdicts))
	line("failures", "%s", listCounts(r.Reasons))
	line("requests", "%d, of which %d had no answer and %d showed logs; %d events", r.Requests, r.Unanswered, r.Logs, r.Events)
	line("transactions", "%d seen by the chains; %d fee bumps and %d no-ops journaled", r.Transactions, r.Bumps, r.Noops)
	if r.Carriers > 0 {
		line("carriers", "%d, with %d members", r.Carriers, r.Members)
	}
	line("checks", "%d recomputed, %d unknowable; the stalest block was %s out of date",
		r.Checks, r.Unknowable, r.StalestCheck.Round(time.Millisecond))
	line("longest gap", "%s, or %s outside blocking faults",
		r.LongestGap.Round(time.Millisecond), r.LongestGapAfterFault.Round(time.Millisecond))
	line("longest ready wait", "%s outside blocking faults, for %s", r.SlowestWait.Round(time.Millisecond), cmp.Or(r.SlowestKey, "no order"))
	for _, promise := range Promises {
		if count := r.ByPromise[promise]; count == 0 {
			line(string(promise), "kept")
		} else {
			line(string(promise), "BROKEN %d times", count)
		}
		for _, v := range r.Examples {
			if v.Promise == promise {
				fmt.Fprintf(&b, "  %s (1 of %d): %s: %s\n", v.Rule, r.ByRule[v.Rule], v.Subject, v.Detail)
			}
		}
	}
	return b.String()
}
