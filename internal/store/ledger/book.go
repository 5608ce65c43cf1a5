package ledger

import (
	"cmp"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// A leader tells a chain's follower how the trigger calls change. None of this is replicated, or affects a command.

// untold lists the watches of whose changes the follower has not heard.
type untold struct {
	watches []*watch
	// series marks those that are listed. While open is false, none are.
	series uint64
	open   bool
}

// changed lists a watch. A list that nobody takes, as on a former leader, is given up.
func (t *triggers) changed(w *watch) {
	switch u := &t.untold; {
	case !u.open || w.listedIn == u.series:
	case len(u.watches) > len(t.watches)+maxWatches:
		u.watches, u.open = nil, false
	default:
		w.listedIn, u.watches = u.series, append(u.watches, w)
	}
}

// RetellBook makes changes of all of a chain's trigger calls: those with these digests, and then those with the most orders first.
func (l *Ledger) RetellBook(chainID uint64, first ...common.Hash) {
	t := &l.chains[chainID].triggers
	t.untold = untold{series: t.untold.series + 1, open: true}
	for _, digest := range first {
		if w := t.watches[digest]; w != nil {
			t.changed(w)
		}
	}
	for _, w := range t.resting(func(*watch) bool { return true }) {
		t.changed(w)
	}
}

// resting returns the wanted watches on which orders rest, those with the most first.
func (t *triggers) resting(wanted func(*watch) bool) []*watch {
	type keyed struct { // A sort that followed the pointers would take several times as long.
		orders int
		number uint64
		watch  *watch
	}
	var all []keyed
	for _, w := range t.watches {
		if wanted(w) && w.orders.Len() > 0 {
			all = append(all, keyed{w.orders.Len(), w.number, w})
		}
	}
	slices.SortFunc(all, func(a, b keyed) int { return cmp.Or(b.orders-a.orders, cmp.Compare(a.number, b.number)) })
	watches := make([]*watch, len(all))
	for i := range all {
		watches[i] = all[i].watch
	}
	return watches
}

// TakeBookChanges moves changes to a message, until it holds so many or so many bytes. It reports false if RetellBook must come first.
func (l *Ledger) TakeBookChanges(chainID uint64, to *wire.BookChanges, count, bytes int) bool {
	t := &l.chains[chainID].triggers
	u := &t.untold
	for ; len(u.watches) > 0 && count > 0 && bytes > 0; count-- {
		w := u.watches[0]
		w.listedIn, u.watches[0], u.watches = 0, nil, u.watches[1:]
		bytes -= t.tell(w, false, to)
		if w.probe.Append != nil {
			bytes -= t.tell(w, true, to)
		}
	}
	to.More = len(u.watches) > 0
	return u.open
}

// tell adds one way of reading a watch to a message, and returns the bytes that it takes.
func (t *triggers) tell(w *watch, updated bool, to *wire.BookChanges) int {
	if orders := w.restingBy(updated); orders > 0 {
		to.Watches = append(to.Watches, wire.Watch{Probe: w.probe, Orders: orders, Bounds: w.bounds(), Updated: updated, Guarded: updated || w.plain == 0})
		return probeSize(&w.probe)
	}
	// A revision of a call's only order gives it a new watch, which is listed later.
	digest := w.probe.Digest()
	if successor := t.watches[digest]; successor == nil || successor.restingBy(updated) == 0 {
		to.Gone = append(to.Gone, wire.WatchName(digest, updated))
	}
	return 0
}

// restingBy counts the orders whose triggers are read in one way.
func (w *watch) restingBy(updated bool) int {
	if updated {
		return w.behindUpdate
	}
	return w.orders.Len() - w.behindUpdate
}

// bounds returns the threshold of each comparison that is passed first, or nil if one has no such threshold.
func (w *watch) bounds() (bounds []wire.Bound) {
	for least, more := w.orders.Min(); more; {
		end := threshold{Bound: wire.Bound{Op: least.Op, Signed: least.Signed}, id: ^order.ID(0), early: least.early, updated: least.updated}
		end.Value.SetAllOne()
		if end.Signed {
			end.Value.Rsh(&end.Value, 1)
		}
		var most threshold
		w.orders.Descend(end, func(t threshold) bool { most = t; return false })
		first := most
		if least.Op == order.Gt || least.Op == order.Gte {
			first = least
		}
		if least.Op <= order.Ne && least.Value != most.Value {
			return nil
		}
		bounds, more = append(bounds, first.Bound), false
		w.orders.Ascend(end, func(t threshold) bool { least, more = t, true; return false })
	}
	return bounds
}

// Firing returns the readings of which some resting order's trigger is true. Only those are worth a place in the log.
// It returns one for each way of reading a call, since a second would fire the same orders again.
func (l *Ledger) Firing(chainID uint64, readings []wire.Reading) (firing []wire.Reading) {
	t, taken := &l.chains[chainID].triggers, map[common.Hash]bool{}
	for _, reading := range readings {
		w := t.watches[reading.Probe]
		if w == nil {
			continue
		}
		if name := wire.WatchName(reading.Probe, reading.Updated); !taken[name] && w.firesAny(&reading) {
			taken[name], firing = true, append(firing, reading)
		}
	}
	return firing
}

func (w *watch) firesAny(reading *wire.Reading) bool {
	for range passed(w.orders, reading) {
		return true
	}
	return false
}

// ListProbes returns the wanted ones among the distinct trigger calls of a chain's resting orders.
func (l *Ledger) ListProbes(chainID uint64, wanted func(*order.Probe) bool) (probes []order.Probe) {
	for _, w := range l.chains[chainID].triggers.resting(func(w *watch) bool { return wanted(&w.probe) }) {
		probes = append(probes, w.probe)
	}
	return probes
}
