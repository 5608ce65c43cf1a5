package slot

import (
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// A relay that has refused some bytes may acknowledge them ever after, and never pass them on. Only other bytes can ask it again.
// See journal/bug-233-acknowledged-after-refusal.md.

// doubtful is a run of attempts that a relay has acknowledged only after it refused them.
type doubtful struct {
	attempts int
	// last is the newest of them, which was first acknowledged at a time.
	last *order.Attempt
	at   time.Duration
}

func (d *doubtful) note(class chain.Class, attempt *order.Attempt, now time.Duration) {
	switch {
	case class != chain.Doubtful:
		*d = doubtful{}
	case attempt != d.last:
		*d = doubtful{d.attempts + 1, attempt, now}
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
	return s.doubtful.at < l.movedAt || isDue && s.doubtful.at < l.dueAt
}
