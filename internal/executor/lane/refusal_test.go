package lane

import (
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/core/types"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

func TestACallRefusedInUnknownWordsIsClearedWhateverCameBefore(t *testing.T) {
	for name, before := range map[string]func(r *rig){
		"nothing": func(*rig) {},
		"a revert": func(r *rig) {
			r.mines = everything
			r.offer(1)
			r.run(3 * time.Second)
			r.orders[0].Failure, r.mines = &order.Failure{Reason: order.Reverted}, func(*order.Order) bool { return false }
		},
	} {
		for _, outage := range []bool{false, true} {
			r := newRig(baseID)
			before(r)
			r.node = r.answering(chain.Unanswered)
			r.stranger = func(tx *types.Transaction) chain.Class {
				if _, err := types.Sender(types.NewLondonSigner(tx.ChainId()), tx); err != nil || outage {
					return chain.Unanswered
				}
				return chain.NoFunds
			}
			r.offer(1)
			if r.run(40 * time.Second); r.hasNoop(r.state.Lane.Mined) == outage {
				t.Errorf("after %s, with outage %v, it has %d attempts", name, outage, len(r.orders[r.state.Lane.Mined].Attempts))
			}
		}
	}
}

func TestOnlyAGasLimitUnderTheFloorGetsItsNoopAtOnce(t *testing.T) {
	for size, noop := range map[int]bool{100: false, callGas / 10: true} {
		r := newRig(ethereumID)
		refusing := r.answering(chain.BadGas)
		r.node = r.answering(chain.Unanswered)
		r.offer(1)
		r.orders[0].Spec.Call.Data, r.node = make([]byte, size), refusing
		if r.run(2 * time.Second); r.hasNoop(0) != noop {
			t.Errorf("with %d bytes, it has %d attempts", size, len(r.orders[0].Attempts))
		}
	}
}

func TestAfterARefusedGasLimitNoneAsLowIsSigned(t *testing.T) {
	r := newRig(simulatedID)
	r.node = r.answering(chain.BadGas)
	r.offer(1)
	r.node, r.mines = r.answering(chain.Acknowledged), everything
	r.run(2 * time.Second)
	r.alter = func(q *chain.Query, a *chain.Answer) {
		if q.Kind == chain.Call && q.Gas < callGas {
			*a = chain.Answer{Limit: chain.OutOfGas}
		}
	}
	for _, gas := range []uint64{callGas - 1, callGas} {
		item := wire.Item{Order: 2, Spec: &order.Spec{ChainID: simulatedID, GasLimit: gas, SkipSimulate: true}}
		r.Work(&wire.Work{Batch: r.ready.Batch + 1, Items: []wire.Item{item}}, r.clock)
		if r.run(10 * tick); (len(r.orders) == 2) != (gas == callGas) {
			t.Errorf("with a limit of %d, %d are signed", gas, len(r.orders))
		}
	}
}

// refuses has nodes refuse the lane's call in unknown words for 40 s, and say that of a stranger. It reports whether the call got a no-op.
func refuses(stranger chain.Class, progress func(r *rig) wire.Progress) bool {
	r := newRig(simulatedID)
	r.node, r.stranger = r.answering(chain.Unanswered), func(*types.Transaction) chain.Class { return stranger }
	r.offer(1)
	for range 40 {
		r.state.Progress = new(progress(r))
		r.run(time.Second)
	}
	return r.hasNoop(0)
}

func TestOtherLanesShowWhetherARefusalIsACallsOwn(t *testing.T) {
	if !refuses(chain.Unanswered, func(r *rig) wire.Progress { return wire.Progress{Taken: r.head.Number, Yields: true} }) {
		t.Error("it keeps its nonce while others are mined")
	}
	if refuses(chain.NoFunds, func(*rig) wire.Progress { return wire.Progress{Yields: true} }) {
		t.Error("it is given up while another lane is refused too")
	}
}

func TestOpenBug46ALoneCallIsClearedWhereADecoyGetsUnknownWordsToo(t *testing.T) {
	knownbug.Expect(t, 46)
	if !refuses(chain.Unanswered, func(*rig) wire.Progress { return wire.Progress{} }) {
		t.Error("it keeps its nonce")
	}
}

func TestOpenBug32NodesThatValidateAndPassNothingOnCostNoCall(t *testing.T) {
	knownbug.Expect(t, 32)
	if refuses(chain.NoFunds, func(*rig) wire.Progress { return wire.Progress{} }) {
		t.Error("it is given up")
	}
}

func TestOnAChainThatMakesNoBlockOnlyARefusalCostsACall(t *testing.T) {
	for _, halted := range []bool{false, true} {
		r := newRig(arbitrumID)
		r.cfg.Profile.Idling, r.blockAt = chain.MayIdle, r.blockAt+time.Hour
		refusing := r.answering(chain.Unanswered)
		r.node = func(nonces []order.Nonce) (chain.Sent, bool) {
			sent, _ := refusing(nonces)
			return sent, halted && len(nonces) > 0
		}
		r.stranger = func(*types.Transaction) chain.Class { return chain.NoFunds }
		r.offer(1)
		if r.run(55 * time.Second); r.hasNoop(0) == halted {
			t.Errorf("with halted %v, it has %d attempts", halted, len(r.orders[0].Attempts))
		}
	}
}
