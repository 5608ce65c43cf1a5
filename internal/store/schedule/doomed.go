package schedule

import (
	"slices"

	"github.com/kestrel-perps/kestrel/internal/chain/evidence"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// An exclusive order's check may fail because of an earlier order that a reorg can still undo. Once that failure counts, the
// order is not checked again and holds up nobody. It ends when those orders are final, or starts afresh if one is undone.

// doom is a failure that counts, and the slots that are yet to be final before it may end its order.
type doom struct {
	verdict wire.Verdict
	after   []order.Slot
}

// undone reports whether a change takes an order out of the block that it was in.
func undone(old, o *order.Order) bool {
	return old.Inclusion != nil && (o.Inclusion == nil || o.Inclusion.Block != old.Inclusion.Block)
}

func (s *Scheduler) condemn(t *Ticket, verdict *wire.Verdict, after []order.Slot, r *rulings) {
	s.sleep(t, nap{reason: wire.ForSibling, until: never, doom: &doom{*verdict, slices.Clone(after)}})
	for _, slot := range after {
		s.doomed[slot] = append(s.doomed[slot], t)
	}
	r.add(t, verdict.Block, order.Failure{Detail: "its check has failed, and it ends once the earlier orders of its tag are final: " + verdict.Failure.Detail})
}

// reviewDoomed takes a change of a signed order.
func (s *Scheduler) reviewDoomed(old, o *order.Order) {
	if len(s.doomed) == 0 || !old.HasSlot() || !undone(old, o) && o.State < order.Confirmed {
		return
	}
	slot := old.Slot()
	for _, t := range s.doomed[slot] {
		switch d := t.nap.doom; {
		case d == nil || !slices.Contains(d.after, slot):
		case undone(old, o):
			t.failures = evidence.Failures{}
			s.enter(t, ready)
		default:
			if d.after = slices.DeleteFunc(d.after, func(other order.Slot) bool { return other == slot }); len(d.after) == 0 {
				s.sleep(t, nap{reason: wire.ForSibling, until: s.now.Monotonic, doom: d})
			}
		}
	}
	delete(s.doomed, slot)
}

// rule takes a ticket out of the queue until a ruling on it has been applied.
func (s *Scheduler) rule(t *Ticket, verdict *wire.Verdict, r *rulings) {
	s.enter(t, ruled)
	r.tickets = append(r.tickets, t)
	r.add(t, verdict.Block, verdict.Failure).TriggerFalse = verdict.TriggerFalse
}

// Doomed reports whether a queued order waits only to be ended.
func (s *Scheduler) Doomed(id order.ID) bool {
	t := s.tickets[id]
	return t != nil && t.nap.doom != nil
}
