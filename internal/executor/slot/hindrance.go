package slot

import "time"

// actsWithin is how long a lane that works may take to bump or resend a call: a back-off, a check and a signature.
const actsWithin = 2 * time.Second

// hindrance follows whether a lane can do what its first call needs. It goes by what gets done, so it covers every cause:
// no head, no signer, or checks that are slow, unanswered or disputed. Such time counts against no call.
type hindrance struct {
	// owes means that the lane has yet to do something for the call, or has no node to ask, and active that this has lasted too long.
	// It was last in order at ableAt, when the slot had so many attempts.
	owes, active bool
	ableAt       time.Duration
	attempts     int
	// until is the newest block that was made while it could not, and waived is how long that has lasted since the last block.
	until          uint64
	waived, seenAt time.Duration
}

// inheritance is what a new holder was told of its first slot, which then had so many attempts.
type inheritance struct {
	lost            time.Duration
	skips, attempts int
}

// watch brings the hindrance up to date. A no-op, or a call that is being stopped, has nothing to lose by the clock.
func (l *Line) watch(v *View) {
	h, s := &l.hindrance, l.first
	was, since, verb := h.active, h.seenAt, Decide(s, l, v).Verb
	owes := s.isLive() && (!v.Answering || (verb == Resend && !s.Suspect || verb == Replace) && s.Barred == nil && s.obstacle(v) == nil)
	switch {
	case !owes || !h.owes || len(s.Order.Attempts) != h.attempts:
		h.ableAt = v.Now
	case verb == Resend && v.Answering:
		h.ableAt = max(h.ableAt, s.AnsweredAt)
	}
	h.owes, h.attempts, h.seenAt, h.active = owes, len(s.Order.Attempts), v.Now, v.Now-h.ableAt > actsWithin
	if h.active && l.inherited != nil && l.inherited.attempts == h.attempts {
		// This holder has got nothing done, so the outage may be older than it. It takes back what it has counted.
		l.lost, l.skips = l.inherited.lost, l.inherited.skips
	}
	if was || h.active {
		h.until, h.waived = max(v.Head.Number, v.Cursor), h.waived+v.Now-since
	}
}

// Hindered reports whether the lane cannot do what its first call needs.
func (l *Line) Hindered() bool { return l.hindrance.active }
