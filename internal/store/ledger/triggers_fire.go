package ledger

import (
	"iter"
	"slices"
	"time"

	"github.com/holiman/uint256"
	"github.com/tidwall/btree"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/prefetch"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// A stop has long left the processor's cache when it fires, so stops are visited in runs. See journal/firing.md.

const (
	// firingsPerOp bounds a command's time, far below that for which a leader resigns. A leader proposes the readings again for the rest.
	// Before version 8 the bound is firingsPerBlock.
	firingsPerOp, firingsPerBlock = 6000, 25_000
	// From shortFiringsFrom it is firingsPerShortOp, and a leader has several operations under way.
	firingsPerShortOp, shortFiringsFrom = 2000, 9
	// restAfterCheck is how long a failed check holds for its block's number. A reorg may put
	// another block there, and on a chain without empty blocks no later one need come.
	restAfterCheck = 5 * time.Second
	// maxRest is the longest that any check keeps an order from firing.
	maxRest = 5 * time.Second
)

// firing is a stop with the reading that fires it.
type firing struct {
	id      order.ID
	order   *order.Order
	reading *wire.Reading
}

// passed yields those of a watch's orders whose trigger a reading shows to be true.
func passed(orders *btree.BTreeG[threshold], reading *wire.Reading) iter.Seq[order.ID] {
	return func(yield func(order.ID) bool) {
		least, _ := orders.Min()
		most, _ := orders.Max()
		for op := order.Eq; op <= order.Gte; op++ {
			for _, signed := range []bool{false, true} {
				// Most watches have one comparison, and a search for each other would wait for memory.
				class := threshold{Bound: wire.Bound{Op: op, Signed: signed}, updated: reading.Updated}
				if least.class() <= class.class() && class.class() <= most.class() && !passedOf(orders, class, &reading.Value, yield) {
					return
				}
			}
		}
	}
}

// passedOf is passed for the class of a threshold with no value. It reports false if yield has.
func passedOf(orders *btree.BTreeG[threshold], from threshold, word *uint256.Int, yield func(order.ID) bool) bool {
	// The true thresholds start at the word for these, and at the lowest value for the rest.
	op, more := from.Op, true
	if op == order.Eq || op == order.Lt || op == order.Lte {
		from.Value = *word
	} else if from.Signed {
		from.Value.Lsh(uint256.NewInt(1), 255)
	}
	orders.Ascend(from, func(t threshold) bool {
		if t.class() != from.class() {
			return false
		}
		if t.holds(word) {
			more = yield(t.id)
			return more
		}
		return op == order.Lt || op == order.Ne // They skip the word itself and go on.
	})
	return more
}

// firingsAt returns the bound of an operation, from version 8.
func firingsAt(version uint8) int {
	if version >= shortFiringsFrom {
		return firingsPerShortOp
	}
	return firingsPerOp
}

// FiringsAhead returns how many operations that fire a leader should have under way. Whatever else it proposes waits for them all.
func (l *Ledger) FiringsAhead() int { return firingsPerOp / firingsAt(l.Version()) }

// fire queues the orders whose triggers are true at a block, for checks at another or later. From version 8 the urgent ones come first.
// It reports whether it may have left some.
func (l *Ledger) fire(c *chain, readings []wire.Reading, at, block uint64) (overflowed bool) {
	c.triggers.arm(block)
	left := firingsPerBlock
	if l.version >= BlocksFrom {
		left = firingsAt(l.version)
		left -= l.fireAmong(func(w *watch) *btree.BTreeG[threshold] { return w.urgent }, left, c, readings, at, block)
	}
	return l.fireAmong(func(w *watch) *btree.BTreeG[threshold] { return w.orders }, left, c, readings, at, block) == left
}

// fireAmong fires at most so many of some orders of each watch, and returns how many.
func (l *Ledger) fireAmong(orders func(*watch) *btree.BTreeG[threshold], most int, c *chain, readings []wire.Reading, at, block uint64) int {
	var fired []firing
	for i := 0; i < len(readings) && len(fired) < most; i++ {
		if w := c.triggers.watches[readings[i].Probe]; w != nil && orders(w) != nil {
			fired = l.appendArmed(fired, most, orders(w), &readings[i], block)
		}
	}
	for i, f := range fired {
		if i%prefetch.Run == 0 {
			l.showSoFar()
			l.fetchStops(fired[i:min(i+prefetch.Run, len(fired))])
		}
		if place, idle := l.findIdle(f.order); idle {
			l.fireIdle(place, f.order)
		} else if !f.order.HasSlot() { // Else it was idle, and an earlier reading has fired it.
			l.fireAs(f.order, f.reading, at, block)
		}
	}
	return len(fired)
}

// appendArmed appends those of some stops that a reading fires at a block, until there are so many. There must be fewer at first.
func (l *Ledger) appendArmed(fired []firing, most int, stops *btree.BTreeG[threshold], reading *wire.Reading, block uint64) []firing {
	judged := len(fired)
	judge := func() {
		run, sum := fired[judged:], 0
		for i := range run {
			run[i].order = l.order(run[i].id)
		}
		for _, f := range run {
			sum += int(f.order.State)
		}
		prefetch.Keep(sum)
		judged += len(slices.DeleteFunc(run, func(f firing) bool { return block < f.order.Spec.MinBlock || l.restsAfter(f.order.LastCheck, block) }))
		fired = fired[:judged]
	}
	for id := range passed(stops, reading) {
		if fired = append(fired, firing{id: id, reading: reading}); len(fired) == min(judged+prefetch.Run, most) {
			judge()
		}
		if judged == most {
			break
		}
	}
	judge()
	return fired
}

// restsAfter reports whether an order's last check still keeps it from firing at a block.
func (l *Ledger) restsAfter(check *order.LastCheck, block uint64) bool {
	if check == nil || l.version >= 3 && l.now < check.At.Add(-maxRest) {
		return false // A check that was dated far ahead must not disarm its order for that long.
	}
	return (l.now < check.RestUntil || check.Block >= block && l.now < check.At.Add(restAfterCheck))
}

// fetchStops brings a run of stops into the processor's cache.
func (l *Ledger) fetchStops(run []firing) {
	stops, sum := make([]*order.Order, 0, prefetch.Run), 0
	for _, f := range run {
		stops = append(stops, f.order)
		if e := l.orders.byID.get(f.id); e != nil {
			sum += int(e.state)
		}
	}
	prefetch.Keep(sum + prefetch.Stops(stops))
}
