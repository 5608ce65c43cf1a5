package lane

import (
	"slices"
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/chain/endpoint"
	"github.com/kestrel-perps/kestrel/internal/executor/check"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// control checks another call when a signed call's check comes to nothing. Trouble that others
// share is an outage, and is waited out. Trouble that they do not share is the call's own obstacle.
type control struct {
	// id is the read in flight, or zero. The last began at began, and worked means that all of it was answered in time.
	id     uint64
	began  time.Duration
	worked bool
	// turn chooses the other call. It moves on when one cannot be read either.
	turn int
}

// noteUnread takes a recheck that gave no verdict on a call. alone means that no other call was in it.
func (l *Lane) noteUnread(s *openSlot, answers []chain.Answer, alone bool) {
	c := &l.control
	// Whatever an earlier check found may no longer be so.
	if s.Barred != nil && s.Barred.Reason == order.Unincludable {
		s.Barred = nil
	}
	if !alone || slices.ContainsFunc(answers, func(a chain.Answer) bool { return a.Detail == endpoint.NotAgreed }) {
		s.unreadAt = 0
		return
	}
	if s.unreadAt != 0 && c.worked && c.began >= s.unreadAt {
		s.Barred = &order.Failure{Reason: order.Unincludable, Detail: "its check cannot be read, while those of other calls can"}
	}
	if s.unreadAt = l.now; c.id == 0 && l.head.BlockRef != (order.BlockRef{}) { // The head may have ceased to be current meanwhile.
		c.begin(l, s)
	}
}

// begin reads the check of a call other than s, if the lane knows one, and simulates a no-op, since that check may read nothing.
func (c *control) begin(l *Lane, s *openSlot) {
	var others []*order.Order
	if previous := l.line.Previous(); previous != nil {
		others = append(others, previous)
	}
	for other := range l.unmined(l.state.Mined) {
		if other != s {
			others = append(others, other.Order)
		}
	}
	var plan check.Plan
	signer := l.state.ID.Signer
	plan.Order(&order.Spec{Call: order.Call{To: signer}}, signer, l.view.NoopGas, nil)
	if len(others) > 0 {
		if o := others[c.turn%len(others)]; o.DearestCall() != nil {
			plan.Order(asSigned(o), signer, o.DearestCall().Fees.Gas, nil)
		}
	}
	c.id, c.began, c.worked = l.nextID(), l.now, false
	l.world.Read(c.id, l.head.BlockRef, plan.Queries)
}

func (c *control) answered(l *Lane, answers []chain.Answer) {
	unknown := slices.ContainsFunc(answers, func(a chain.Answer) bool { return a.Status == chain.Unknown || a.Short })
	// Endpoints that only just make the time would miss it for any call now and then.
	if c.id, c.worked = 0, !unknown && l.now-c.began < l.cfg.MaxCheckAge/2; !c.worked {
		c.turn++
	}
}
