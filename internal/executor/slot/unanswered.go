package slot

import (
	"cmp"
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain"
)

// So many sends in a row with no known answer are no bad luck. A no-op needs more, since the clock then starts again.
const unansweredAfter, spurnedAfter = 3, 6

// unanswered is a run of sends that got no known answer.
type unanswered struct {
	count       int
	since, last time.Duration
}

// Heard takes what a node has just said of the slot's attempt.
func (s *Slot) Heard(class chain.Class, now time.Duration) {
	s.Complaint = class
	if class == chain.Unanswered {
		s.Unheard(now)
		return
	}
	s.outlasted = class == chain.Acknowledged && s.Unanswered() && now-s.unanswered.since >= actsWithin
	s.AnsweredAt, s.unanswered, s.Ignored = now, unanswered{}, false
}

// Unheard notes a send that has got no known answer so far.
func (s *Slot) Unheard(now time.Duration) {
	s.unanswered = unanswered{count: s.unanswered.count + 1, since: cmp.Or(s.unanswered.since, now), last: now}
	s.spurned = s.spurned || !s.isCall() && !s.Sent && s.unanswered.count >= spurnedAfter
}

// Unanswered reports whether nodes keep giving no known answer for the slot.
func (s *Slot) Unanswered() bool { return !s.Sent && s.unanswered.count >= unansweredAfter }
