package dispatch

import (
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// restraints is what witnesses are shown of pauses, ceilings and halts. A recovery of version 5 does not end paused, and sets
// them again. While an upgrade rolls, the next leader may be one that runs such a recovery.
func (l *Leader) restraints() (restraints []wire.Restraint) {
	if l.ledger.Version() != 5 {
		return nil
	}
	add := func(id order.LaneID, s order.Settings) {
		halt := l.ledger.LastingHalt(id)
		if halt != "" || s.Mode != order.Active || s.Ceilings != (order.Ceilings{}) {
			restraints = append(restraints, wire.Restraint{Lane: id, Mode: s.Mode, Ceilings: s.Ceilings, Halt: halt})
		}
	}
	for _, c := range l.chains {
		add(order.WholeChain(c.state.ID), c.state.Settings())
	}
	for _, ln := range l.ledger.Lanes() {
		add(ln.ID, ln.Settings())
	}
	return restraints
}
