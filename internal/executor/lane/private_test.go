package lane

import (
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/core/types"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// privateRig has a relay and nodes that are a round trip away. Blocks take the calls that the one has had, and the no-ops that the others have.
type privateRig struct {
	*rig
	t    *testing.T
	trip time.Duration
	// relayed and public are the nonces whose call, and whose no-op, has arrived.
	relayed, public map[order.Nonce]bool
	// each, unless zero, is how much of the relay's quota a transaction takes. It saves up a second's worth, and is spent until spentUntil.
	each, spentUntil time.Duration
	// isDown leaves the relay's sends without a known answer.
	isDown bool
}

func newPrivateRig(t *testing.T) *privateRig {
	r := &privateRig{rig: newRig(simulatedID), t: t, trip: 100 * time.Millisecond, relayed: map[order.Nonce]bool{}, public: map[order.Nonce]bool{}}
	r.world, r.state.Chain.Private = r, true
	r.mines = func(o *order.Order) bool { return r.public[o.Nonce] || r.relayed[o.Nonce] && !r.hasNoop(o.Nonce) }
	r.tell()
	r.run(time.Second)
	return r
}

func (*privateRig) HasRelays() bool { return true }

func (r *privateRig) Withdraw(id uint64, _ [][]byte) {
	r.after(r.trip, func() { r.Withdrawn(id, true) })
}

func (r *privateRig) Send(id uint64, raws [][]byte, _ bool) {
	sent := chain.Sent{HasPending: true, Pending: r.state.Lane.Mined}
	for _, raw := range raws {
		nonce, isNoop := decode(raw)
		if !isNoop {
			r.t.Fatalf("the call at nonce %d is sent to a node", nonce)
		}
		r.public[nonce], sent.Classes = true, append(sent.Classes, chain.Acknowledged)
	}
	r.after(r.trip, func() { r.Sent(id, sent, r.clock) })
}

func (r *privateRig) Relay(id uint64, raws [][]byte, _ bool) {
	sent := chain.Sent{Classes: make([]chain.Class, len(raws))}
	for i := 0; i < len(raws) && !r.isDown; i++ {
		if r.spentUntil = max(r.spentUntil, r.clock-time.Second); r.spentUntil+r.each > r.clock {
			sent.Withheld = len(raws) - i
			break
		}
		nonce, isNoop := decode(raws[i])
		r.relayed[nonce], sent.Classes[i], r.spentUntil = r.relayed[nonce] || !isNoop, chain.Acknowledged, r.spentUntil+r.each
	}
	r.after(r.trip, func() { r.Sent(id, sent, r.clock) })
}

func decode(raw []byte) (nonce order.Nonce, isNoop bool) {
	var tx types.Transaction
	must.Succeed(tx.UnmarshalBinary(raw))
	return order.Nonce(tx.Nonce()), tx.Gas() != callGas
}

// open has so many calls signed, which the relay takes and then loses.
func (r *privateRig) open(count int) {
	mines := r.mines
	r.mines = func(*order.Order) bool { return false }
	for range count {
		if len(r.orders) < count {
			r.offer(count - len(r.orders))
		}
	}
	r.run(2 * r.trip)
	r.mines = mines
	clear(r.relayed)
}

// Bug 980.
func TestALineOfCallsAndNoopsTakesNoRoundTripForEach(t *testing.T) {
	const count = 400
	r := newPrivateRig(t)
	r.open(count)
	for nonce := order.Nonce(0); nonce < count; nonce += 2 {
		r.cancel(nonce)
	}
	if r.run(5 * time.Second); r.state.Lane.Mined != count {
		t.Errorf("%d of %d nonces are mined", r.state.Lane.Mined, count)
	}
}
