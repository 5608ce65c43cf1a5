package lane

import (
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/core/types"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/order"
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

func TestAGasLimitThatNodesRefuseDoesNotHoldItsLane(t *testing.T) {
	for name, c := range map[string]struct {
		answer chain.Answer
		noops  bool
	}{
		"endpoints agree that it is too low": {chain.Answer{Limit: chain.OutOfGas, Agreed: true}, true},
		"only one says so":                   {chain.Answer{Limit: chain.OutOfGas}, false},
		"they find it enough":                {chain.Answer{Status: chain.Answered, Agreed: true}, false},
	} {
		r := newRig(ethereumID)
		r.node, r.confirmed = r.answering(chain.BadGas), &c.answer
		r.offer(3)
		r.run(time.Second / 2)
		if got := []bool{r.hasNoop(0), r.hasNoop(1), r.hasNoop(2)}; slices.Contains(got, !c.noops) {
			t.Errorf("%s: the no-ops are %v", name, got)
		}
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
