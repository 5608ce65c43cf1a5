package ledger

import (
	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"
	"github.com/tidwall/btree"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

const (
	// maxWatches and maxWatchBytes bound a chain's distinct trigger calls. They leave room for 100,000 beside what is kept in reserve.
	maxWatches    = 120_000
	maxWatchBytes = 24 << 20
)

// triggers indexes one chain's resting orders by probe, then by threshold, so that a reading costs
// only as much as it fires.
type triggers struct {
	// watches has the probe of every order that rests or may come to rest, so that the room for it
	// is taken when the order is accepted.
	watches map[common.Hash]*watch
	// added counts the watches that there have been.
	added  uint64
	untold untold
	// bytes is the size of the probes.
	bytes int
	// taken is the room that each tag's orders were the first to need. It may differ between replicas, so only a leader may act on it.
	taken map[order.TagHash]watchRoom
	// takenBy is the same for each token.
	takenBy map[string]watchRoom
	// early has the resting orders whose MinBlock is past armedTo. Both may differ between replicas.
	early   *btree.BTreeG[earlyOrder]
	armedTo uint64
}

type watch struct {
	probe order.Probe
	owner order.TagHash
	token string
	// number orders the watches by age. listedIn is the series of untold changes that lists it, if any.
	number, listedIn uint64
	// users counts the unsigned orders with this probe, and orders holds those that rest.
	users  int
	orders *btree.BTreeG[threshold]
	// urgent has the urgent ones again. It is nil until there is one.
	urgent *btree.BTreeG[threshold]
	// behindUpdate counts those of them that are read behind their source's update call.
	behindUpdate int
	// plain counts those of them that are not guarded.
	plain int
}

// threshold is a trigger's comparison. It has no pointer, so neither a search nor the garbage collector visits an order for it.
type threshold struct {
	wire.Bound
	id order.ID
	// early puts it where no reading looks.
	early bool
	// updated puts it where only a reading behind its source's update call looks.
	updated bool
	urgent  bool
}

func (a *threshold) holds(word *uint256.Int) bool {
	return (&order.Condition{Op: a.Op, Signed: a.Signed, Value: a.Value}).Holds(word)
}

func (a *threshold) class() int {
	class := int(a.Op)
	if a.early {
		class += int(order.Gte)
	}
	if a.updated {
		class += 2 * int(order.Gte)
	}
	if a.Signed {
		return -class
	}
	return class
}

func (a threshold) before(b threshold) bool {
	if a.class() != b.class() {
		return a.class() < b.class()
	} else if a.Value == b.Value {
		return a.id < b.id
	}
	return order.Compare(&a.Value, &b.Value, a.Signed) < 0
}

func resting(o *order.Order) bool {
	return o != nil && o.State == order.Waiting && !o.Scheduled && !o.Blocked()
}

// mayRest reports whether an order rests, or could yet.
func mayRest(o *order.Order) bool {
	return o != nil && o.State <= order.Queued && o.Spec.Trigger != nil
}

// rewatch moves an order within the index of triggers. Either version may be nil.
func (l *Ledger) rewatch(old, fresh *order.Order) {
	if mayRest(old) && mayRest(fresh) && old.Spec == fresh.Spec {
		if resting(old) != resting(fresh) {
			t := &l.chain(old.Spec.ChainID).triggers
			t.rest(t.watches[old.Spec.Trigger.Probe.Digest()], old, resting(fresh))
		}
		return
	}
	if mayRest(old) {
		l.chain(old.Spec.ChainID).triggers.remove(old)
	}
	if mayRest(fresh) {
		l.chain(fresh.Spec.ChainID).triggers.add(fresh)
	}
}

func (t *triggers) add(o *order.Order) {
	name := o.Spec.Trigger.Probe.Digest()
	w := t.watches[name]
	if w == nil {
		if t.watches == nil {
			t.watches, t.taken, t.takenBy = map[common.Hash]*watch{}, map[order.TagHash]watchRoom{}, map[string]watchRoom{}
			t.early = NewTree(earlyOrder.before)
		}
		t.added++
		w = &watch{number: t.added, probe: o.Spec.Trigger.Probe, owner: o.Spec.Share(), token: o.SubmittedBy, orders: NewTree(threshold.before)}
		t.watches[name] = w
		t.count(w, 1)
	}
	w.users++
	if resting(o) {
		t.rest(w, o, true)
	}
}

func (t *triggers) remove(o *order.Order) {
	name := o.Spec.Trigger.Probe.Digest()
	w := t.watches[name]
	if resting(o) {
		t.rest(w, o, false)
	}
	if w.users--; w.users == 0 {
		delete(t.watches, name)
		t.count(w, -1)
	}
}

// rest puts an order among those that a reading can fire, or takes it out.
func (t *triggers) rest(w *watch, o *order.Order, rests bool) {
	trigger := o.Spec.Trigger
	bound := wire.Bound{Op: trigger.Op, Signed: trigger.Signed, Value: trigger.Value}
	before, place := w.orders.Len(), threshold{bound, o.ID, o.Spec.MinBlock > t.armedTo, o.Spec.RestsBehindUpdate(), o.Spec.Priority == order.Urgent}
	w.keep(place, rests)
	if place.early {
		keep(t.early, earlyOrder{o.Spec.MinBlock, place, w}, rests)
	}
	if place.updated {
		w.behindUpdate += w.orders.Len() - before
	}
	if !o.Spec.Guarded {
		w.plain += w.orders.Len() - before
	}
	t.changed(w)
}

func (w *watch) keep(place threshold, kept bool) {
	if keep(w.orders, place, kept); !place.urgent {
		return
	}
	if w.urgent == nil {
		w.urgent = NewTree(threshold.before)
	}
	keep(w.urgent, place, kept)
}

// NewTree returns an ordered set for use by one goroutine.
func NewTree[T any](before func(a, b T) bool) *btree.BTreeG[T] {
	return btree.NewBTreeGOptions(before, btree.Options{NoLocks: true})
}

// CanWatch reports whether a probe is watched already, or there is room for it.
func (l *Ledger) CanWatch(chainID uint64, probe *order.Probe) bool { return l.fits(chainID, probe, 1) }

// canWatchAgain is CanWatch for an order that tries again. It gave up its place when it was signed, so such orders have room of their own.
func (l *Ledger) canWatchAgain(chainID uint64, probe *order.Probe) bool {
	return l.CanWatch(chainID, probe) || l.version >= 5 && l.fits(chainID, probe, 2)
}

func (l *Ledger) fits(chainID uint64, probe *order.Probe, times int) bool {
	c, most := l.chains[chainID], l.watchLimit()
	return c == nil || len(c.triggers.watches) < times*most.probes && c.triggers.bytes < times*most.bytes || c.triggers.watches[probe.Digest()] != nil
}
