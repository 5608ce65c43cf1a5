package lane

import (
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/params"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/chain/endpoint"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

func (r *rig) setMode(mode order.Mode) {
	r.state.Chain.Mode = mode
	r.tell()
}

// ran requires that every slot was mined, and that none had a no-op.
func (r *rig) ran(t *testing.T) {
	t.Helper()
	for nonce, o := range r.orders {
		if r.hasNoop(o.Nonce) || o.Nonce >= r.state.Lane.Mined {
			t.Fatalf("nonce %d did not run: it has %d attempts, and the last is a %s", nonce, len(o.Attempts), o.Newest().Kind)
		}
	}
}

// spoil has every simulation that matches go unanswered.
func spoil(detail string, matches func(q *chain.Query) bool) func(*chain.Query, *chain.Answer) {
	return func(q *chain.Query, a *chain.Answer) {
		if q.Kind == chain.Call && matches(q) {
			*a = chain.Answer{Detail: detail}
		}
	}
}

func ofOrders(q *chain.Query) bool { return q.Gas == callGas }

func TestTimeInWhichALaneCannotActCostsNoCall(t *testing.T) {
	outages := map[string]func(r *rig){
		"a pause":            func(r *rig) { r.setMode(order.Paused) },
		"no signer":          func(r *rig) { r.noSigner = true },
		"no read is served":  func(r *rig) { r.mostQueries = -1 },
		"checks are slow":    func(r *rig) { r.slowChecks = true },
		"no check is agreed": func(r *rig) { r.alter = spoil(endpoint.NotAgreed, ofOrders) },
		"no call can be run": func(r *rig) { r.alter = spoil("busy", func(*chain.Query) bool { return true }) },
		"no head":            func(r *rig) { r.noHead = true },
	}
	needs := map[string]func(r *rig){
		"the base fee rises": func(r *rig) {
			r.head.BaseFee = r.orders[0].Newest().Fees.Cap * 11 / 10
			r.mines = func(o *order.Order) bool { return o.Newest().Fees.Cap >= r.head.BaseFee }
		},
		"miners want a higher tip": func(r *rig) {
			least := 3 * r.orders[0].Newest().Fees.Tip
			r.mines = func(o *order.Order) bool { return o.Newest().Fees.Tip >= least }
		},
		"nodes lose their pools": func(r *rig) {
			r.node, r.sends = r.answering(chain.Acknowledged), 0
			r.mines = func(*order.Order) bool { return r.sends >= len(r.orders) }
		},
	}
	for _, chainID := range []uint64{simulatedID, baseID, ethereumID} {
		for outage, begin := range outages {
			for need, arise := range needs {
				t.Run(newRig(chainID).cfg.Profile.BlockTime.String()+"/"+outage+"/"+need, func(t *testing.T) {
					r := newRig(chainID)
					r.state.Lane.Balance.SetUint64(10 * params.Ether)
					r.tell()
					r.offer(3)
					begin(r)
					arise(r)
					r.run(100 * time.Second)
					r.noSigner, r.slowChecks, r.noHead, r.mostQueries, r.alter = false, false, false, 0, nil
					r.setMode(order.Active)
					r.run(time.Minute)
					r.ran(t)
				})
			}
		}
	}
}

func TestALaneThatCannotActSaysSoAndThenClearsItsGap(t *testing.T) {
	r := newRig(simulatedID)
	r.offer(2)
	r.alter = spoil(endpoint.NotAgreed, ofOrders)
	if r.run(100 * time.Second); r.hasNoop(0) || r.ready.Health != wire.Stuck || r.ready.Detail != "nonce 0: it waits for a check or a signature" {
		t.Fatalf("it has %d attempts, and the lane says %+v", len(r.orders[0].Attempts), r.ready)
	}
	r.alter = nil
	if r.run(30 * time.Second); !r.hasNoop(0) {
		t.Fatal("the call still blocks its lane")
	}
}

func TestACallWhoseCheckAloneCannotBeReadIsGivenUp(t *testing.T) {
	own := common.Address{1}
	for _, calls := range []int{1, 3} {
		for detail, givenUp := range map[string]bool{"out of memory": true, endpoint.NotAgreed: false} {
			r := newRig(simulatedID)
			r.offer(calls)
			r.orders[0].Spec.Call.To = own
			r.alter = spoil(detail, func(q *chain.Query) bool { return q.Call.To == own })
			if r.run(35 * time.Second); r.hasNoop(0) != givenUp {
				t.Errorf("of %d calls, with %q, the first has %+v", calls, detail, r.orders[0].Attempts)
			}
		}
	}
}

func TestEndpointsThatLackWhatAConditionNeedsCostNoCall(t *testing.T) {
	view := common.Address{1}
	r := newRig(simulatedID)
	r.offer(3)
	for _, o := range r.orders {
		o.Spec.Preconditions = []order.Condition{{Probe: order.Probe{To: view}}}
	}
	r.alter = func(q *chain.Query, a *chain.Answer) {
		if q.Call.To == view {
			*a = chain.Answer{Limit: chain.NoMethod, Agreed: true}
		}
	}
	if r.run(2 * time.Minute); len(r.whys) > 0 {
		t.Errorf("the no-ops are %v", r.whys)
	}
}

func TestAPauseHoldsCallsThatNodesHaveLost(t *testing.T) {
	for _, chainID := range []uint64{simulatedID, baseID} {
		r := newRig(chainID)
		r.offer(3)
		r.setMode(order.Paused)
		forgetful, sent := r.answering(chain.Acknowledged), map[order.Nonce]bool{}
		r.node = func(nonces []order.Nonce) (chain.Sent, bool) {
			for _, nonce := range nonces {
				sent[nonce] = true
			}
			return forgetful(nonces)
		}
		if r.run(time.Minute); len(sent) > 0 {
			t.Fatalf("chain %d: it sent %v", chainID, sent)
		}
		// Some pool may still hold the cancelled call, so its no-op goes out.
		r.cancel(2)
		if r.run(time.Minute); len(sent) != 1 || !sent[2] || r.hasNoop(0) || r.hasNoop(1) {
			t.Fatalf("chain %d: it sent %v, and the first has %+v", chainID, sent, r.orders[0].Attempts)
		}
		r.setMode(order.Active)
		if r.run(5 * time.Second); len(sent) != 3 {
			t.Fatalf("chain %d: after the pause it sent %v", chainID, sent)
		}
	}
}

func TestTakeoversCountNoTimeOfAnOutage(t *testing.T) {
	r := newRig(simulatedID)
	r.offer(1)
	r.noSigner, r.stores = true, new(wire.Stall)
	for range 12 {
		r.run(10 * time.Second)
		r.Lane, r.replies, r.state.Progress = New(r.cfg, r), nil, &wire.Progress{Stall: new(*r.stores)}
		r.tell(r.orders...)
	}
	r.noSigner = false
	if r.run(15 * time.Second); r.hasNoop(0) {
		t.Fatal("it is given up before its 25 s")
	}
	if r.run(15 * time.Second); !r.hasNoop(0) {
		t.Fatal("it still blocks its lane")
	}
}

func TestACallThatTheOnlySignerLeftForbidsIsGivenUp(t *testing.T) {
	r := newRig(simulatedID)
	r.offer(1)
	r.forbidsBumps = true
	if r.run(30 * time.Second); !r.hasNoop(0) {
		t.Fatal("it still blocks its lane")
	}
}

// Bug 32.
func TestCallsWhoseContractAloneCannotBeCheckedAreGivenUp(t *testing.T) {
	own := common.Address{1}
	for name, answer := range map[string]chain.Answer{
		"no endpoint reads it":       {Detail: "refused"},
		"it passes on only one":      {Status: chain.Answered, Short: true},
		"it reverts on the only one": {Status: chain.Reverted, Short: true},
	} {
		r := newRig(simulatedID)
		r.offer(2)
		r.orders[0].Spec.Call.To, r.orders[1].Spec.Call.To, r.state.Progress = own, own, &wire.Progress{Cursor: 1}
		r.mines = onlyNoops
		r.alter = func(q *chain.Query, a *chain.Answer) {
			if q.Call.To == own {
				*a = answer
			}
		}
		if r.run(55 * time.Second); r.state.Lane.Mined != 2 {
			t.Errorf("%s: they have %d and %d attempts", name, len(r.orders[0].Attempts), len(r.orders[1].Attempts))
		}
	}
}

func TestAValueThatNoLaneCanPayIsNoOutage(t *testing.T) {
	r := newRig(simulatedID)
	r.alter = spoil("insufficient funds for gas * price + value", ofOrders)
	spec := &order.Spec{ChainID: simulatedID, GasLimit: callGas}
	spec.Call.Value.SetUint64(2 * params.Ether)
	for range 10 {
		r.Work(&wire.Work{Batch: r.ready.Batch + 1, Items: []wire.Item{{Order: 1, Spec: spec}}}, r.clock)
		if r.run(time.Second); r.ready.Health != wire.Healthy {
			t.Fatalf("the lane says %+v", r.ready)
		}
	}
}
