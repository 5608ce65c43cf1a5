package schedule

import (
	"slices"

	"github.com/kestrel-perps/kestrel/internal/chain/evidence"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// An exclusive order's check may fail because of an earlier order that a reorg can still undo. Once that failure counts, the
// order is not checked again and holds up nobody. It ends when those orders are final, or starts afresh if one is undone.
// An order that has had a void try waits likewise for the calls of its tag that were ahead of that try.

// doom is such a failure, and the block of its check.
type doom struct {
	*order.Doom
	block uint64
	// listedBy are the orders under which the scheduler's doomed has its ticket.
	listedBy []order.ID
}

// undone reports whether a change takes an order out of the block that it was in.
func undone(old, o *order.Order) bool {
	return old.Inclusion != nil && (o.Inclusion == nil || o.Inclusion.Block != old.Inclusion.Block)
}

// mayUndoFailure returns the orders whose fate can still take back a failed check.
func (s *Scheduler) mayUndoFailure(t *Ticket, item *wire.Item, verdict *wire.Verdict) []order.Predecessor {
	before := s.ledger.Forerunners(t.order, verdict.Block)
	if spec := t.order.Spec; spec.Exclusive && spec.Trigger == nil {
		before = append(before, s.ledger.Predecessors(item.After)...)
	}
	return before
}

func (s *Scheduler) condemn(t *Ticket, verdict *wire.Verdict, before []order.Predecessor, r *rulings) {
	d := &order.Doom{Failure: verdict.Failure, After: before}
	s.sentence(t, &doom{Doom: d, block: verdict.Block})
	r.add(t, verdict.Block, order.Failure{Detail: "its check has failed, and it ends once the earlier orders of its tag are final: " + verdict.Failure.Detail}).Doom = d
}

// sentence keeps a ticket out of its line, and has its doom weighed.
func (s *Scheduler) sentence(t *Ticket, d *doom) {
	s.sleep(t, nap{reason: wire.ForSibling, until: never, doom: d})
	s.sentenced.Set(t)
}

// reviewDoomed takes a change of an order, and has the dooms that rest on it weighed.
func (s *Scheduler) reviewDoomed(old, o *order.Order) {
	if len(s.doomed) == 0 || old.Inclusion == o.Inclusion && !o.Ended() && o.State != order.Waiting {
		return
	}
	s.later(s.doomed[o.ID], func(t *Ticket) {
		if d := t.nap.doom; d != nil {
			d.listedBy = slices.DeleteFunc(d.listedBy, func(id order.ID) bool { return id == o.ID })
			s.sentenced.Set(t)
		}
	})
	delete(s.doomed, o.ID)
}

// weighDooms makes an entry's worth of rulings at a time, so that signed calls and clients' requests pass between them.
func (s *Scheduler) weighDooms() {
	var r rulings
	for left, size := s.limits.Orders, 0; left > 0 && size < s.limits.Bytes && !s.weighing && s.sentenced.Len() > 0; left-- {
		t, _ := s.sentenced.PopMin()
		if s.weighDoom(t, &r); t.state == ruled {
			size += r.list[len(r.list)-1].Msgsize()
		}
	}
	if len(r.list) == 0 {
		return
	}
	s.weighing = true
	s.host.Rule(r.list, func() {
		s.weighing = false
		for _, t := range r.tickets {
			s.enter(t, ready) // It is gone unless the order is still queued.
		}
	})
}

func (s *Scheduler) weighDoom(t *Ticket, r *rulings) {
	d := t.nap.doom
	switch awaited, lifted := s.ledger.Fate(d.Doom); {
	case lifted:
		t.failures = evidence.Failures{}
		s.rule(t, &wire.Verdict{Block: d.block, Failure: order.Failure{Detail: "an earlier order of its tag has been mined, undone or given up since its check failed, so it is checked again"}}, r)
	case len(awaited) == 0:
		s.rule(t, &wire.Verdict{Block: d.block, Failure: d.Failure}, r)
	default:
		for _, id := range awaited {
			if !slices.Contains(d.listedBy, id) {
				s.doomed[id], d.listedBy = append(s.doomed[id], t), append(d.listedBy, id)
			}
		}
	}
}

// rule takes a ticket out of the queue until a ruling on it has been applied.
func (s *Scheduler) rule(t *Ticket, verdict *wire.Verdict, r *rulings) {
	reason := verdict.Failure.Reason
	if (reason == order.PreconditionFailed || reason == order.SimulationReverted) && t.order.Spec.Trigger != nil && !verdict.TriggerFalse {
		t.chain.crowds.failed(t.order, &verdict.Failure, s.now.Monotonic)
	}
	s.enter(t, ruled)
	r.tickets = append(r.tickets, t)
	r.add(t, verdict.Block, verdict.Failure).TriggerFalse = verdict.TriggerFalse
}

// Doomed reports whether a queued order waits only to be ended.
func (s *Scheduler) Doomed(id order.ID) bool {
	t := s.tickets[id]
	return t != nil && t.nap.doom != nil
}
