package dispatch

import (
	"cmp"
	"fmt"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/store/schedule"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// maxSpecBytes bounds the orders in memory, however large each is.
const maxSpecBytes = 2 << 30

// room returns why there is no room for a token's new order, or zero. It must then be proposed.
func (l *Leader) room(spec *order.Spec, token string) wire.Status {
	used, waiting := l.used(l.ledger.Share(token))
	rests := spec.Trigger != nil || spec.NotBefore > l.now.Interval().Earliest
	if rests || spec.After != "" {
		used = max(used, waiting)
	}
	unwatched := spec.Trigger != nil && !l.mayWatch(spec, token)
	switch {
	case l.host.DiskFull():
		return wire.DiskFull
	case unwatched:
		return wire.TriggersFull
	case !rests && !l.schedule.HasRoom(spec): // An order with after may be due at once.
		if c := l.chain(spec.ChainID); c != nil {
			c.symptoms.overload.noteRefusal(l.now.Monotonic)
		}
		return wire.Overloaded
	case !l.ration.Take(spec, used, l.now.Monotonic):
		return wire.Overloaded
	case spec.Trigger != nil:
		l.ledger.Claim(spec, token, &l.proposals.claims)
	}
	return 0
}

// watchShare is the part of a chain's room for trigger calls with which a tag gets none of the reserve.
const watchShare = 0.01

// tokenReserve is the part of that room that a token leaves to others, for all that it has itself.
const tokenReserve = 0.05

// mayWatch keeps the end of that room for the tags and the tokens that have little of it.
func (l *Leader) mayWatch(spec *order.Spec, token string) bool {
	used, byTag, byToken := l.ledger.WatchedFor(spec, token, &l.proposals.claims)
	return l.ledger.CanWatch(spec.ChainID, &spec.Trigger.Probe) && (used < schedule.ReserveFrom || byTag < watchShare) &&
		(byToken == 0 || used+tokenReserve*byToken < 1)
}

// used returns how much of the bounds on memory and on waiting orders is used, for a token with this share.
// Orders that fell due past max_queued still count as waiting, since nothing refuses them then.
func (l *Leader) used(own ledger.Share) (memory, waiting float64) {
	resting := int(l.ledger.Counts()[order.Waiting]) + l.schedule.AsWaiting()
	return schedule.Used(l.ledger.SpecBytes(), own.Bytes, cmp.Or(l.cfg.MaxBytes, maxSpecBytes)), schedule.Used(resting, own.Unsigned, l.cfg.Tuning.MaxWaiting)
}

// reviewRoom warns from when any token's orders are rationed, and names the one that has least room.
func (l *Leader) reviewRoom() {
	var warnings []wire.Warning
	var most float64
	for token, own := range l.ledger.Shares() {
		memory, waiting := l.used(own)
		if used := max(memory, waiting); used >= schedule.ReserveFrom && used > most {
			most, warnings = used, []wire.Warning{{Kind: wire.ShardFull, Detail: fmt.Sprintf(
				"shard %d has used %.0f%% of its memory for orders and %.0f%% of max_waiting; the token %q has %d unsigned orders, and %d MiB",
				l.cfg.Shard, 100*memory, 100*waiting, token, own.Unsigned, own.Bytes>>20)}}
		}
	}
	for _, c := range l.chains {
		if used := l.ledger.Watched(c.state.ID); used >= schedule.ReserveFrom {
			warnings = append(warnings, wire.Warning{Kind: wire.ShardFull, ChainID: c.state.ID, Detail: fmt.Sprintf(
				"shard %d has used %.0f%% of this chain's room for distinct trigger calls", l.cfg.Shard, 100*used)})
		}
	}
	l.warnings.Set("room", warnings...)
}
