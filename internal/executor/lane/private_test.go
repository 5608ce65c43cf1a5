package lane

import (
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/core/types"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/executor/slot"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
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
	// pace is what is known of that quota.
	pace float64
	// spare means that it stands for two relays.
	spare bool
}

func newPrivateRig(t *testing.T, chainID uint64) *privateRig {
	r := &privateRig{rig: newRig(chainID), t: t, trip: 100 * time.Millisecond, relayed: map[order.Nonce]bool{}, public: map[order.Nonce]bool{}}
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
	for i := range raws {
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
	r := newPrivateRig(t, simulatedID)
	r.open(count)
	for nonce := order.Nonce(0); nonce < count; nonce += 2 {
		r.cancel(nonce)
	}
	if r.run(5 * time.Second); r.state.Lane.Mined != count {
		t.Errorf("%d of %d nonces are mined", r.state.Lane.Mined, count)
	}
}

func (r *privateRig) RelayPace() float64 { return r.pace }

// Bug 983.
func TestALaneSignsNoMoreThanItsRelaysQuotaCarries(t *testing.T) {
	for name, c := range map[string]struct {
		each time.Duration
		pace float64
	}{"unknown": {time.Second / 5, 0}, "stated": {time.Second, 1}} {
		t.Run(name, func(t *testing.T) {
			r := newPrivateRig(t, simulatedID)
			r.each, r.pace = c.each, c.pace
			for end := r.clock + 2*time.Minute; r.clock < end; {
				r.offer(maxWindow)
			}
			if mined, least := r.state.Lane.Mined, order.Nonce(100*time.Second/c.each); len(r.whys) > 0 || mined < least {
				t.Errorf("%d calls got a no-op, and %d nonces are mined, where the quota carries over %d", len(r.whys), mined, least)
			}
		})
	}
}

// Bug 983. The relay that carried the last burst may have failed since, or begun to ration.
func TestAnEarlierBurstGivesNoRoomBeyondARelaysQuota(t *testing.T) {
	r := newPrivateRig(t, simulatedID)
	r.offer(maxWindow)
	r.offer(maxWindow)
	r.pace = 1
	if r.run(5 * time.Second); r.state.Lane.Mined != r.state.Lane.Next || r.relayRoom() > relayQueueSeconds {
		t.Errorf("%d of %d nonces are mined, and it has room for %d", r.state.Lane.Mined, r.state.Lane.Next, r.relayRoom())
	}
}

func (r *privateRig) HasSpareRelay() bool { return r.spare }

// Bug 986.
func TestARelayThatSwallowsCallsLiftsNoBound(t *testing.T) { burstBesideASwallower(t, 1) }

func TestOpenBug986ABurstFitsASpareRelayWhoseQuotaIsUnknown(t *testing.T) {
	knownbug.Expect(t, 986, "got a no-op")
	burstBesideASwallower(t, 0)
}

// burstBesideASwallower has a sound relay that takes a call a second, and one that acknowledges all the rest.
func burstBesideASwallower(t *testing.T, knownPace float64) {
	t.Helper()
	r := newPrivateRig(t, simulatedID)
	r.pace, r.spare = knownPace, true
	mines, began := r.mines, r.clock
	r.mines = func(o *order.Order) bool {
		return mines(o) && (r.public[o.Nonce] || time.Duration(o.Nonce)*time.Second <= r.clock-began)
	}
	for r.clock < began+time.Minute {
		r.offer(maxWindow)
	}
	if len(r.whys) > 0 {
		t.Errorf("%d calls got a no-op", len(r.whys))
	}
}

func TestARelayWithNoQuotaSoonGetsWholeBatches(t *testing.T) {
	r := newPrivateRig(t, simulatedID)
	r.offer(maxWindow)
	if r.run(3 * r.trip); r.ready.Room < maxWindow {
		t.Errorf("after one send it has room for %d", r.ready.Room)
	}
}

// Bug 983. The quota may shrink under a line that is signed already.
func TestNoopsDoNotQueueForARelaysQuota(t *testing.T) {
	const count = 400
	r := newPrivateRig(t, simulatedID)
	r.each = time.Second
	r.state.Lane.Next = count
	for nonce := range order.Nonce(count) {
		call := order.Attempt{Kind: order.Original, Fees: order.Fees{Gas: callGas, Tip: r.head.BaseFee, Cap: 10 * r.head.BaseFee}, Checked: r.head.BlockRef}
		spec := &order.Spec{ChainID: simulatedID, GasLimit: callGas}
		r.orders = append(r.orders, &order.Order{ID: order.ID(nonce + 1), Nonce: nonce, State: order.Sent, SignedIn: 7, Spec: spec, Attempts: []order.Attempt{call}})
	}
	r.tell(r.orders...)
	if r.run(time.Minute); r.state.Lane.Mined != count {
		t.Errorf("after a minute, %d of %d nonces are mined", r.state.Lane.Mined, count)
	}
}

// Bug 985. A repeat goes to another relay, and a call has only three such blocks.
func TestACallGoesAgainAfterAnySlowBlockThatLeavesItOut(t *testing.T) {
	r := newPrivateRig(t, ethereumID)
	r.open(1)
	r.head.GasUsed, r.state.Progress = r.head.GasLimit, &wire.Progress{Mined: r.head.Number + 1} // It seems only to queue behind our other lanes.
	if r.run(r.cfg.Profile.BlockTime); r.line.Standing != slot.Queued || !r.relayed[0] {
		t.Errorf("its standing is %v, and it has gone again: %t", r.line.Standing, r.relayed[0])
	}
}
