package ledger

import (
	"cmp"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"
	"github.com/tidwall/btree"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

const (
	// firingsPerOp bounds a command's time, far below that for which a leader resigns. A leader proposes the readings again for the rest.
	// Before version 8 the bound is firingsPerBlock.
	firingsPerOp, firingsPerBlock = 6000, 25_000
	// maxWatches and maxWatchBytes bound a chain's distinct trigger calls. They leave room for 100,000 beside what is kept in reserve.
	maxWatches    = 120_000
	maxWatchBytes = 24 << 20
	// restAfterCheck is how long a failed check holds for its block's number. A reorg may put
	// another block there, and on a chain without empty blocks no later one need come.
	restAfterCheck = 5 * time.Second
	// maxRest is the longest that any check keeps an order from firing.
	maxRest = 5 * time.Second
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
	// overflowed is for TakeOverflow, and may differ too.
	overflowed bool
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

type threshold struct {
	*order.Condition
	id order.ID
	// early puts it where no reading looks.
	early bool
	// updated puts it where only a reading behind its source's update call looks.
	updated bool
	urgent  bool
}

func (a threshold) class() int {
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
	return cmp.Or(cmp.Compare(a.class(), b.class()), order.Compare(&a.Value, &b.Value, a.Signed), cmp.Compare(a.id, b.id)) < 0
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
	before, place := w.orders.Len(), threshold{o.Spec.Trigger, o.ID, o.Spec.MinBlock > t.armedTo, o.Spec.RestsBehindUpdate(), o.Spec.Priority == order.Urgent}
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

// passed visits those of a watch's orders whose trigger a reading shows to be true, until visit returns false.
func passed(orders *btree.BTreeG[threshold], reading *wire.Reading, visit func(order.ID) bool) {
	word := &reading.Value
	for op := order.Eq; op <= order.Gte; op++ {
		for _, signed := range []bool{false, true} {
			// The true thresholds start at the word for these, and at the lowest value for the rest.
			from := threshold{Condition: &order.Condition{Op: op, Signed: signed}, updated: reading.Updated}
			if op == order.Eq || op == order.Lt || op == order.Lte {
				from.Value = *word
			} else if signed {
				from.Value.Lsh(uint256.NewInt(1), 255)
			}
			orders.Ascend(from, func(t threshold) bool {
				if t.class() != from.class() {
					return false
				}
				if t.Holds(word) {
					return visit(t.id)
				}
				return op == order.Lt || op == order.Ne // They skip the word itself and go on.
			})
		}
	}
}

// fire queues the orders whose triggers are true at a block, for checks at another or later. From version 8 the urgent ones come first.
func (l *Ledger) fire(c *chain, readings []wire.Reading, at, block uint64) {
	c.triggers.arm(block)
	left := firingsPerBlock
	if l.version >= BlocksFrom {
		left = firingsPerOp - l.fireAmong(func(w *watch) *btree.BTreeG[threshold] { return w.urgent }, firingsPerOp, c, readings, at, block)
	}
	c.triggers.overflowed = l.fireAmong(func(w *watch) *btree.BTreeG[threshold] { return w.orders }, left, c, readings, at, block) == left
}

// fireAmong fires at most so many of some orders of each watch, and returns how many.
func (l *Ledger) fireAmong(orders func(*watch) *btree.BTreeG[threshold], most int, c *chain, readings []wire.Reading, at, block uint64) int {
	type firing struct {
		order   *order.Order
		reading *wire.Reading
	}
	var fired []firing
	for i := range readings {
		w := c.triggers.watches[readings[i].Probe]
		if w == nil || orders(w) == nil {
			continue
		}
		passed(orders(w), &readings[i], func(id order.ID) bool {
			o := l.order(id)
			if len(fired) < most && block >= o.Spec.MinBlock && !l.restsAfter(o.LastCheck, block) {
				fired = append(fired, firing{o, &readings[i]})
			}
			return len(fired) < most
		})
	}
	for _, f := range fired {
		if place, idle := l.findIdle(f.order); idle {
			l.fireIdle(place, f.order)
		} else if !f.order.HasSlot() { // Else it was idle, and an earlier reading has fired it.
			l.fireAs(f.order, f.reading, at, block)
		}
	}
	return len(fired)
}

// TakeOverflow reports, once, whether a chain's last readings may have left orders unfired. It changes the effect of no entry.
func (l *Ledger) TakeOverflow(chainID uint64) (overflowed bool) {
	t := &l.chains[chainID].triggers
	overflowed, t.overflowed = t.overflowed, false
	return overflowed
}

// restsAfter reports whether an order's last check still keeps it from firing at a block.
func (l *Ledger) restsAfter(check *order.LastCheck, block uint64) bool {
	if check == nil || l.version >= 3 && l.now < check.At.Add(-maxRest) {
		return false // A check that was dated far ahead must not disarm its order for that long.
	}
	return (l.now < check.RestUntil || check.Block >= block && l.now < check.At.Add(restAfterCheck))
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
