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
	size := sign * probeSize(&w.probe)
	t.bytes += size
	addRoom(t.taken, w.owner, sign, size)
	addRoom(t.takenBy, w.token, sign, size)
}

func addRoom[K comparable](taken map[K]watchRoom, owner K, probes, bytes int) {
	own := taken[owner]
	if taken[owner] = (watchRoom{own.probes + probes, own.bytes + bytes}); own.probes+probes == 0 {
		delete(taken, owner)
	}
}

// Watched returns the part of a chain's room for distinct trigger calls that is used.
func (l *Ledger) Watched(chainID uint64) float64 {
	if c := l.chains[chainID]; c != nil {
		return watchRoom{len(c.triggers.watches), c.triggers.bytes}.part()
	}
	return 0
}

// WatchedFor returns the parts of that room that an order's tag and its token have taken, or zero if its trigger's call needs no more.
func (l *Ledger) WatchedFor(spec *order.Spec, token string) (byTag, byToken float64) {
	if c := l.chains[spec.ChainID]; c != nil && c.triggers.watches[spec.Trigger.Probe.Digest()] == nil {
		return c.triggers.taken[watchOwner(spec)].part(), c.triggers.takenBy[token].part()
	}
	return 0, 0
}
