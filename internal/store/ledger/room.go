package ledger

import "github.com/kestrel-perps/kestrel/internal/order"

// A limit on room counts what a submission adds to the order that it replaces. So a revision passes no limit that a new order
// would meet, and a full store still lets a stop trail. Before version 7 only a revision's size counted.

// needsRoom reports whether a spec takes more of any room than saved, which may be nil.
func (l *Ledger) needsRoom(saved *order.Order, spec *order.Spec) bool {
	if saved == nil || specSize(spec) > specSize(saved.Spec) {
		return true
	}
	return l.version >= 7 && (l.addsWatch(saved, spec) || l.mayWait(spec) && !l.mayWait(saved.Spec) && saved.State != order.Waiting)
}

func (l *Ledger) mayWait(spec *order.Spec) bool {
	return spec.Trigger != nil || spec.NotBefore > l.time.Earliest || spec.After != ""
}

// addsWatch reports whether a spec's trigger takes more of its chain's room than saved, which may be nil, gives back.
func (l *Ledger) addsWatch(saved *order.Order, spec *order.Spec) bool {
	if spec.Trigger == nil || l.watchOf(spec) != nil {
		return false
	}
	freed := mayRest(saved) && saved.Spec.ChainID == spec.ChainID && l.watchOf(saved.Spec).users == 1
	return !freed || probeSize(&spec.Trigger.Probe) > probeSize(&saved.Spec.Trigger.Probe)
}

func (l *Ledger) watchOf(spec *order.Spec) *watch {
	if c := l.chains[spec.ChainID]; c != nil {
		return c.triggers.watches[spec.Trigger.Probe.Digest()]
	}
	return nil
}

// canWatchFor reports whether a chain has room for a spec's trigger, if any, in place of that of saved, which may be nil.
func (l *Ledger) canWatchFor(saved *order.Order, spec *order.Spec) bool {
	return spec.Trigger == nil || l.CanWatch(spec.ChainID, &spec.Trigger.Probe) || l.version >= 7 && !l.addsWatch(saved, spec)
}
