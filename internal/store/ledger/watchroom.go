package ledger

import (
	"cmp"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// watchRoom is an amount of a chain's room for distinct trigger calls.
type watchRoom struct{ probes, bytes int }

func (r watchRoom) part() float64 {
	return max(float64(r.probes)/maxProbes, float64(r.bytes)/maxProbeBytes)
}

func watchOwner(spec *order.Spec) order.TagHash {
	return order.HashTag(cmp.Or(order.Tag(spec.Key), spec.Key))
}

// count adds a watch to the totals, or with a sign of -1 takes it off.
func (t *triggers) count(w *watch, sign int) {
	size, own := sign*probeSize(&w.probe), t.taken[w.owner]
	t.bytes += size
	if t.taken[w.owner] = (watchRoom{own.probes + sign, own.bytes + size}); own.probes+sign == 0 {
		delete(t.taken, w.owner)
	}
}

// Watched returns the part of a chain's room for distinct trigger calls that is used.
func (l *Ledger) Watched(chainID uint64) float64 {
	if c := l.chains[chainID]; c != nil {
		return watchRoom{len(c.triggers.watches), c.triggers.bytes}.part()
	}
	return 0
}

// WatchedForTag returns the part of that room that an order's tag has taken, or zero if its trigger's call needs no more.
func (l *Ledger) WatchedForTag(spec *order.Spec) float64 {
	if c := l.chains[spec.ChainID]; c != nil && c.triggers.watches[spec.Trigger.Probe.Digest()] == nil {
		return c.triggers.taken[watchOwner(spec)].part()
	}
	return 0
}
