package slot

import (
	"cmp"
	"slices"
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// So many sends in a row with no known answer are no bad luck. A no-op needs more, since the clock then starts again.
const unansweredAfter, spurnedAfter = 3, 6

// unanswered is a run of sends that got no known answer.
type unanswered struct {
	count       int
	since, last time.Duration
	// passed means that a node took a later nonce from one of them.
	passed bool
}

// Heard takes what a node has just said of the slot's attempt.
func (s *Slot) Heard(class chain.Class, now time.Duration) {
	before := s.Complaint
	s.Complaint, s.Withheld = class, false
	if class == chain.Unanswered {
		s.Unheard(now)
		return
	}
	wasSilence := s.Unanswered() && now-s.unanswered.since >= actsWithin
	s.outlasted = (class == chain.Acknowledged && (wasSilence || s.doubtful.lasts() && s.Attempt != s.doubtful.last) || class == chain.Doubtful && wasSilence) && s.HadNoChance(now)
	// A relay that refuses some repeats too errs by chance. One in an outage acknowledges them all, however slowly.
	errsByChance := class == chain.Doubtful && s.Attempt == s.doubtful.last && before == chain.Unanswered
	if class == chain.Acknowledged || errsByChance {
		s.clock.takenAt = now
	}
	s.unanswered, s.Ignored = unanswered{}, false
	if s.doubtful.note(class, s.Attempt, now); class != chain.Doubtful {
		s.AnsweredAt = now
	}
}

// Unheard notes a send that has got no known answer so far.
func (s *Slot) Unheard(now time.Duration) {
	run := &s.unanswered
	run.count, run.since, run.last = run.count+1, cmp.Or(run.since, now), now
	// In between, starting again would break the promise if it were only bad luck.
	isOutage := run.count == spurnedAfter && s.HadNoChance(now) || run.count > spurnedAfter && now-run.since >= promise-patience
	s.spurned = s.spurned || !s.isCall() && !s.Sent && isOutage
}

// HadNoChance reports whether nodes have said nothing of the slot, and taken nothing of its lane, for nearly all of its patience.
// Sends that only fail often have shorter runs, and must not start the clock again.
func (s *Slot) HadNoChance(now time.Duration) bool {
	takenAt := cmp.Or(s.AnsweredAt, s.raisedAt)
	lately := func(at time.Duration) bool { return at != 0 && now-at < patience-turn }
	return !lately(takenAt) && !lately(s.clock.takenAt)
}

// AwaitsRecall takes a relay's acknowledgement of the slot's no-op, and reports whether its call is to outbid that all the same.
// It is if relays refused an earlier no-op too and have taken nothing since: their outage has only just ended.
func (s *Slot) AwaitsRecall(now time.Duration) bool {
	wasRecalled := slices.ContainsFunc(s.Order.Attempts[firstNoop(s.Order):], func(a order.Attempt) bool { return a.Kind != order.Noop })
	if wasRecalled && !s.clock.hasTaken() {
		s.spurned, s.outlasted, s.clock.takenAt = true, true, now
	}
	return s.spurned
}

// lastRaise returns when an earlier holder last raised the call, which it does only to one that nodes had. It is zero if none did.
func (s *Slot) lastRaise(v *View) (at time.Duration) {
	for attempts, i := s.Order.Attempts, 1; i < len(attempts) && v.Wall != 0; i++ {
		if attempts[i].Kind != order.Noop && attempts[i].Fees.Tip > times(attempts[i-1].Fees.Tip, 2) {
			at = v.Now - max(v.Wall.Sub(attempts[i].At), 0)
		}
	}
	return at
}

// Passed notes that a node took a later nonce from the send in which it gave no known answer for this one.
func (s *Slot) Passed() { s.unanswered.passed = true }

// singledOut reports whether nodes keep refusing the slot in unknown words, though they take what is behind it.
func (s *Slot) singledOut() bool { return s.Unanswered() && s.unanswered.passed && s.AnsweredAt == 0 }

// Unanswered reports whether nodes keep giving no known answer for the slot.
func (s *Slot) Unanswered() bool { return !s.Sent && s.unanswered.count >= unansweredAfter }

// IsFresh reports whether the slot is young, or a node has lately answered this holder or an earlier one for it.
func (s *Slot) IsFresh(now time.Duration) bool {
	return now-max(s.AnsweredAt, s.raisedAt, s.signedAt) < patience
}
