package lane

import (
	"cmp"
	"fmt"
	"math"
	"math/big"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/executor/slot"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// room returns how many new orders the lane can take besides those promised, with its health. A lane that is in trouble
// asks for none, so that a stuck nonce strands only what is already signed.
func (l *Lane) room(promised int) (int, wire.Health, string) {
	v := &l.view
	least := plainGas*min(v.Price(), v.Ceilings.Call) + l.cfg.Profile.L1FeeReserve
	switch b := &l.broadcast; {
	case l.head.Hash != (common.Hash{}) && l.head.Number < l.floor:
		return 0, wire.ChainUnreachable, fmt.Sprintf("the endpoints are at block %d, and the store has seen %d: they are behind, or the chain was reset", l.head.Number, l.floor)
	case !l.current:
		return 0, wire.ChainUnreachable, "no endpoint has a current head"
	case l.relayTrouble() != "":
		return 0, wire.ChainUnreachable, l.relayTrouble()
	case len(l.slots) > 0 && b.silence.lasts(l.now):
		return 0, wire.ChainUnreachable, "no endpoint answers its sends"
	case l.line.SuspectsNodes(v):
		return 0, wire.ChainUnreachable, "its endpoints answer, and take nothing new"
	case l.reads.lasts(l.now):
		return 0, wire.ChainUnreachable, "no endpoint answers its checks"
	case !l.state.Started:
		return 0, wire.Starting, ""
	case len(l.slots) < l.state.Unmined() || !b.probed:
		return 0, wire.Reconciling, "reading the open slots and the chain's nonce"
	case b.pending > max(l.state.Next, l.state.Mined):
		return 0, wire.Reconciling, fmt.Sprintf("a transaction with nonce %d is pending, which the journal does not hold", l.state.Next)
	case l.fence.refusal != "" && l.fenceRoom() > 0:
		return 0, wire.NoSigner, "the signers refuse the recovery's no-ops: " + l.fence.refusal
	case l.line.Standing == slot.Unfunded:
		return 0, wire.Unfunded, fmt.Sprintf("the balance does not cover the fees of nonce %d", l.state.Mined)
	case v.Spare <= least && len(l.slots) == 0:
		return 0, wire.Unfunded, fmt.Sprintf("a slot needs at least %s coins", order.Coins(new(big.Int).SetUint64(v.Reserve()+least)))
	case v.TooHigh() || l.line.Standing == slot.PricedOut:
		return 0, wire.FeesTooHigh, fmt.Sprintf("the base fee is %s and the tip %s, and the ceiling is %s", order.Gwei(l.head.BaseFee), order.Gwei(v.Tip(order.Normal)), order.Gwei(v.Ceilings.Call))
	case l.line.Stuck(v) || l.jam.Lasts():
		return 0, wire.Stuck, l.trouble(l.state.Mined)
	case l.unsent():
		return 0, wire.Stuck, l.trouble(b.pooled)
	}
	// Behind a rate limit or arrears, more would only wait signed, and need checking again.
	if s := l.slots[l.broadcast.reached]; s != nil && l.now-s.LearntAt > checkLifetime || l.hasArrears() {
		return 0, wire.Healthy, ""
	}
	// What is mined gives its reserve back, so a lane that is short of funds only keeps fewer slots open.
	affordable := saturated(new(less(l.spare(), l.forBumps()))) / max(l.intake.usualCost, least, 1)
	if len(l.slots) == 0 {
		affordable = max(affordable, 1)
	}
	window := l.window()
	if l.line.Outpriced(v) { // One call finds out whether that has passed.
		window = 1
	}
	room := max(min(min(int(min(affordable, math.MaxInt32)), window-len(l.slots), max(l.world.CheckRoom(), l.intake.halfway))-promised, maxBatch), 0)
	// Room is for orders, and a carrier takes many in one slot.
	if slots := l.relayRoom(); l.guarding.verified == (common.Address{}) || slots <= 0 {
		room = max(min(room, slots-promised), 0)
	}
	if usual := l.intake.usualGas*(v.Price()+v.Head.BaseFee/4) + l.cfg.Profile.L1FeeReserve; v.Spare < usual && len(l.slots) == 0 {
		// It keeps its room, for a smaller order.
		return room, wire.Unfunded, fmt.Sprintf("an order like its last needs %s coins", order.Coins(new(big.Int).SetUint64(v.Reserve()+usual)))
	}
	if l.signing.staleWrites >= missesShown {
		return room, wire.SlowChecks, cmp.Or(l.signing.trouble, "checks and signatures keep taking longer than max_check_age")
	}
	return room, wire.Healthy, l.sizingTrouble()
}

// hasArrears reports whether a plain order's transaction has outlasted its check and has yet to go out, as after a reorg.
// What is signed behind it could lapse meanwhile, and each call that does stops the lane for another block.
func (l *Lane) hasArrears() bool {
	for s := range l.unmined(l.broadcast.firstDue) {
		if !s.Sent && !s.Order.IsCarrier() && l.stamp.Wall.Sub(s.Attempt.At) > l.cfg.MaxCheckAge {
			return true
		}
	}
	return false
}

func (l *Lane) trouble(nonce order.Nonce) string {
	if s := l.slots[nonce]; s != nil && s.Sent && nonce == l.state.Mined && l.line.Hindered() {
		return fmt.Sprintf("nonce %d: it waits for a check or a signature", nonce)
	} else if s != nil {
		return fmt.Sprintf("nonce %d: %s", nonce, s.Trouble())
	}
	return ""
}
