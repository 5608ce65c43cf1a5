package audit

import "slices"

// successors holds the states whose event may follow each state's. A state follows itself when a
// revision replaces the order, or a reorg moves it to another block.
var successors = [...][]state{
	absent:    {waiting, queued, failed},
	waiting:   {waiting, queued, failed},
	queued:    {waiting, queued, sent, failed},
	sent:      {included, failed, waiting, queued},
	included:  {sent, included, confirmed, failed, waiting, queued},
	confirmed: nil,
	failed:    nil,
}

// checkEvents checks that the stream, less its repeats, shows each step of an order's life in order.
func (j *judge) checkEvents(s *story) {
	var steps []*view
	for _, e := range s.events {
		v := e.View
		previous := &view{}
		if len(steps) > 0 {
			previous = steps[len(steps)-1]
		}
		follows := j.follows(s, previous, v)
		// One write may change an order several times at one instant, so a repeat is told by its time.
		repeat := slices.ContainsFunc(steps, func(step *view) bool { return sameEvent(step, v) })
		switch {
		case repeat && (!follows || v.ChangedAt != previous.ChangedAt):
		case follows:
			steps = append(steps, v)
		default:
			j.violate(missedEvent, s.key, "the stream goes from %s to %s at %s", previous.State, v.State, clock(v.ChangedAt))
			return
		}
	}
	for _, e := range s.replies {
		// A change after the collection began may not have been streamed yet.
		if v := e.View; v != nil && (e.End < j.CollectedAt || v.State.ended() && v.ChangedAt < j.CollectedAt) &&
			!slices.ContainsFunc(steps, func(step *view) bool { return sameStep(step, v) }) {
			j.violate(missedEvent, s.key, "a reply shows it %s %s at revision %d, and the stream never does", v.State, v.Reason, v.Revision)
			return
		}
	}
	if len(steps) == 0 {
		return
	}
	voids := 0
	for _, step := range steps {
		if step.State <= queued && step.Reason != "" {
			voids++
		}
	}
	if s.last != nil && !s.last.wasCarried() && s.last.State.ended() && s.last.ChangedAt < j.CollectedAt && voids != len(s.last.Tries) {
		j.violate(missedEvent, s.key, "it had %d void tries, and the stream shows %d", len(s.last.Tries), voids)
	}
	if end := steps[len(steps)-1]; s.last == nil {
		j.violate(refusedRan, s.key, "the stream shows it %s, and the cluster does not have it", end.State)
	} else if end.State.ended() && end.ChangedAt < j.CollectedAt && !sameStep(end, s.last) {
		j.violate(endChanged, s.key, "the stream shows it %s %s, and it is %s %s", end.State, end.Reason, s.last.State, s.last.Reason)
	}
}

func (j *judge) follows(s *story, previous, v *view) bool {
	if s.last.wasCarried() && previous.State != absent && !previous.State.ended() {
		return followsUnderGuard(previous, v)
	}
	follows := slices.Contains(successors[previous.State], v.State) && v.Revision >= previous.Revision
	if previous.State >= sent && v.State <= queued { // Only a void try takes it back, and says why.
		lostHistory := j.inRecovery(previous.ChangedAt, v.ChangedAt) // Its transaction may use a nonce, and the order is then never included.
		return follows && v.Reason != "" && (previous.State == included || lostHistory)
	}
	return follows
}

// followsUnderGuard takes two events of an open order that has been in a carrier. It may give up a try that no block holds,
// and come back to one that it has given up, in that one's revision.
func followsUnderGuard(previous, v *view) bool {
	switch {
	case v.State == confirmed:
		return previous.State == included && v.Revision == previous.Revision
	case v.State <= queued:
		return v.Revision >= previous.Revision && (previous.State <= queued || v.Reason != "")
	}
	return v.Revision >= previous.Revision || v.State == included
}

func sameStep(a, b *view) bool {
	return a.State == b.State && a.Revision == b.Revision && (a.State != failed || a.Reason == b.Reason)
}

func sameEvent(a, b *view) bool { return sameStep(a, b) && a.ChangedAt == b.ChangedAt }
