package endpoint

import (
	"slices"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

var outages = map[string]func(*rig, *Endpoint){
	"hangs":           func(r *rig, e *Endpoint) { r.nodes[e.Place].hangs = true },
	"refuses":         func(r *rig, e *Endpoint) { r.nodes[e.Place].fails = Failed },
	"is rate-limited": func(r *rig, e *Endpoint) { r.nodes[e.Place].fails = Limited },
	"freezes":         func(r *rig, e *Endpoint) { r.nodes[e.Place].frozenAt = r.head.Number },
	"is wrong":        func(r *rig, e *Endpoint) { e.Refute("it failed", r.now) },
	"declines reads":  func(r *rig, e *Endpoint) { r.nodes[e.Place].declines = true },
}

func (r *rig) tooFew() bool {
	return slices.ContainsFunc(r.Warnings(r.now), func(w wire.Warning) bool { return w.Kind == wire.EndpointsTooFew })
}

func TestOneEndpointOfTwoDecidesNothingWhateverBecomesOfTheOther(t *testing.T) {
	for name, strike := range outages {
		r := newRig(t, &node{trip: ms}, &node{trip: 20 * ms})
		r.nodes[0].price = always(9)
		for end := r.now.Add(30 * time.Second); r.now.Before(end); r.pass(300 * ms) {
			if r.nodes[1].frozenAt == 0 {
				strike(r, r.all[1])
			}
			for _, purpose := range []Purpose{Watch, Check} {
				if a, _ := r.read(purpose, probe); believes(a, 9) && (purpose == Watch || !a.Short) {
					t.Fatalf("the other %s, and purpose %d gives %+v", name, purpose, a)
				}
			}
		}
		if !r.tooFew() || !r.warns("RPC endpoint 1 ") || r.Attested()+40 > r.head.Number && name != "is wrong" {
			t.Errorf("the other %s, block %d of %d is attested, and the warnings are %v", name, r.Attested(), r.head.Number, r.Warnings(r.now))
		}
		if a, _ := r.read(Confirm, probe); a.Status != chain.Unknown {
			t.Errorf("the other %s, and %+v is confirmed", name, a)
		}
		*r.nodes[0], *r.nodes[1] = node{trip: ms}, node{trip: 20 * ms}
		r.pass(probation + time.Second)
		if a, _ := r.read(Check, probe); !a.Agreed || r.tooFew() {
			t.Errorf("the other no longer %s, and a check gives %+v, with warnings %v", name, a, r.Warnings(r.now))
		}
	}
}

// Bug 265.
func TestADeadEndpointIsReportedWithinSecondsAndABlipIsNot(t *testing.T) {
	for name, limit := range map[string]time.Duration{"refuses": 2000 * ms, "hangs": 2500 * ms} {
		r := newRig(t, &node{trip: ms}, &node{trip: 20 * ms})
		for _, length := range []time.Duration{500 * ms, limit} {
			outages[name](r, r.all[1])
			outages["freezes"](r, r.all[1]) // It pushes no heads either.
			if r.pass(length); r.warns("RPC endpoint 1 ") != (length == limit) {
				t.Errorf("it %s for %s, and the warnings are %v", name, length, r.Warnings(r.now))
			}
			*r.nodes[1] = node{trip: 20 * ms}
			if r.pass(1500 * ms); len(r.Warnings(r.now)) > 0 {
				t.Errorf("it no longer %s, and the warnings are %v", name, r.Warnings(r.now))
			}
		}
	}
}

func TestOfThreeEndpointsOneIsNotMissed(t *testing.T) {
	for name, strike := range outages {
		r := newRig(t, &node{trip: ms}, &node{trip: 10 * ms}, &node{trip: 20 * ms})
		for range 60 {
			if r.nodes[0].frozenAt == 0 {
				strike(r, r.all[0])
			}
			r.pass(250 * ms)
			for kind, purpose := range purposes {
				if a, took := r.read(purpose, probe); !believes(a, 1) || a.Alone || took > 100*ms || r.tooFew() {
					t.Fatalf("one %s, and %s gives %+v after %s, with warnings %v", name, kind, a, took, r.Warnings(r.now))
				}
			}
		}
	}
}

func TestAnEndpointThatIsLateIsWaitedForIfTheQuorumNeedsIt(t *testing.T) {
	r := newRig(t, &node{trip: ms}, &node{trip: ms})
	r.nodes[1].trip = 300 * ms
	if a, _ := r.read(Check, probe); !a.Agreed {
		t.Errorf("%+v", a)
	}
}

func TestASeriesCountsFromOneEndpointOnlyIfAnotherSaysThatItCannotRunIt(t *testing.T) {
	p, series := newSet(2).all, &chain.Query{Kind: chain.Simulate}
	ran, cannot := &chain.Answer{Status: chain.Answered}, &chain.Answer{Limit: chain.NoMethod}
	for _, tc := range []struct {
		query  *chain.Query
		a, b   *chain.Answer
		agreed bool
	}{
		{series, ran, cannot, true}, {series, cannot, cannot, true}, {series, ran, &chain.Answer{}, false}, {series, cannot, &chain.Answer{}, false},
		{&probe, ran, &chain.Answer{Limit: chain.OutOfGas}, false},
	} {
		if a, _ := countAnswers(p, 2, tc.query, []vote[*chain.Answer]{{by: p[0], value: tc.a}, {by: p[1], value: tc.b}}, start); a.Agreed != tc.agreed || a.Short == tc.agreed {
			t.Errorf("%+v and %+v give %+v", tc.a, tc.b, a)
		}
	}
}

func TestADisputeOnFinalityIsForgottenByAProcessThatNoLongerAsks(t *testing.T) {
	r := newRig(t, &node{}, &node{})
	r.Final(r.now)
	r.Finalizes(r.all[0], block(100).BlockRef)
	r.Finalizes(r.all[1], block(50).BlockRef)
	if !r.warns("calls blocks final sooner") {
		t.Fatal("it is not shown")
	}
	if r.pass(3 * chain.SilenceLimit); len(r.Warnings(r.now)) > 0 {
		t.Error(r.Warnings(r.now))
	}
}
