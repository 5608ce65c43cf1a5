package schedule

// A check without a verdict keeps its order's priority. Such an order rests, and makes way, only because nothing shows that
// a check would now get an answer. A signature shows that. So each order that passes it calls one such order back, and each of those
// that gets through calls two more. Orders that never get a verdict so take at most one check for each that passes them.

// mostRecalls bounds what one such order can take.
const mostRecalls = 8

// noteSilent follows a change of a ticket's state.
func (t *Ticket) noteSilent() {
	if t.awaitsCheck() && t.silence.since != 0 && t.recalls < mostRecalls {
		t.chain.silent.Set(t)
	}
}

func (t *Ticket) recalledSooner(u *Ticket) bool {
	if t.priority() == u.priority() && t.recalls != u.recalls {
		return t.recalls < u.recalls
	}
	return t.servedSooner(u)
}

// recallAhead takes a ticket that has got through its check.
func (s *Scheduler) recallAhead(through *Ticket) {
	wasRecalled, count := through.recalls > 0, 1
	if wasRecalled {
		count = mendedEarns
	}
	for range count {
		t := first(through.chain.silent)
		if t == nil || through.outranks(t) || !wasRecalled && !t.outranks(through) {
			return
		}
		s.enter(t, ruled) // Its place among the silent changes.
		t.recalls, t.let = t.recalls+1, true
		s.enter(t, ready)
	}
}
