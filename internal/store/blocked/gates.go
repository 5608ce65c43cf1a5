package blocked

import (
	"cmp"
	"slices"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// mostOpened is how many gates are opened at a time.
const mostOpened = 4096

// gate is a stop's false condition.
type gate struct {
	probe *probe
	*order.Condition
	id   order.ID
	stop *stop
	// isExit tells a stop's two apart.
	isExit bool
}

// before keeps together the gates of one comparison, with those first that open first.
func (g gate) before(h gate) bool {
	if g.probe != h.probe {
		return g.probe.number < h.probe.number
	}
	if g.Condition == nil || h.Condition == nil {
		return g.Condition == nil && h.Condition != nil
	}
	if g.comparison() != h.comparison() {
		return g.comparison() < h.comparison()
	}
	byBound := order.Compare(&g.Value, &h.Value, g.Signed)
	if g.Op == order.Lt || g.Op == order.Lte {
		byBound = -byBound
	}
	if byPlace := cmp.Or(byBound, cmp.Compare(g.id, h.id)); byPlace != 0 {
		return byPlace < 0
	}
	return !g.isExit && h.isExit
}

func (g gate) comparison() int {
	if g.Signed {
		return 2*int(g.Op) + 1
	}
	return 2 * int(g.Op)
}

// open makes hopeful the stops whose gates a probe's newest value opens, and turns those whose exits it does.
func (b *Book) open(p *probe) {
	var opened []gate
	for from, more := (gate{probe: p}), p.last.Valued; more; {
		more = false
		b.gates.Ascend(from, func(g gate) bool {
			if g.probe != p || len(opened) == mostOpened {
				return false
			}
			if g.Holds(&p.last.Value) {
				opened = append(opened, g)
				return true
			}
			from, more = g.pastItsLike(), true
			return false
		})
	}
	for _, g := range opened {
		if !g.isExit {
			b.put(g.stop, b.hopeful, true)
		} else if g.stop.exit == g {
			b.turnAbout(g.stop)
		}
	}
	if len(opened) == mostOpened && !slices.Contains(b.opening, p) {
		b.opening = append(b.opening, p)
	}
}

// pastItsLike returns a place past all the gates that are shut if this one is.
func (g gate) pastItsLike() gate {
	last := order.Condition{Op: g.Op, Signed: g.Signed, Value: g.Value}
	if g.Op != order.Eq && g.Op != order.Ne {
		last.Value.SetAllOne()
		if g.Signed {
			last.Value.Rsh(&last.Value, 1)
		}
		if g.Op == order.Lt || g.Op == order.Lte {
			last.Value.Not(&last.Value)
		}
	}
	return gate{probe: g.probe, Condition: &last, id: ^order.ID(0)}
}

// putAtGate moves a stop to the gate of a condition that was false at a block. A newer value may open that at once.
func (b *Book) putAtGate(s *stop, c *order.Condition, seen wire.Glimpse, block uint64) {
	trigger := s.order.Spec.Trigger
	p, exit := b.use(s, c, weightOf(s, c)), gate{}
	if c != trigger { // Its trigger weighs nothing, since the stop cannot run whatever that does.
		exit = gate{b.use(s, trigger, 0), opposite(trigger), s.order.ID, s, true}
	}
	b.lift(s)
	s.gate, s.exit, s.gated = gate{p, c, s.order.ID, s, false}, exit, s.cause.standing
	if b.gates.Set(s.gate); exit.probe != nil {
		b.gates.Set(exit)
	}
	if b.saw(p, seen, block) || c.Holds(&p.last.Value) {
		b.open(p)
	}
}

// opposite returns a comparison that holds just when a condition's does not.
func opposite(c *order.Condition) *order.Condition {
	ops := [...]order.Op{order.Eq: order.Ne, order.Ne: order.Eq, order.Lt: order.Gte, order.Gte: order.Lt, order.Lte: order.Gt, order.Gt: order.Lte}
	return &order.Condition{Op: ops[c.Op], Signed: c.Signed, Value: c.Value}
}

// turnAbout takes a stop whose exit has opened. It stays at its gate, so a price that hovers at its trigger costs no sift.
func (b *Book) turnAbout(s *stop) {
	spec, failure := s.order.Spec, &s.order.LastCheck.Failure
	key, since := causeOf(spec, failure, unfired), b.wall
	if s.cause.standing == unfired {
		key, since = causeAt(spec, s.gate.Condition), s.order.BlockedSince()
		key.standing = s.gated
	}
	b.blame(s, key, failure, since)
	b.gates.Delete(s.exit)
	s.exit.Condition = opposite(s.exit.Condition)
	b.gates.Set(s.exit)
}
