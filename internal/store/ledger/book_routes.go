package ledger

import (
	"cmp"
	"slices"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// A trigger that appends is read behind its source's update call if its order is guarded, since only a carrier makes that call.
// Routes are in the nodes' files, and not in the log. So the leader says in each reading whose it is not. See journal/carried-sources.md.

// functionCounts counts resting orders whose triggers append.
type functionCounts map[order.Function]int

func (counts *functionCounts) add(f order.Function, count int) {
	if *counts == nil {
		*counts = functionCounts{}
	}
	if (*counts)[f] += count; (*counts)[f] == 0 {
		delete(*counts, f)
	}
}

// countFunction takes an order that has come to rest on a watch, or has left it.
func (t *triggers) countFunction(w *watch, o *order.Order, count int) {
	if w.probe.Append != nil {
		w.functions.add(o.Spec.Function(), count)
		t.functions.add(o.Spec.Function(), count)
	}
}

// RouteBook takes the routes that prevail on a chain. A leader calls it before TakeBookChanges.
func (l *Ledger) RouteBook(chainID uint64, isGuarded func(order.Function) bool) {
	t := &l.chains[chainID].triggers
	routes, moved := make(map[order.Function]bool, len(t.functions)), false
	for f := range t.functions {
		routes[f] = isGuarded(f)
		was, known := t.guarded[f]
		moved = moved || known && was != routes[f]
	}
	t.guarded = routes
	if !moved {
		return
	}
	for _, w := range t.resting(func(w *watch) bool { return w.probe.Append != nil }) {
		t.changed(w)
	}
}

// restingBy counts a watch's orders whose triggers are read in one way.
func (t *triggers) restingBy(w *watch, updated bool) int {
	guarded := 0
	for f, count := range w.functions {
		if t.guarded[f] {
			guarded += count
		}
	}
	if updated {
		return guarded
	}
	return w.orders.Len() - guarded
}

// readOtherwise lists the functions of a watch's orders whose triggers are not read in one way.
func (t *triggers) readOtherwise(w *watch, updated bool) (others []order.Function) {
	for f := range w.functions {
		if guarded, known := t.guarded[f]; !known || guarded != updated {
			others = append(others, f)
		}
	}
	slices.SortFunc(others, func(a, b order.Function) int {
		return cmp.Or(a.To.Cmp(b.To), cmp.Compare(a.Selector, b.Selector), namedLast(a)-namedLast(b))
	})
	return others
}

func namedLast(f order.Function) int {
	if f.NamesSigner {
		return 1
	}
	return 0
}

func excepts(functions []order.Function, o *order.Order) bool {
	return len(functions) > 0 && slices.Contains(functions, o.Spec.Function())
}
