package lane

import (
	"cmp"
	"slices"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// That a stop has fired, or that a prerequisite has succeeded, is the store's word, and holds only on the branch that it has
// followed. A lane sees a reorg several round trips sooner. So it takes that word only for a block that is on the same branch.

// headsKept bounds how far apart two blocks may be and still be compared.
const headsKept = 128

// lineage holds the latest heads, for their parents.
type lineage []chain.Head

// kinship is what is known of two blocks.
type kinship uint8

const (
	// unlinked means that the lane did not see a block between them.
	unlinked kinship = iota
	sameBranch
	forked
)

func (g *lineage) note(head *chain.Head) {
	if g.find(head.BlockRef) == nil {
		*g = append((*g)[max(len(*g)+1-headsKept, 0):], *head)
	}
}

func (g *lineage) find(ref order.BlockRef) *chain.Head {
	for i := range slices.Backward(*g) {
		if (*g)[i].BlockRef == ref {
			return &(*g)[i]
		}
	}
	return nil
}

func (g *lineage) relate(a, b order.BlockRef) kinship {
	if a.Number < b.Number {
		a, b = b, a
	}
	for a.Number > b.Number {
		head := g.find(a)
		if head == nil {
			// A head with that number and another hash shows that the chain has changed branch.
			if slices.ContainsFunc(*g, func(h chain.Head) bool { return h.Number == a.Number }) {
				return forked
			}
			return unlinked
		}
		a = order.BlockRef{Number: a.Number - 1, Hash: head.Parent}
	}
	if a != b {
		return forked
	}
	return sameBranch
}

func restsOnStore(o *order.Order) bool { return o.Spec.Trigger != nil || o.Dependency != order.Met }

// followed reports whether the store's word on a slot holds at a block. No reorg can remove what was final when the slot was opened or since.
func (l *Lane) followed(s *openSlot, block order.BlockRef) bool {
	kin := l.lineage.relate(block, l.chain.Cursor)
	return kin == sameBranch || kin == unlinked && s.Order.Attempts[0].Checked.Number <= l.final
}

// stillOnBranch reports whether a call that rests on the store's word may go out on its last check. Where the lane
// has missed a block, that check is good for one send, since a fast chain may never stand still for long enough.
func (l *Lane) stillOnBranch(s *openSlot) bool {
	if !restsOnStore(s.Order) {
		return true
	}
	kin := l.lineage.relate(l.head.BlockRef, s.checkedOn)
	if l.chain.Cursor.Number >= s.checkedOn.Number && l.lineage.relate(l.chain.Cursor, s.checkedOn) == forked {
		return false
	}
	return kin == sameBranch || kin == unlinked && s.offeredAt < s.checkedAt
}

// followsPrerequisite reports whether a block is on the branch on which an unsigned order's prerequisite has succeeded.
func (l *Lane) followsPrerequisite(item *wire.Item, work *wire.Work, block order.BlockRef) bool {
	return item.Spec.After == "" || len(item.After) == 0 || l.lineage.relate(block, cmp.Or(work.Cursor, l.chain.Cursor)) == sameBranch
}
