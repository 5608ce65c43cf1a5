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

// At most mostRereads such triggers are read in each rereadPeriod, or in each block if that is longer.
const rereadPeriod, mostRereads = 2 * time.Second, 16

// holding lists a chain's stayed stops that hold up others, and some that no longer do.
type holding struct {
	stops  []*Ticket
	nextAt time.Duration
}

// isPricedOut reports whether an order's max_fee is short even of the least gas that it could be signed with. Other orders' gas says nothing of that.
func (t *Ticket) isPricedOut() bool {
	spec := t.order.SpecToSign()
	return !spec.MaxFee.IsZero() && spec.MaxFee.Float64() < float64(cmp.Or(spec.GasLimit, params.TxGas))*float64(t.chain.price())
}

func (t *Ticket) isHoldingStop() bool {
	return t.state == stayed && t.order.Spec.Trigger != nil && t.parkedAt.stayed.Len() > 1 && first(t.parkedAt.stayed) == t
}

// note takes the first of a row's stayed tickets, which may be nil.
func (h *holding) note(t *Ticket) {
	if t != nil && !t.holds && t.isHoldingStop() {
		t.holds, h.stops = true, append(h.stops, t)
	}
}

// rereadTriggers has a lane cross-check the next of those stops.
func (s *Scheduler) rereadTriggers(c *Chain) {
	h := &c.holding
	if s.now.Monotonic < h.nextAt {
		return
	}
	h.nextAt = s.now.Monotonic + max(rereadPeriod, c.profile.BlockTime)
	for left, asked := len(h.stops), 0; left > 0 && asked < mostRereads; left-- {
		t := h.stops[0]
		t.holds, h.stops[0], h.stops = false, nil, h.stops[1:]
		if h.note(t); t.holds {
			s.reread(t)
			asked++
		}
	}
}

func (s *Scheduler) reread(t *Ticket) {
	c, spec := t.chain, *t.order.Spec
	if !t.guarded() { // Its call would be simulated from every address.
		spec.Preconditions, spec.SkipSimulate, spec.GasLimit = nil, true, guessedGas
	}
	for _, ln := range c.lanes {
		if ln.working() && !ln.bars(t) {
			items := []wire.Item{{Order: t.order.ID, Spec: &spec}}
			s.host.Hand(&wire.Work{Lane: ln.state.ID, Epoch: ln.state.Epoch, CrossCheck: true, Guard: t.guard, MinBlock: t.order.MinBlock, Items: items})
			return
		}
	}
}

// showsTriggerFalse reports whether a finding sends a stayed stop back to rest.
func (t *Ticket) showsTriggerFalse(finding *wire.Verdict) bool {
	return t.state == stayed && finding.TriggerFalse && finding.Revision == t.order.Spec.Revision && !evidence.MayBeTheSources(finding)
}
