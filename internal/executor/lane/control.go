package lane

import (
	"math/bits"
	"slices"
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/chain/endpoint"
	"github.com/kestrel-perps/kestrel/internal/chain/evidence"
	"github.com/kestrel-perps/kestrel/internal/executor/check"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// control checks another call when a signed call's check comes to nothing. Trouble that others
// share is an outage, and is waited out. Trouble that they do not share is the call's own obstacle.
type control struct {
	// id is the read in flight, or zero, which began at began. workedAt is when the last to end began, if all of it was answered in time, and otherwise zero.
	id              uint64
	began, workedAt time.Duration
	// misses has a bit for each of the latest that did not work.
	misses uint16
	// other is the call that it checks, for as long as that works. turn chooses the next.
	other *order.Order
	turn  int
}

// maxControls is how many other calls take turns.
const maxControls = 8

// shutAfter returns how many checks in a row must single a call out before it is cleared with others, with no trial of its own.
// The longer a line, the likelier that some call meets a run of bad luck, and the more so where controls fail too.
func (c *control) shutAfter() int {
	const least, perMiss = 3, 2
	return least + perMiss*bits.OnesCount16(c.misses)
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
	if s.unreadAt != 0 && c.workedAt >= s.unreadAt {
		s.unreads++
		// The first call of a gap has its whole trial in which to pass. Any other may be given up at once.
		before := l.line.Previous()
		onTrial := s.Order.Nonce == l.state.Mined && (before == nil || before.Newest().Kind != order.Noop)
		if s.Shut = s.unreads >= c.shutAfter(); s.Shut || onTrial {
			s.Barred = &order.Failure{Reason: order.Unincludable, Detail: "the endpoints give no agreed verdict on its check, and do on other calls"}
		}
	}
	if s.unreadAt = l.now; c.id == 0 && l.head.BlockRef != (order.BlockRef{}) { // The head may have ceased to be current meanwhile.
		c.begin(l, s)
	}
}

// noteVerdict takes a recheck's result. One that no second endpoint bears out settles no more than none.
func (l *Lane) noteVerdict(s *openSlot, result *check.Result) {
	switch {
	case result.Passed && !l.mayRestOn(result), result.Failure.Reason != order.Undecided && s.failures.Strength == evidence.Unconfirmed:
		l.noteUnread(s, nil, true)
	case result.Passed || result.Failure.Reason != order.Undecided:
		s.unreadAt, s.unreads = 0, 0
	}
}

// begin reads the check of a call other than s, if the lane knows one, and simulates a no-op.
func (c *control) begin(l *Lane, s *openSlot) {
	others := []*order.Order{l.view.Progress.Sample, l.view.Progress.Due, l.line.Previous()}
	for open := range l.unmined(s.Order.Nonce + 1) {
		if others = append(others, open.Order); len(others) == maxControls {
			break
		}
	}
	others = slices.DeleteFunc(others, func(o *order.Order) bool { return o == nil || o.ID == s.Order.ID || o.FillsFence() })
	if (c.workedAt == 0 || c.other == nil || c.other.ID == s.Order.ID) && len(others) > 0 {
		c.other, c.turn = others[c.turn%len(others)], c.turn+1
	}
	var plan check.Plan
	signer := l.state.ID.Signer
	plan.Order(&order.Spec{Call: order.Call{To: signer}}, signer, l.view.NoopGas, nil)
	if c.other != nil {
		spec, gas := *asSigned(c.other), c.other.Spec.GasLimit
		if call := c.other.DearestCall(); call != nil {
			gas = call.Fees.Gas
		}
		spec.SkipSimulate = false
		plan.Order(&spec, signer, gas, nil)
	}
	c.id, c.began = l.nextID(), l.now
	l.world.Read(c.id, l.head.BlockRef, plan.Queries)
}

func (c *control) answered(l *Lane, answers []chain.Answer) {
	// A condition that has no value on endpoints that work is no sign of an outage.
	unknown := slices.ContainsFunc(answers, func(a chain.Answer) bool { return a.Status == chain.Unknown && !a.Valueless || a.Short })
	// Endpoints that only just make the time would miss it for any call now and then.
	if c.id, c.workedAt = 0, 0; !unknown && l.now-c.began < l.cfg.MaxCheckAge/2 {
		c.workedAt = c.began
	}
	if c.misses <<= 1; c.workedAt == 0 {
		c.misses++
	}
}
