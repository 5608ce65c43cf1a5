package lane

import (
	"slices"
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/chain/endpoint"
	"github.com/kestrel-perps/kestrel/internal/executor/check"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// When a call's send or check gets no answer, the lane asks for something that any working node serves. If that fails too, the outage
// shows, and the call waits. Otherwise the clock runs.

const (
	// pingPeriod is how often it asks, and pingLifetime how long an answer is believed.
	pingPeriod, pingLifetime = time.Second, 3 * time.Second
	// resentWithin is the longest between two sends of a call that hangs each time.
	resentWithin = 5 * time.Second
)

// ping is one kind of such request.
type ping struct {
	// id is the last, which was made at askedAt. servedAt is when one was last served, or zero.
	id                uint64
	askedAt, servedAt time.Duration
}

func (p *ping) due(now time.Duration) bool { return p.id == 0 || now-p.askedAt >= pingPeriod }
func (p *ping) served(now time.Duration) bool {
	return p.servedAt != 0 && now-p.servedAt < pingLifetime
}

// stepSendPing sends the lane's last mined transaction again, while the first slot gets no known answer. A lane without one reads its pending nonce.
func (l *Lane) stepSendPing() {
	p, first := &l.sendPing, l.slots[l.state.Mined]
	if first == nil {
		return
	}
	unanswered := func(s *openSlot) bool { return s != nil && s.Unanswered() && l.now-s.offeredAt < resentWithin }
	first.Ignored = unanswered(first) && p.served(l.now)
	// The block that mines a no-op is judged for the next slot too, so the answer must be there by then.
	wanted := unanswered(first) || first.noopIsOut() && unanswered(l.slots[l.state.Mined+1])
	if !wanted || !l.abreast || !p.due(l.now) {
		return
	}
	var raws [][]byte
	if mined := l.lastMined(); mined != nil {
		raws = append(raws, mined.Raw(mined.Newest()))
	}
	p.id, p.askedAt = l.nextID(), l.now
	if l.broadcast.private {
		l.world.Relay(p.id, raws, false)
	} else {
		l.world.Send(p.id, raws, false)
	}
}

func (s *openSlot) noopIsOut() bool { return s.Attempt.Kind == order.Noop && s.Sent }

func (l *Lane) sendPinged(result chain.Sent) {
	served := result.HasPending || result.Refused
	if len(result.Classes) > 0 {
		// Nodes may refuse every call of a contract, mined or not. Only the no-op can tell that from an outage.
		first := l.slots[l.state.Mined]
		served = result.Classes[0] != chain.Unanswered || result.Refused && first != nil && first.MayBeRecalled()
	}
	if served {
		l.sendPing.servedAt, l.broadcast.answering, l.broadcast.silence = l.now, true, silence{}
	}
}

// lastMined returns the lane's last mined slot, if it is safe to send again. A reorg may have undone it unseen, so it must not be
// a call that was to be stopped, or one whose reason to run may be gone.
func (l *Lane) lastMined() *order.Order {
	o := l.line.Previous()
	if o == nil || o.Nonce >= l.state.Mined {
		return nil
	}
	kin := l.lineage.relate(l.head.BlockRef, l.chain.Cursor)
	if o.Newest().Kind == order.Noop || o.Failure == nil && (kin == sameBranch || kin == unlinked && !restsOnStore(o)) {
		return o
	}
	return nil
}

var unreadable = &order.Failure{Reason: order.Delayed, Detail: "the endpoints give no agreed verdict on its check, and do simulate a no-op"}

// noteUnread takes a recheck that gave no verdict on a call, and has a no-op simulated.
func (l *Lane) noteUnread(s *openSlot, answers []chain.Answer) {
	// Whatever an earlier check found may no longer be so.
	if s.Barred != nil && s.Barred.Reason == order.Delayed {
		s.Barred = nil
	}
	// Endpoints that disagree, or lack a method, are an outage that shows.
	shows := slices.ContainsFunc(answers, func(a chain.Answer) bool { return a.Detail == endpoint.NotAgreed || a.Limit == chain.NoMethod })
	if shows || s.Order.Nonce != l.state.Mined {
		return
	}
	p := &l.checkPing
	if p.served(l.now) {
		s.Barred = unreadable
	}
	if p.due(l.now) && !l.lacksCredit() && l.head.BlockRef != (order.BlockRef{}) { // The head may have ceased to be current meanwhile.
		var plan check.Plan
		signer := l.state.ID.Signer
		plan.Order(&order.Spec{Call: order.Call{To: signer}}, signer, l.view.NoopGas, nil)
		p.id, p.askedAt = l.nextID(), l.now
		l.world.Read(p.id, l.head.BlockRef, plan.Queries)
	}
}

func (l *Lane) checkPinged(answers []chain.Answer) {
	p := &l.checkPing
	failed := slices.ContainsFunc(answers, func(a chain.Answer) bool { return a.Status == chain.Unknown || a.Short })
	// Endpoints that only just make the time would miss it for any call now and then.
	if failed || l.now-p.askedAt >= l.cfg.MaxCheckAge/2 {
		p.servedAt = 0
	} else {
		p.servedAt = l.now
	}
}
