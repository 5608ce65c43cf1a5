package bench

import (
	"encoding/json"
	"encoding/xml"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/lab/audit"
	"github.com/kestrel-perps/kestrel/internal/lab/devnet"
	"github.com/kestrel-perps/kestrel/internal/lab/perps"
	"github.com/kestrel-perps/kestrel/internal/node/config"
)

const milli = int64(time.Millisecond)

// confirmedAfter returns orders 10 ms apart, each ready and ended after the time that wait gives it.
func confirmedAfter(count int, wait func(i int64) int64) (all orders) {
	for i := range int64(count) {
		meant := (1 + 10*i) * milli
		done := meant + wait(i)
		all = append(all, audit.Order{ChainID: 1, Verdict: audit.Confirmed, Meant: meant, Includable: done, Included: done, Ended: done})
	}
	return all
}

func TestOnlyRightlyFailedOrdersEscapeTheWait(t *testing.T) {
	all := confirmedAfter(100, func(i int64) int64 { return (i + 1) * milli })
	if w := all.waits(timed); w.ReadyP50 != 50 || w.ReadyP99 != 99 || w.ReadyP999 != 100 || w.Never != 0 {
		t.Errorf("%+v", w)
	}
	all[0].Verdict, all[1].Exclusive = audit.RightlyFailed, true
	// These reached a pool, but that does not make them ready.
	all[2].Verdict, all[3].Verdict, all[4].Verdict = audit.Lost, audit.WronglyFailed, audit.NotSaved
	w := all.waits(timed)
	if w.Orders != 98 || w.Never != 3 || w.ReadyP99 != Forever || w.InclusionMax != Forever {
		t.Errorf("%+v", w)
	}
	text, err := (&Result{Waits: w}).JSON()
	var printed struct {
		P99 float64 `json:"ready_p99_ms"`
	}
	if err != nil || json.Unmarshal(text, &printed) != nil || printed.P99 != Forever {
		t.Errorf("%v: %s", err, text)
	}
}

func TestPaceIgnoresFinalityButNotABacklog(t *testing.T) {
	slowChain := confirmedAfter(1000, func(int64) int64 { return 20_000 * milli })
	if behind := slowChain.fallenBehind([]uint64{1}); behind != 0 {
		t.Errorf("slow finality counts as %s behind", behind)
	}
	halfSpeed := confirmedAfter(1000, func(i int64) int64 { return 10 * i * milli })
	if behind := halfSpeed.fallenBehind([]uint64{1}); behind != 8*time.Second {
		t.Errorf("half speed for 10 s counts as %s behind", behind)
	}
}

func TestRecoveryMustBeSeen(t *testing.T) {
	all := confirmedAfter(1000, func(i int64) int64 { return max(1, 700-i) * milli })
	if took := all.recovery(time.Unix(2, 0), time.Unix(10, 0)); took != 4000 {
		t.Errorf("it took %g ms", took)
	}
	if took := all.recovery(time.Unix(2, 0), time.Unix(5, 0)); took != Forever {
		t.Errorf("a run that ended overloaded recovered in %g ms", took)
	}
}

func TestAGoalWithoutItsFigureIsMissed(t *testing.T) {
	result := &Result{Waits: Waits{ReadyP99: 25}, Roles: map[string]Role{"store": {PeakMiB: 5000}}, Figures: Figures{"gain": 3}}
	var met []bool
	for _, g := range judge("", result, []goal{p99(25), p99(24), smallStores, atLeast("gain", 2), atLeast("gain", 4), atMost("absent", 1)}) {
		met = append(met, g.Met)
	}
	if !slices.Equal(met, []bool{true, false, false, true, false, false}) {
		t.Errorf("met: %v", met)
	}
	if part := judge("", &Part{Waits: Waits{ReadyMax: 999}}, oneSecond); !part[0].Met {
		t.Errorf("%+v", part)
	}
}

func TestTheWorstOfSeveralRunsIsOnTop(t *testing.T) {
	top := combine([]*Result{
		{Run: "a", Seconds: 2, Violations: 1, Waits: Waits{ReadyP99: 9, ReadyMax: 300}, Parts: []*Part{{Name: "<x>", Waits: Waits{ReadyP99: 250, ReadyMax: 300}}}},
		{Run: "b", Seconds: 2, Waits: Waits{ReadyP99: 12, ReadyMax: 700}, Parts: []*Part{{Name: "y", Waits: Waits{ReadyP99: 20, ReadyMax: 700}}}},
	})
	top.conclude()
	if top.ReadyP99 != 250 || top.ReadyMax != 700 || top.Worst != "y" || top.Violations != 1 || top.TargetMet || top.Err() == nil {
		t.Errorf("%+v", top)
	}
	if err := xml.Unmarshal(top.SVG(), new(any)); err != nil {
		t.Errorf("the plot is not well formed: %v", err)
	}
}

func TestAStuckNonceIsClearedByALaterOneAfterANoop(t *testing.T) {
	all, lane := confirmedAfter(1000, func(int64) int64 { return 5 * milli }), audit.Lane{ChainID: 1}
	all[10].Lane, all[10].Nonce, all[10].Verdict, all[10].Includable = lane, 7, audit.RightlyFailed, 0
	all[11].Lane, all[11].Nonce, all[11].Includable = lane, 8, all[10].Meant+3000*milli
	figures := Figures{}
	if all.measureStuck(figures, lane, 7, time.Unix(0, 0)); figures["cleared_ms"] != 3000 || figures["later_orders_p99_ms"] != 5 {
		t.Errorf("%v", figures)
	}
	if all.measureStuck(figures, lane, 9, time.Unix(0, 0)); figures["cleared_ms"] != Forever {
		t.Errorf("%v", figures)
	}
}

func TestThePlainAuditCatchesWhatItPromises(t *testing.T) {
	a := new(run).usePlainAudit()
	call := func(key string) []byte { return perps.Execute(perps.KeyHash(key), common.Address{}, 0, 1, 0) }
	for _, key := range []string{"once", "twice", "never"} {
		a.Intend(key, time.Unix(1, 0))
	}
	a.saw(slot{nonce: 1}, call("once"), 1)
	a.saw(slot{nonce: 1}, call("twice"), 1)
	var rules []string
	for _, v := range a.judge(map[common.Hash]int{perps.KeyHash("once"): 1, perps.KeyHash("twice"): 2}).Examples {
		rules = append(rules, v.Rule)
	}
	if slices.Sort(rules); !slices.Equal(rules, []string{"double_effect", "no_effect", "two_calls"}) {
		t.Errorf("it found %v", rules)
	}
}

func TestDeparturesAreAppliedAndListed(t *testing.T) {
	p, err := makePlan("T1", scenario{}, Options{})
	if err != nil || len(p.changed) != 0 {
		t.Fatalf("%v: the standard plan lists %v", err, p.changed)
	}
	p, err = makePlan("T1", scenario{}, Options{Rate: 30_000, Batch: 10, Set: map[string]string{"tuning.lease": "1s", "chain.fee_headroom": "2"}})
	file := config.File{Chains: make([]config.ChainFile, 2)}
	if err != nil || p.configure(&file) != nil || file.Tuning.Lease.Value != time.Second || *file.Chains[1].FeeHeadroom != 2 {
		t.Fatalf("%v: %+v", err, file)
	}
	for _, want := range []string{"30000 orders/s", "batches of 10", "fit 50000", "tuning.lease = 1s"} {
		if !strings.Contains(strings.Join(p.changed, "; "), want) {
			t.Errorf("%q is not among %v", want, p.changed)
		}
	}
}

func TestOptionsThatWouldBeIgnoredAreRefused(t *testing.T) {
	for want, o := range map[string]Options{
		"there is no case":   {Case: "T99"},
		"matches no part":    {Case: "t3", Only: []string{"moon"}},
		"no such setting":    {Case: "T1", Set: map[string]string{"tuning.leese": "1s"}},
		"no burst":           {Case: "T1", Orders: 5},
		"--rpc goes with":    {Case: "anvil"},
		"need --cluster":     {Case: "T1", Loaders: []string{"127.0.0.1:1"}},
		"is used as it is":   {Case: "T1", Cluster: "cluster.json", Layout: devnet.Layout{Keys: 3}},
		"a cluster of its":   {Case: "T8", Cluster: "cluster.json"},
		"choose with --only": {Case: "T11", Cluster: "cluster.json"},
		"is not a role":      {Case: "T1", CPUs: map[string]int{"stores": 2}},
	} {
		if _, err := Run(t.Context(), o); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%+v: got %v, want %q", o, err, want)
		}
	}
}
