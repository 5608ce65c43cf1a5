package slot

import (
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// A relay that has refused some bytes may acknowledge them ever after, and never pass them on. Only other bytes can ask it again.
// See journal/bug-233-acknowledged-after-refusal.md.

// doubtful is a run of attempts that a relay has acknowledged only after it refused them.
type doubtful struct {
	attempts int
	// last is the newest of them, which was first acknowledged at a time.
	last *order.Attempt
	at   time.Duration
	// inherited is the attempt that this holder found, if the last one was in such a run.
	inherited *order.Attempt
}

// inheritDoubts goes on with the last holder's run. Only that one knew which bytes the relays had refused.
func (l *Line) inheritDoubts(slots []*Slot, saved *wire.Stall, v *View) {
	for _, s := range slots {
		s.doubtful = doubtful{attempts: saved.Doubtful, last: s.Attempt, at: v.Now, inherited: s.Attempt}
		s.Complaint, s.raisedAt = chain.Doubtful, 0 // A doubtful call is raised too.
	}
	l.heard.age, l.dueAt, l.takenAt = min(saved.Taken, l.inTouch.age), v.Now, 0
}

// asksAgain reports whether the first call has just been signed anew, and the relays have yet to say whether they take that.
func (l *Line) asksAgain(v *View) bool {
	s := l.first
	return s.doubtful.attempts > 0 && s.Attempt != s.doubtful.last && s.isCall() && v.Now-s.LearntAt < actsWithin
}

// FromRelay returns what a relay's answer for the slot's attempt is worth.
func (s *Slot) FromRelay(class chain.Class) chain.Class {
	if class == chain.Acknowledged && s.Attempt == s.doubtful.inherited {
		return chain.Doubtful
	}
	return class
}

func (d *doubtful) note(class chain.Class, attempt *order.Attempt, now time.Duration) {
	switch {
	case class != chain.Doubtful:
		*d = doubtful{}
	case attempt != d.last:
		*d = doubtful{attempts: d.attempts + 1, last: attempt, at: now}
	}
}

// lasts reports whether it is no stray error, so that a higher tip would only use up the slot's attempts.
func (d *doubtful) lasts() bool { return d.attempts > 1 }

// needsOtherBytes reports whether a doubtful call is to be signed anew: its lane has moved since, or it is about to be given up.
func (l *Line) needsOtherBytes(s *Slot, v *View) bool {
	if s.Complaint != chain.Doubtful || !s.isCall() || len(s.Order.Attempts) >= order.MaxCallAttempts-spareAttempts {
		return false
	}
	isDue := s == l.first && l.isDue(s, v)
	return s.doubtful.at < l.movedAt || isDue && s.doubtful.at <= l.dueAt
}
