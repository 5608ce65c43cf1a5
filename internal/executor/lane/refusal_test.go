package lane

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/core/types"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

func ofCalls(tx *types.Transaction) bool { return tx.Gas() == callGas }

func onlyNoops(o *order.Order) bool { return o.Newest().Kind == order.Noop }

// afterACall is a lane that has had one call mined.
func afterACall(chainID uint64) *rig {
	r := newRig(chainID)
	r.mines = everything
	r.offer(1)
	r.run(13 * time.Second)
	r.mines = func(o *order.Order) bool { return r.slots[o.Nonce].Sent }
	return r
}

// refusesAllButTheNoop has nodes that take the next call's own no-op, and refuse whatever is ahead of its turn.
func (r *rig) refusesAllButTheNoop() {
	refused := r.state.Lane.Next
	r.refuses = func(tx *types.Transaction) bool {
		nonce := order.Nonce(tx.Nonce())
		return nonce > r.state.Lane.Mined || nonce == refused && ofCalls(tx)
	}
}

// Bug 46.
func TestACallRefusedInUnknownWordsIsClearedWhateverCameBefore(t *testing.T) {
	for name, before := range map[string]func(uint64) *rig{
		"nothing": newRig,
		"a call":  afterACall,
		"a revert": func(chainID uint64) *rig {
			r := afterACall(chainID)
			r.orders[0].Failure = &order.Failure{Reason: order.Reverted}
			return r
		},
	} {
		for _, chainID := range []uint64{simulatedID, baseID, ethereumID} {
			r := before(chainID)
			nonce := r.state.Lane.Next
			r.mines, r.refuses = onlyNoops, ofCalls
			r.offer(1)
			if r.run(50 * time.Second); r.state.Lane.Mined <= nonce {
				t.Errorf("on chain %d after %s, it has %d attempts", chainID, name, len(r.orders[nonce].Attempts))
			}
		}
	}
}

func TestSendsThatGetNoReplyCostNoNoop(t *testing.T) {
	for _, chainID := range []uint64{simulatedID, baseID, ethereumID} {
		for _, hangs := range []bool{false, true} {
			r := afterACall(chainID)
			working, silent := r.node, r.answering(chain.Unanswered)
			r.node = func(nonces []order.Nonce) (chain.Sent, bool) {
				sent, _ := silent(nonces)
				return sent, hangs && len(nonces) > 0
			}
			r.offer(5)
			if r.run(10 * time.Minute); len(r.whys) > 0 || r.ready.Room != 0 {
				t.Fatalf("chain %d: the no-ops are %v, and the lane says %+v", chainID, r.whys, r.ready)
			}
			r.node = working
			r.run(30 * time.Second)
			r.ran(t)
		}
	}
}

// Bug 32. Such an outage looks like a refusal of the first call, until nodes refuse its no-op too. Only one that ends
// just as a no-op is due has that mined.
func TestACallOutbidsANoopThatNodesRefuseToo(t *testing.T) {
	for _, chainID := range []uint64{simulatedID, baseID, arbitrumID, ethereumID} {
		outages, delayed := 0, 0
		for lasting := 40 * time.Second; lasting < 190*time.Second; lasting += 3700 * time.Millisecond {
			r := afterACall(chainID)
			r.refuses = func(tx *types.Transaction) bool { return tx.Nonce() > 0 }
			r.offer(3)
			r.run(lasting)
			r.refuses = nil
			if r.run(15 * time.Second); len(r.whys) != 1 || r.whys[1] != order.Unincludable || r.state.Lane.Mined != 4 {
				t.Fatalf("chain %d, for %s: %d are mined, and the no-ops are %v", chainID, lasting, r.state.Lane.Mined, r.whys)
			}
			if outages++; r.hasNoop(1) {
				delayed++
			}
		}
		if t.Logf("chain %d: %d of %d outages end with the no-op mined", chainID, delayed, outages); delayed > outages/10 {
			t.Fail()
		}
	}
}

func TestAnOutageThatOutlastsTheAttemptsCostsOnlyTheFirstCall(t *testing.T) {
	r := afterACall(simulatedID)
	r.refuses = func(*types.Transaction) bool { return true }
	r.offer(3)
	r.run(20 * time.Minute)
	r.refuses = nil
	if r.run(10 * time.Second); len(r.whys) != 1 || r.state.Lane.Mined != 4 {
		t.Errorf("%d are mined, and the no-ops are %v", r.state.Lane.Mined, r.whys)
	}
}

// Its no-op would end its order.
func TestACallFromBeforeVersion6IsKeptThroughAnOutage(t *testing.T) {
	for name, refuses := range map[string]func(*types.Transaction) bool{
		"its own refusal": func(tx *types.Transaction) bool { return tx.Nonce() > 0 && ofCalls(tx) },
		"an outage":       func(*types.Transaction) bool { return true },
	} {
		r := afterACall(simulatedID)
		r.refuses = refuses
		r.offer(1)
		r.orders[1].SignedIn = 0
		if r.run(24 * time.Second); r.hasNoop(1) {
			t.Errorf("%s: it is given up early", name)
		}
		if r.run(35 * time.Second); r.hasNoop(1) == (name == "an outage") {
			t.Errorf("%s: it has %d attempts", name, len(r.orders[1].Attempts))
		}
	}
}

// The leader then gives the lane to another.
func TestAHolderWhoseSendsAllFailSaysSo(t *testing.T) {
	r := newRig(simulatedID)
	r.node = r.answering(chain.Unanswered)
	r.offer(1)
	if r.run(10 * time.Second); r.ready.Health != wire.ChainUnreachable {
		t.Errorf("it says %+v", r.ready)
	}
}

func TestALineOfRefusedCallsIsClearedTogether(t *testing.T) {
	r := newRig(simulatedID)
	r.mines, r.refuses = onlyNoops, ofCalls
	r.offer(200)
	if r.run(time.Minute); r.state.Lane.Mined < r.state.Lane.Next {
		t.Errorf("after 60 s, %d of %d are cleared", r.state.Lane.Mined, r.state.Lane.Next)
	}
}

func TestACallThatSpoilsWholeSendsCostsNoOther(t *testing.T) {
	r := newRig(simulatedID)
	r.wholeSends, r.refuses = true, func(tx *types.Transaction) bool { return tx.Nonce() == 2 && ofCalls(tx) }
	r.mines = func(o *order.Order) bool { return r.slots[o.Nonce].Sent }
	r.offer(4)
	r.run(time.Minute)
	for nonce := range order.Nonce(4) {
		if r.hasNoop(nonce) != (nonce == 2) || nonce >= r.state.Lane.Mined {
			t.Errorf("nonce %d has %d attempts, and %d are mined", nonce, len(r.orders[nonce].Attempts), r.state.Lane.Mined)
		}
	}
}

// A sequencer keeps none of the calls behind a refused one, so each is sent over and over, and some sends fail by chance.
func TestFlakySendsCostNoCallBehindARefusedOne(t *testing.T) {
	r, chance := newRig(arbitrumID), rand.New(rand.NewPCG(1, 0))
	r.node = func(nonces []order.Nonce) (sent chain.Sent, _ bool) {
		for _, nonce := range nonces {
			if sent.Classes = append(sent.Classes, chain.NonceGap); nonce == r.state.Lane.Mined {
				sent.Classes[len(sent.Classes)-1] = chain.Acknowledged
			}
		}
		sent.HasPending, sent.Pending = len(nonces) == 0, r.state.Lane.Mined
		return sent, false
	}
	r.refuses = func(tx *types.Transaction) bool { return ofCalls(tx) && (tx.Nonce() == 0 || chance.IntN(3) == 0) }
	r.mines = func(o *order.Order) bool { return r.slots[o.Nonce].Sent }
	r.offer(50)
	r.run(90 * time.Second)
	if len(r.whys) != 1 || !r.hasNoop(0) {
		t.Errorf("the no-ops are %v", r.whys)
	}
}

func TestSoundCallsRunWhereNodesRefuseWhateverIsAheadOfItsTurn(t *testing.T) {
	r := afterACall(simulatedID)
	r.refusesAllButTheNoop()
	r.offer(3)
	if r.run(40 * time.Second); len(r.whys) != 1 || !r.hasNoop(1) || r.state.Lane.Mined < 4 {
		t.Errorf("%d are mined, and the no-ops are %v", r.state.Lane.Mined, r.whys)
	}
}

// Such nodes go on refusing the next call until they have seen the block with the no-op.
func TestACallBehindARefusedOneOutlastsNodesThatLag(t *testing.T) {
	r := afterACall(simulatedID)
	var seen uint64 = 1
	minedAt := r.clock
	r.refuses = func(tx *types.Transaction) bool {
		if mined := uint64(r.state.Lane.Mined); mined == seen {
			minedAt = r.clock
		} else if r.clock-minedAt > 3*time.Second {
			seen = mined
		}
		return tx.Nonce() > seen || tx.Nonce() == 1 && ofCalls(tx)
	}
	r.offer(2)
	if r.run(70 * time.Second); !r.hasNoop(1) || r.hasNoop(2) || r.state.Lane.Mined < 3 {
		t.Errorf("%d are mined, and the no-ops are %v", r.state.Lane.Mined, r.whys)
	}
}

func TestARefusedCallIsClearedAfterASpellOfFlakySends(t *testing.T) {
	for _, chainID := range []uint64{simulatedID, baseID, ethereumID} {
		for _, spell := range []time.Duration{30 * time.Second, 5 * time.Minute} {
			r := newRig(chainID)
			mended := r.clock + spell
			r.refuses = func(tx *types.Transaction) bool {
				return ofCalls(tx) || r.clock < mended && r.clock%(5*time.Second) < time.Second
			}
			r.offer(1)
			if r.run(spell + 48*time.Second); !r.hasNoop(0) {
				t.Errorf("on chain %d after %s it keeps its nonce", chainID, spell)
			}
		}
	}
}
