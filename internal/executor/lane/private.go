package lane

import (
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// On a private chain, a call goes only to the relays. A relay may take a no-op for a cancellation, and never have it mined. So a no-op,
// which reveals nothing, goes to the nodes, and to every relay so that it drops the call. See journal/private-sending.md.

// Relays are the endpoints that only take transactions. Their methods are bound by the rules of a World's.
type Relays interface {
	// HasRelays reports whether this executor's file lists any.
	HasRelays() bool
	// RelayPace returns how many sends a second the lowest of their quotas takes, or zero if none is known.
	RelayPace() float64
	// HasSpareRelay reports whether one can take over from another.
	HasSpareRelay() bool
	// Relay is Send, to a relay. Only with no transactions does it ask for a pending nonce.
	Relay(id uint64, raws [][]byte, again bool)
	// Withdraw gives no-ops to every relay. It is always answered, through Lane.Withdrawn.
	Withdraw(id uint64, raws [][]byte)
}

// notePrivacy goes by the ledger too, so that it does not matter whose file lists the relays. No node's pending nonce counts what they hold.
func (l *Lane) notePrivacy() {
	b := &l.broadcast
	b.private = l.chain.Private || l.world.HasRelays()
	b.showsPool = b.showsPool && !b.private
}

// relayTrouble says why no new call may be signed, if this executor's file and the ledger differ. Another holder would send it otherwise.
func (l *Lane) relayTrouble() string {
	switch {
	case l.chain.Private == l.world.HasRelays():
		return ""
	case l.chain.Private:
		return "the chain is private, and this executor's file lists no relays"
	}
	return "its file lists relays, and the stores have yet to make the chain private, which needs version 6"
}

// forRelay reports whether a slot's attempt is next to go to a relay. A no-op that its call may yet outbid goes there first. If no relay
// answers for that either, it is an outage, and nodes that had the no-op would mine it for nothing.
func (s *openSlot) forRelay() bool {
	if s.Attempt.Kind != order.Noop {
		return true
	}
	return !s.vetted && s.Order.MayOutbidNoop() && s.Order.Failure.Reason.IsForTime()
}

// isVetted reports whether a relay has answered for a slot's attempt. One that takes a call is in no outage, whatever it says to its cancellation.
func (s *openSlot) isVetted() bool {
	if s.Attempt == nil || s.Attempt.Kind == order.Noop {
		return s.vetted
	}
	return s.AnsweredAt != 0 && !s.Unanswered() && s.Complaint != chain.Doubtful
}

// recallsWithin is how long a call may take to outbid a no-op that the relays have refused. Those may never answer for these bytes again.
const recallsWithin = 5 * time.Second

// vet takes a relay's answer for a no-op, and reports whether that may now go to the nodes.
func (l *Lane) vet(s *openSlot, class chain.Class) bool {
	if class == chain.Unanswered || class == chain.Doubtful && l.now-s.LearntAt < recallsWithin && s.HadNoChance(l.now) {
		return false
	}
	if class == chain.Acknowledged && l.now-s.LearntAt < recallsWithin && s.AwaitsRecall(l.now) {
		return false
	}
	s.Heard(chain.Acknowledged, l.now)
	s.vetted = true
	return true
}

// maySendBothWays reports whether calls and no-ops may leave together. A sequencer takes nonces only in turn. And while relays may be in
// an outage, a node that took a later no-op would hide that from the clock.
func (l *Lane) maySendBothWays() bool {
	first := l.slots[l.state.Mined]
	if first == nil || !l.cfg.Profile.Replacement || l.cfg.Profile.HoldsSends() {
		return false
	}
	return !first.forRelay() || first.isVetted() && !first.HadNoChance(l.now)
}

func (tx sentTx) forRelay() bool { return !tx.ahead && tx.openSlot.forRelay() }

// dispatch sends each transaction its own way. Those that do not go as the first does leave in a send beside next.
func (l *Lane) dispatch(next *send, raws [][]byte, again bool) {
	if len(raws) == 0 || !l.broadcast.private {
		l.world.Send(next.id, raws, again)
		return
	}
	txs := next.txs
	next.txs, next.relayed = nil, txs[0].forRelay()
	beside := &send{at: next.at, patience: next.patience, relayed: !next.relayed}
	var nextRaws, besideRaws [][]byte
	for i, tx := range txs {
		if tx.forRelay() == next.relayed {
			next.txs, nextRaws = append(next.txs, tx), append(nextRaws, raws[i])
		} else {
			beside.txs, besideRaws = append(beside.txs, tx), append(besideRaws, raws[i])
		}
	}
	l.sendPrivately(next, nextRaws, again)
	if len(besideRaws) > 0 {
		beside.id, l.broadcast.beside = l.nextID(), beside
		l.sendPrivately(beside, besideRaws, false)
	}
}

func (l *Lane) sendPrivately(s *send, raws [][]byte, again bool) {
	if s.relayed {
		l.world.Relay(s.id, raws, again)
		return
	}
	l.broadcast.withdrawals[s.id] = s.txs
	l.world.Withdraw(s.id, raws)
	l.world.Send(s.id, raws, again)
}

// Withdrawn takes the answer to a Withdraw: whether every relay has answered for all of it.
func (l *Lane) Withdrawn(id uint64, everywhere bool) {
	for _, s := range l.broadcast.withdrawals[id] {
		if everywhere && s.ahead && s.Attempt == s.offered {
			s.displacement.withdrawn = true
		}
	}
	delete(l.broadcast.withdrawals, id)
}
