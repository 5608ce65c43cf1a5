package schedule

import (
	"cmp"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/params"

	"github.com/kestrel-perps/kestrel/internal/chain/evidence"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// An order that is stayed holds up its tag for a finality, and has no check meanwhile. It must not, if it could not go anyway:
// if its max_fee is short of the price, or its check would fail. So it is cross-checked, as is the order behind one that is silent.

// At most mostRereads such orders are read in each rereadPeriod, or in each block if that is longer.
const rereadPeriod, mostRereads = 2 * time.Second, 16

// failedHolderRests is how long one whose cross-check has failed stays out of its row.
const failedHolderRests = 10 * time.Second

// holding lists a chain's stayed or silent orders that hold up others, and some that no longer do.
type holding struct {
	tickets []*Ticket
	nextAt  time.Duration
}

// isPricedOut reports whether an order's max_fee is short even of the least gas that it could be signed with. Other orders' gas says nothing of that.
func (t *Ticket) isPricedOut(now time.Duration) bool {
	spec, gas := t.order.SpecToSign(), params.TxGas
	if now < t.measuredUntil {
		gas = max(gas, t.leastGas)
	}
	return !spec.MaxFee.IsZero() && spec.MaxFee.Float64() < float64(cmp.Or(spec.GasLimit, gas))*float64(t.chain.price())
}

// measured takes a finding that an order passes, and of its gas.
func (s *Scheduler) measured(t *Ticket, finding *wire.Verdict) {
	if finding.Revision != t.order.Spec.Revision {
		return
	}
	t.failedAsHolder = 0
	t.passedBehind(s.now.Monotonic)
	t.leastGas, t.measuredUntil = finding.LeastGas, s.now.Monotonic+setAsideFor
	if t.state == stayed && t.isPricedOut(s.now.Monotonic) {
		s.enter(t, ready)
	}
}

// toReread returns the order whose cross-check could end a ticket's hold on others, or nil.
func (t *Ticket) toReread() *Ticket {
	if t.state == stayed && t.parkedAt.stayed.Len() > 1 && first(t.parkedAt.stayed) == t {
		return t
	}
	return t.heldBySilence()
}

// note takes the first ticket of a row, which may be nil.
func (h *holding) note(t *Ticket) {
	if t != nil && !t.holds && t.toReread() != nil {
		t.holds, h.tickets = true, append(h.tickets, t)
	}
}

func (c *Chain) rereadGap() time.Duration { return max(rereadPeriod, c.profile.BlockTime) }

// rereadHolders has a lane cross-check the next of those orders.
func (s *Scheduler) rereadHolders(c *Chain) {
	h := &c.holding
	if s.now.Monotonic < h.nextAt {
		return
	}
	h.nextAt = s.now.Monotonic + c.rereadGap()
	for left, asked := len(h.tickets), 0; left > 0 && asked < mostRereads; left-- {
		t := h.tickets[0]
		t.holds, h.tickets[0], h.tickets = false, nil, h.tickets[1:]
		if h.note(t); t.holds {
			s.reread(t.toReread())
			asked++
		}
	}
}

// reread asks for a block that has whatever the order's tag has had mined.
func (s *Scheduler) reread(t *Ticket) {
	c, spec := t.chain, t.order.Spec
	turn, _ := s.ledger.ItemThrough(t.order, t.guard)
	item := wire.Item{Order: t.order.ID, Spec: spec, Turn: turn.Turn, LeftGuard: t.order.LeftGuard, Unread: t.unread, Measures: true}
	for _, ln := range c.lanes {
		if ln.working() && !ln.bars(t) && spec.Allows(ln.state.ID.Signer) {
			s.host.Hand(&wire.Work{
				Lane: ln.state.ID, Epoch: ln.state.Epoch, CrossCheck: true, Guard: t.guard, MinBlock: max(t.order.MinBlock, c.state.Cursor.Number), Items: []wire.Item{item},
			})
			return
		}
	}
}

// holderFails takes a stayed order's failed cross-check. That ends nothing, since the order has yet to have its turn.
// It is read many times in a finality, so only a second failure in a row counts, with no reorg of its tag between them.
func (s *Scheduler) holderFails(t *Ticket, finding *wire.Verdict, r *rulings) {
	switch item, _ := s.ledger.ItemThrough(t.order, t.guard); {
	case finding.Revision != t.order.Spec.Revision:
	case finding.TriggerFalse && !evidence.MayBeTheSources(finding):
		s.rule(t, finding, r)
	case finding.Support == wire.Confirmed && finding.Turn == item.Turn:
		now, before, g := s.now.Monotonic, t.failedAsHolder, t.tagSeat().group
		if t.failedAsHolder = now; before <= g.undoneAt || now-before > setAsideFor {
			return
		}
		t.silence = silence{}
		s.sleep(t, nap{reason: wire.ForCheck, until: now + failedHolderRests})
		g.failedHolders = append(slices.DeleteFunc(g.failedHolders, func(u *Ticket) bool { return u == t || !u.awaitsCheck() }), t)
	}
}

// recallHolders follows a reorg of one of a group's orders. A lane may have seen that first, and failed them for it.
func (s *Scheduler) recallHolders(g *group) {
	for _, t := range g.failedHolders {
		if t.awaitsCheck() {
			s.enter(t, ready)
		}
	}
	g.failedHolders = nil
}
