package schedule

import (
	"cmp"
	"time"

	"github.com/ethereum/go-ethereum/params"

	"github.com/kestrel-perps/kestrel/internal/chain/evidence"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// An order that is stayed holds up its tag for a finality, and has no check meanwhile. It must not, if it could not go anyway:
// if its max_fee is short of the price, or it is a stop whose trigger is false again.

// At most mostRereads such orders are read in each rereadPeriod, or in each block if that is longer.
const rereadPeriod, mostRereads = 2 * time.Second, 16

// holding lists a chain's stayed orders that hold up others, and some that no longer do.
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

// hidesItsCost reports whether only a check can show if an order's max_fee is enough.
func (t *Ticket) hidesItsCost() bool {
	return t.order.Spec.GasLimit == 0 && !t.order.Spec.MaxFee.IsZero()
}

// measured takes a finding of an order's gas.
func (s *Scheduler) measured(t *Ticket, finding *wire.Verdict) {
	if finding.Revision != t.order.Spec.Revision {
		return
	}
	t.leastGas, t.measuredUntil = finding.LeastGas, s.now.Monotonic+setAsideFor
	if t.state == stayed && t.isPricedOut(s.now.Monotonic) {
		s.enter(t, ready)
	}
}

func (t *Ticket) holdsInDoubt() bool {
	return t.state == stayed && (t.order.Spec.Trigger != nil || t.hidesItsCost()) && t.parkedAt.stayed.Len() > 1 && first(t.parkedAt.stayed) == t
}

// note takes the first of a row's stayed tickets, which may be nil.
func (h *holding) note(t *Ticket) {
	if t != nil && !t.holds && t.holdsInDoubt() {
		t.holds, h.tickets = true, append(h.tickets, t)
	}
}

// rereadHolders has a lane cross-check the next of those orders.
func (s *Scheduler) rereadHolders(c *Chain) {
	h := &c.holding
	if s.now.Monotonic < h.nextAt {
		return
	}
	h.nextAt = s.now.Monotonic + max(rereadPeriod, c.profile.BlockTime)
	for left, asked := len(h.tickets), 0; left > 0 && asked < mostRereads; left-- {
		t := h.tickets[0]
		t.holds, h.tickets[0], h.tickets = false, nil, h.tickets[1:]
		if h.note(t); t.holds {
			s.reread(t)
			asked++
		}
	}
}

func (s *Scheduler) reread(t *Ticket) {
	c, spec := t.chain, *t.order.Spec
	measures := t.hidesItsCost()
	if !t.guarded() {
		spec.Preconditions = nil
		if !measures {
			spec.SkipSimulate, spec.GasLimit = true, guessedGas
		}
	}
	for _, ln := range c.lanes {
		if ln.working() && !ln.bars(t) && (!measures || spec.Allows(ln.state.ID.Signer)) {
			items := []wire.Item{{Order: t.order.ID, Spec: &spec, Measures: measures, OtherSender: ln.state.ID.Signer}}
			s.host.Hand(&wire.Work{Lane: ln.state.ID, Epoch: ln.state.Epoch, CrossCheck: true, Guard: t.guard, MinBlock: t.order.MinBlock, Items: items})
			return
		}
	}
}

// showsTriggerFalse reports whether a finding sends a stayed stop back to rest.
func (t *Ticket) showsTriggerFalse(finding *wire.Verdict) bool {
	return t.state == stayed && finding.TriggerFalse && finding.Revision == t.order.Spec.Revision && !evidence.MayBeTheSources(finding)
}
