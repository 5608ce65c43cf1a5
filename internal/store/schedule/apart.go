package schedule

import "github.com/kestrel-perps/kestrel/internal/order"

// An urgent order that is signed behind a call that miners shun waits until that nonce is cleared, and nothing tells which
// call that will be. So urgent orders share a lane only if too few are idle. See journal/bug-56-urgent-orders-wait.md.

// goesAlone reports whether an order that a lane has just taken is to end its batch, since each other urgent one can have an idle lane.
func (s *Scheduler) goesAlone(t *Ticket, taker *Lane) bool {
	others := t.chain.lines[order.Urgent].ready
	if t.priority() != order.Urgent || t.guarded() || t.order.Spec.Signer != nil || others == 0 || others >= len(t.chain.lanes) {
		return false
	}
	idle := 0
	for _, ln := range t.chain.lanes {
		if ln != taker && ln.state.Unmined() == 0 && s.free(ln) && s.prospect(ln, t) == suited {
			idle++
		}
	}
	return others <= idle
}
