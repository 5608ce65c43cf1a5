package lane

import (
	"bytes"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/params"
	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/executor/check"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

const highMaxGas = 25_000_000

// capRig has no gas trials. Its endpoints give these answers on the cap: to the estimates under and over it, and to the call.
func capRig(answers *[3]chain.Answer) *rig {
	r := newRig(simulatedID)
	r.confirms, r.cfg.Policy.MaxGas = true, highMaxGas
	r.alter = func(q *chain.Query, a *chain.Answer) {
		for i, asked := range check.CapQueries(q.From) {
			if bytes.Equal(q.Call.Data, asked.Call.Data) {
				*a = answers[i]
			}
		}
		if q.Kind == chain.Simulate {
			*a = chain.Answer{Limit: chain.NoMethod}
		}
	}
	r.run(time.Second)
	return r
}

func (r *rig) gasOfAnUntriedCall() uint64 {
	spec := &order.Spec{ChainID: r.cfg.Profile.ID, Call: order.Call{Data: []byte{1}}}
	r.Work(&wire.Work{Batch: r.ready.Batch + 1, Items: []wire.Item{{Order: order.ID(len(r.orders) + 1), Spec: spec}}}, r.clock)
	r.run(10 * tick)
	return r.orders[len(r.orders)-1].Newest().Fees.Gas
}

func callWith(gas uint64) chain.Answer {
	return chain.Answer{Status: chain.Answered, Agreed: true, Data: uint256.NewInt(gas).PaddedBytes(32)}
}

var passes, reverts = chain.Answer{Status: chain.Answered, Agreed: true}, chain.Answer{Status: chain.Reverted, Agreed: true}

// Bug 269.
func TestACallWithoutATrialStaysUnderACapThatTwoEndpointsShow(t *testing.T) {
	for name, c := range map[string]struct {
		answers [3]chain.Answer
		want    uint64
	}{
		"the chain's cap":     {[3]chain.Answer{passes, reverts, callWith(50_000_000)}, params.MaxTxGas},
		"no cap":              {[3]chain.Answer{passes, passes, callWith(50_000_000)}, highMaxGas},
		"one endpoint's word": {[3]chain.Answer{passes, {Status: chain.Reverted}, callWith(50_000_000)}, highMaxGas},
		"the nodes' own cap":  {[3]chain.Answer{passes, reverts, callWith(16_700_000)}, highMaxGas},
		"no estimate passes":  {[3]chain.Answer{reverts, reverts, callWith(50_000_000)}, highMaxGas},
	} {
		if gas := capRig(&c.answers).gasOfAnUntriedCall(); gas != c.want {
			t.Errorf("%s: it gets %d gas", name, gas)
		}
	}
}

func TestACapIsKeptToOnlyWhileEndpointsShowIt(t *testing.T) {
	for name, later := range map[string]chain.Answer{"it is lifted": passes, "it goes unread": {}} {
		answers := [3]chain.Answer{passes, reverts, callWith(50_000_000)}
		r := capRig(&answers)
		answers[1] = later
		if r.run(capLasts); r.gasOfAnUntriedCall() != highMaxGas {
			t.Errorf("%s, and a call still gets less than max_gas", name)
		}
	}
}
