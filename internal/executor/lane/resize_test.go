package lane

import (
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// Bug 143. A contract may succeed with its estimate's gas, and skip its work.
func TestACallThatOutgrowsItsLimitIsBumpedWithAllTheGas(t *testing.T) {
	const need = callGas + 1000
	r := newRig(simulatedID)
	r.node = r.answering(chain.Unanswered)
	r.offer(1)
	r.orders[0].Spec.GasLimit = 0
	r.alter = func(q *chain.Query, a *chain.Answer) {
		if q.Kind == chain.Estimate {
			a.Number.SetUint64(need)
		} else if q.Kind == chain.Call && q.Gas < need {
			a.Status = chain.Reverted
		}
	}
	r.run(5 * time.Second)
	if bump := r.orders[0].Newest(); bump.Kind != order.FeeBump || bump.Fees.Gas != r.cfg.Policy.MaxGas {
		t.Errorf("its attempts are %+v", r.orders[0].Attempts)
	}
}

// gatedRig has signed a call with a limit of its own choice. Its contract has since come to skip its work with less gas than gate.
func gatedRig(class chain.Class, gate uint64) *rig {
	r := newRig(simulatedID)
	r.node = r.answering(class)
	r.offer(1)
	r.orders[0].Spec.GasLimit = 0
	r.alter = func(q *chain.Query, a *chain.Answer) {
		if q.Kind != chain.Simulate {
			return
		}
		a.Runs = []chain.Run{{Succeeded: true, GasUsed: 300_000}}
		if q.Series.Calls[0].Gas < gate {
			a.Runs[0].GasUsed = 30_000
		}
	}
	return r
}

func TestARecheckTriesTheGasLimitAgain(t *testing.T) {
	for _, class := range []chain.Class{chain.Acknowledged, chain.Unanswered} { // It is to be bumped, or sent again.
		r := gatedRig(class, callGas+1)
		r.run(8 * time.Second)
		attempts := r.orders[0].Attempts
		if len(attempts) < 2 || attempts[1].Kind != order.FeeBump || attempts[1].Fees.Gas != r.cfg.Policy.MaxGas {
			t.Errorf("after the answer %v, a call that now skips its work has the attempts %+v", class, attempts)
		}
	}
	r := gatedRig(chain.Acknowledged, callGas)
	r.run(8 * time.Second)
	if bump := r.orders[0].Newest(); bump.Kind != order.FeeBump || bump.Fees.Gas != callGas {
		t.Errorf("a call that still works has the attempts %+v", r.orders[0].Attempts)
	}
}

func TestABumpWhoseLimitCannotBeTriedWaitsAndThenGetsAllTheGas(t *testing.T) {
	r := gatedRig(chain.Acknowledged, callGas+1)
	r.alter = func(q *chain.Query, a *chain.Answer) {
		if q.Kind == chain.Simulate {
			*a = chain.Answer{Limit: chain.BadSeries}
		}
	}
	if r.run(simulationPatience); len(r.orders[0].Attempts) != 1 {
		t.Fatalf("it has not waited: %+v", r.orders[0].Attempts)
	}
	r.run(8 * time.Second)
	if attempts := r.orders[0].Attempts; len(attempts) < 2 || attempts[1].Fees.Gas != r.cfg.Policy.MaxGas {
		t.Errorf("its attempts are %+v", attempts)
	}
}

// Bug 172. It can be neither sent again nor signed again, which is no outage.
func TestAnOutgrownCallThatCannotPayForMoreGasGetsANoop(t *testing.T) {
	for name, limit := range map[string]func(r *rig, cost uint64){
		"max_fee": func(r *rig, cost uint64) { r.orders[0].Spec.MaxFee.SetUint64(cost) },
		"funds":   func(r *rig, cost uint64) { r.state.Lane.Balance.SetUint64(2 * cost) },
	} {
		t.Run(name, func(t *testing.T) {
			r := gatedRig(chain.Unanswered, callGas+1)
			limit(r, costOf(r.orders[0]))
			r.tell()
			r.run(5 * time.Second)
			r.node = r.answering(chain.Acknowledged)
			if r.run(40 * time.Second); !r.hasNoop(0) || !r.whys[0].MayPass() {
				t.Errorf("its attempts are %+v, for %v", r.orders[0].Attempts, r.whys)
			}
		})
	}
}

func costOf(o *order.Order) uint64 { return o.Newest().Fees.Limit() * o.Newest().Fees.Cap }

// Bug 172.
func TestAnOutgrownCallIsNotSentAgainUntilATrialPasses(t *testing.T) {
	r := gatedRig(chain.Unanswered, callGas+1)
	r.noSigner = true
	r.run(5 * time.Second)
	var runs []chain.Run
	r.alter = func(q *chain.Query, a *chain.Answer) {
		if a.Runs = runs; q.Kind == chain.Simulate && runs == nil {
			*a = chain.Answer{Limit: chain.BadSeries}
		}
	}
	r.node, r.sends = r.answering(chain.Acknowledged), 0
	if r.run(simulationPatience * 3 / 2); r.sends != 0 {
		t.Fatalf("a call that is known to skip its work was sent %d times", r.sends)
	}
	runs = []chain.Run{{Succeeded: true, GasUsed: 300_000}}
	if r.run(simulationPatience); r.sends == 0 {
		t.Error("it is not sent, though its limit is enough again")
	}
}

// Bug 172. A rate limit may refuse the runs, which come last and weigh most, and let the rest of a check through.
func TestAResendWhoseLimitCannotBeTriedWaitsAndThenGetsAllTheGas(t *testing.T) {
	for _, oneEndpoint := range []bool{false, true} {
		r := gatedRig(chain.Unanswered, callGas+1)
		r.alter = func(q *chain.Query, a *chain.Answer) {
			if a.Alone, a.Short = oneEndpoint, oneEndpoint; q.Kind == chain.Simulate {
				*a = chain.Answer{}
			}
		}
		r.run(simulationPatience / 2)
		r.node, r.sends = r.answering(chain.Acknowledged), 0
		if r.run(simulationPatience / 2); r.sends > 0 {
			t.Fatalf("one endpoint: %t, and it was sent %d times", oneEndpoint, r.sends)
		}
		r.run(8 * time.Second)
		if attempts := r.orders[0].Attempts; !oneEndpoint && (len(attempts) < 2 || attempts[1].Fees.Gas != r.cfg.Policy.MaxGas) {
			t.Errorf("its attempts are %+v", attempts)
		}
	}
}

// Bugs 172 and 223.
func TestNoCallIsSentAgainOnOneEndpointsRuns(t *testing.T) {
	for _, gate := range []uint64{callGas, callGas + 1} {
		r := gatedRig(chain.Unanswered, gate)
		gated := r.alter
		r.alter = func(q *chain.Query, a *chain.Answer) {
			if r.clock > began+simulationPatience*3/2 { // It outgrows its limit well into the outage.
				gated(q, a)
			}
			a.Alone, a.Short = true, true
		}
		r.run(2 * simulationPatience)
		r.node, r.sends = r.answering(chain.Acknowledged), 0
		r.mines = func(*order.Order) bool { return r.sends > 0 }
		if r.run(time.Minute); r.sends > 0 || len(r.orders[0].Attempts) != 1 {
			t.Errorf("a call that needs %d was sent %d times, and has %d attempts", gate, r.sends, len(r.orders[0].Attempts))
		}
	}
}

// Bug 182.
func TestALostCallWaitsWhileItsOnlyEndpointMakesNoTrial(t *testing.T) {
	for name, runs := range map[string]chain.Answer{
		"no answer": {},
		"no method": {Limit: chain.NoMethod},
		"floored":   {Status: chain.Answered, Runs: []chain.Run{{Succeeded: true, GasUsed: 30_000, Floored: true}}},
	} {
		t.Run(name, func(t *testing.T) {
			r := gatedRig(chain.Unanswered, callGas+1)
			gated, checks := r.alter, 0
			r.alter = func(q *chain.Query, a *chain.Answer) {
				if q.Kind == chain.Simulate {
					*a = runs
				}
				if q.Kind == chain.Nonce {
					checks++
				}
				a.Alone, a.Short = true, true
			}
			r.run(5 * time.Second)
			r.node, r.sends, checks = r.answering(chain.Acknowledged), 0, 0
			if r.run(2 * time.Minute); r.sends > 0 || len(r.orders[0].Attempts) != 1 || checks > 121 {
				t.Fatalf("it was sent %d times and checked %d, and its attempts are %+v", r.sends, checks, r.orders[0].Attempts)
			}
			r.alter = gated
			r.run(3 * time.Second)
			if attempts := r.orders[0].Attempts; len(attempts) < 2 || attempts[1].Fees.Gas != r.cfg.Policy.MaxGas || r.sends == 0 {
				t.Errorf("after the outage it was sent %d times, and its attempts are %+v", r.sends, attempts)
			}
		})
	}
}

// Bug 182. A first signature has the same rule.
func TestRunsOfOnlyOneOfTheEndpointsThatCheckPassNoLimit(t *testing.T) {
	r := gatedRig(chain.Acknowledged, callGas)
	gated := r.alter
	r.alter = func(q *chain.Query, a *chain.Answer) {
		gated(q, a)
		a.Alone = q.Kind == chain.Simulate
	}
	r.run(8 * time.Second)
	if attempts := r.orders[0].Attempts; len(attempts) < 2 || attempts[1].Fees.Gas != r.cfg.Policy.MaxGas {
		t.Errorf("its attempts are %+v", attempts)
	}
}
