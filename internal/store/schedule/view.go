package schedule

import (
	"slices"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// Queued returns how many orders the chain's queue holds.
func (c *Chain) Queued() (count int) {
	for i := range c.lines {
		count += c.lines[i].tickets + c.review.untaken[i]
	}
	return count
}

// Movable returns how many of them wait for nothing but room, a lane or a check. One whose only lane is paused or draining waits for an operator.
func (c *Chain) Movable() int {
	count := c.ready() + c.out + c.quarantine.count + c.sleeping[wire.ForLane] + c.sleeping[wire.ForCheck]
	for _, ln := range c.lanes {
		if ln.state.Mode > order.Active {
			count -= ln.tied.Len()
		}
	}
	return count
}

// SetAside returns how many queued orders wait for the policy, a source or a resolver's answer.
func (s *Scheduler) SetAside() (count int) {
	for _, c := range s.chains {
		count += c.setAside()
	}
	return count
}

func (c *Chain) setAside() int {
	return c.sleeping[wire.ForPolicy] + c.sleeping[wire.ForSource] + c.sleeping[wire.ForAnswer]
}

// Place returns where an order stands, or nil if it is not queued.
func (s *Scheduler) Place(id order.ID) *wire.Place {
	t := s.tickets[id]
	if t == nil {
		return nil
	}
	c := t.chain
	place := &wire.Place{WaitingFor: wire.ForLane}
	switch t.state {
	case asleep:
		if !t.isUnasked() {
			return &wire.Place{WaitingFor: t.nap.reason, Untimed: true}
		}
		place.Ahead = t.line().ready + rankIn(t.nap.answerLine.unasked[t.priority()], t)
	case parked, stayed:
		return &wire.Place{WaitingFor: wire.ForSibling, Ahead: rankIn(t.parkedAt.waiting, t) + rankIn(t.parkedAt.stayed, t)}
	case ready:
		place.Ahead = t.line().ahead(t)
	default:
		return &wire.Place{WaitingFor: wire.ForCheck, Untimed: !c.throughput.flows() || t.naps > 0 || t.company != 0}
	}
	ofItsPriority := place.Ahead
	for _, p := range serviceOrder[:slices.Index(serviceOrder[:], t.priority())] {
		place.Ahead += c.inLine(p)
	}
	switch {
	case slices.ContainsFunc(c.lanes, func(ln *Lane) bool { return ln.working() && !ln.bars(t) }):
		byGas := c.timeBehind(t.priority(), ofItsPriority)
		eta, known := c.throughput.promise(place.Ahead, byGas)
		if place.WaitingFor, place.ETA, place.Untimed = wire.ForRoom, eta, !known || t.naps > 0; eta > byGas {
			place.WaitingFor = wire.ForCheck
		}
	case slices.ContainsFunc(c.lanes, func(ln *Lane) bool { return ln.Health == wire.FeesTooHigh }):
		place.WaitingFor = wire.ForFees
	}
	return place
}

// timeBehind estimates how long this many orders of a priority need, behind those of the higher ones.
// Those go at their own pace, and at worst leave no headroom.
func (c *Chain) timeBehind(priority order.Priority, orders int) (total time.Duration) {
	ahead := 0
	for _, p := range serviceOrder[:slices.Index(serviceOrder[:], priority)+1] {
		own := c.inLine(p)
		if p == priority {
			own = orders
		}
		ahead += own
		if c.market.known() {
			level := time.Duration(float64(own) * c.functions.typical() / c.meter.share / c.market.level() * float64(c.profile.BlockTime))
			total = max(total, min(c.timeFor(ahead, p), total+max(level, c.timeFor(own, p))))
		}
	}
	return total
}

// timeToDrain returns zero while nothing shows it.
func (c *Chain) timeToDrain() time.Duration {
	var byGas time.Duration
	all := c.quarantine.count
	for _, p := range serviceOrder {
		if own := c.inLine(p); own > 0 {
			byGas, all = c.timeBehind(p, own), all+own
		}
	}
	if drain, known := c.throughput.promise(all, byGas); known && c.ready() > 0 && c.sharedLaneWorks() {
		return drain
	}
	return 0
}

// View describes the queue and its market.
func (c *Chain) View() wire.QueueView {
	m := &c.market
	view := wire.QueueView{Forbidden: c.sleeping[wire.ForPolicy], PricedOut: c.sleeping[wire.ForFees], Suspended: c.sleeping[wire.ForSuspension]}
	view.Signed, view.Backlog = slices.Clone(c.throughput.signed[1:]), c.throughput.waited
	for _, p := range serviceOrder {
		view.Orders[p] = c.lines[p].tickets + c.review.untaken[p]
	}
	view.Drain = c.timeToDrain()
	if m.known() {
		view.BaseFee, view.OwnFee, view.Tip = m.shownFee(), m.ownFee(), c.offered.Tip[order.Normal]
		view.Budget, view.GasLimit = uint64(m.budget(order.Normal)), uint64(m.Limit)
	}
	return view
}
