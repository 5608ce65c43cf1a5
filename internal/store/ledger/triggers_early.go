package ledger

import (
	"cmp"

	"github.com/tidwall/btree"
)

// A reading would visit, at every block, each stop that it cannot fire yet for its MinBlock. So those stand aside until then.

type earlyOrder struct {
	minBlock uint64
	place    threshold
	watch    *watch
}

func (a earlyOrder) before(b earlyOrder) bool {
	return cmp.Or(cmp.Compare(a.minBlock, b.minBlock), cmp.Compare(a.place.id, b.place.id)) < 0
}

func keep[T any](set *btree.BTreeG[T], item T, kept bool) {
	if kept {
		set.Set(item)
	} else {
		set.Delete(item)
	}
}

// Arm lets Firing see the stops whose MinBlock a chain's block has reached. It changes the effect of no entry.
func (l *Ledger) Arm(chainID, block uint64) { l.chains[chainID].triggers.arm(block) }

func (t *triggers) arm(block uint64) {
	t.armedTo = max(t.armedTo, block)
	if t.early == nil {
		return
	}
	for next, found := t.early.Min(); found && next.minBlock <= block; next, found = t.early.Min() {
		t.early.Delete(next)
		next.watch.keep(next.place, false)
		next.place.early = false
		next.watch.keep(next.place, true)
	}
}
