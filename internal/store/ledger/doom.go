package ledger

import "github.com/kestrel-perps/kestrel/internal/order"

// Predecessors returns the orders in some slots, with the blocks that they are in now.
func (l *Ledger) Predecessors(slots []order.Slot) (before []order.Predecessor) {
	for _, slot := range slots {
		if o := l.At(slot); o != nil {
			before = append(before, order.Predecessor{Order: o.ID, Block: blockOf(o)})
		}
	}
	return before
}

// Fate returns the orders that must yet be final before a doom may end its order. It is lifted if one has left its block.
func (l *Ledger) Fate(d *order.Doom) (awaited []order.ID, lifted bool) {
	for _, p := range d.After {
		switch o := l.order(p.Order); {
		case o == nil || blockOf(o) != p.Block || o.State == order.Waiting: // A forerunner may rest for ever.
			return nil, true
		case !o.Ended() || o.HasSlot() && len(l.notFinal([]order.Slot{o.Slot()})) > 0: // A reorg may have undone its final block.
			awaited = append(awaited, o.ID)
		}
	}
	return awaited, false
}

func blockOf(o *order.Order) (block order.BlockRef) {
	if in := standing(o); in != nil {
		block = in.Block
	}
	return block
}
