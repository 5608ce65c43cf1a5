package endpoint

import (
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain"
)

func TestAnEndpointWhoseCapOnGasHoldsOrdersIsNamed(t *testing.T) {
	for size, named := range map[int]bool{2: true, 3: false} {
		r := newRig(t, []*node{{trip: ms}, {trip: ms}, {trip: ms}}[:size]...)
		for range 12 {
			r.pass(time.Second)
			reading := r.Read(Check, r.head.BlockRef, []chain.Query{{Kind: chain.Estimate}}, maxAge, r.now)
			for _, e := range r.all {
				answer := chain.Answer{Status: chain.Answered}
				if e.Place == 0 {
					answer = chain.Answer{Limit: chain.OutOfGas}
				}
				reading.Parts[0].Enter(&Try{Endpoint: e, Leads: true}, []int{0}, []chain.Answer{answer}, r.now)
			}
			reading.Answers(make([]chain.Answer, 1), r.now)
		}
		if r.tooFew() != named || r.warns("RPC endpoint 0 runs out of gas") != named || r.Attested() != r.head.Number {
			t.Errorf("of %d endpoints, the warnings are %v", size, r.Warnings(r.now))
		}
		if r.pass(3 * chain.SilenceLimit); r.tooFew() {
			t.Error("the warning outlasts its cause")
		}
	}
}

func TestAnEndpointThatKeepsLackingABlocksReceiptsIsNamed(t *testing.T) {
	for _, lasts := range []bool{true, false} {
		r := newRig(t, &node{trip: ms, noReceipts: lasts}, &node{trip: 5 * ms}, &node{trip: 5 * ms})
		b := r.Blocks(r.head.Number-1, r.head.Number-1, false, r.now)
		tries, _, _ := b.Step(r.now)
		b.End(tries[0], Declined, r.now)
		if r.pass(chain.SilenceLimit + 2*receiptsExamGap); r.warns("RPC endpoint 0 has given no receipts") != lasts {
			t.Errorf("its fault lasts: %v, and the warnings are %v", lasts, r.Warnings(r.now))
		}
		r.nodes[0].noReceipts = false
		if r.pass(2 * receiptsExamGap); len(r.Warnings(r.now)) > 0 {
			t.Errorf("once it is mended, the warnings are %v", r.Warnings(r.now))
		}
	}
}

func TestCallsThatGetAllTheGasForWantOfRunsAreWarnedOf(t *testing.T) {
	const block = 30_000_000
	r := newRig(t, &node{trip: ms}, &node{trip: ms})
	var call chain.Query
	warnsAfter := func(gas uint64, answer chain.Answer) bool {
		call.Gas = gas
		series := &chain.Series{Calls: []chain.Query{call}, BlockGas: block}
		reading := r.Read(Check, r.head.BlockRef, []chain.Query{{Kind: chain.Simulate, Series: series}}, maxAge, r.now)
		for _, e := range r.all {
			reading.Parts[0].Enter(&Try{Endpoint: e, Leads: true}, []int{0}, []chain.Answer{answer}, r.now)
		}
		reading.Answers(make([]chain.Answer, 1), r.now)
		return r.warns("all of max_gas")
	}
	refused := chain.Answer{Limit: chain.BadSeries}
	if call.Call.Value.SetAllOne(); warnsAfter(block/2, refused) {
		t.Error("the endpoints are blamed for a value that nobody can pay")
	}
	if call.Call.Value.SetOne(); !warnsAfter(block/2, refused) || warnsAfter(block/2, chain.Answer{Status: chain.Answered, Runs: []chain.Run{{}}}) {
		t.Errorf("for a value that can be paid, the warnings are %v", r.Warnings(r.now))
	}
	lacking := chain.Answer{Limit: chain.NoMethod}
	if warnsAfter(block/largeShare, lacking) || !warnsAfter(block/2, lacking) || warnsAfter(block/2, chain.Answer{Status: chain.Answered, Runs: []chain.Run{{}}}) {
		t.Errorf("the warnings are %v", r.Warnings(r.now))
	}
	if !warnsAfter(block/2, chain.Answer{Status: chain.Answered, Runs: []chain.Run{{Succeeded: true, Floored: true}}}) {
		t.Error("a call at the floor for its data is not warned of")
	}
}

func TestAFeeOracleThatIsRefusedIsWarnedOf(t *testing.T) {
	r := newRig(t, &node{trip: ms}, &node{trip: ms})
	warnsAfter := func(simulation, oracle chain.Status) bool {
		for range 5 {
			r.pass(time.Second)
			reading := r.Read(Check, r.head.BlockRef, append(chain.SurchargeQueries(), chain.Query{Kind: chain.Estimate}), maxAge, r.now)
			answers := []chain.Answer{{Status: oracle}, {Status: oracle}, {Status: oracle}, {Status: simulation}}
			for _, e := range r.all {
				reading.Parts[0].Enter(&Try{Endpoint: e, Leads: true}, []int{0, 1, 2, 3}, answers, r.now)
			}
			reading.Answers(make([]chain.Answer, len(answers)), r.now)
		}
		return r.warns("fee oracle")
	}
	if warnsAfter(chain.Unknown, chain.Unknown) || !warnsAfter(chain.Answered, chain.Unknown) || warnsAfter(chain.Answered, chain.Answered) {
		t.Errorf("the warnings are %v", r.Warnings(r.now))
	}
}

func TestAnEndpointThatObeysNoOverridesIsNamed(t *testing.T) {
	r := newRig(t, &node{trip: ms}, &node{trip: ms})
	for _, obeyed := range []bool{false, true} {
		for range 12 {
			r.pass(time.Second)
			r.all[1].NoteOverrides(obeyed, r.now, r.now)
		}
		if r.warns("endpoint 1 has obeyed no state override") == obeyed {
			t.Errorf("the warnings are %v", r.Warnings(r.now))
		}
	}
}
