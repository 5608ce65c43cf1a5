package dispatch

import (
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// progress is what a chain has lately mined, by which a holder tells a queue from a stuck nonce.
type progress struct {
	mined  uint64
	served [order.Priorities]uint64
	// earliest holds, for each tag with a call that blocks have left out, the block of the first such call's
	// first check. It is as of the block earliestAt.
	earliest   map[string]uint64
	earliestAt order.BlockRef
}

func (p *progress) note(o *order.Order) {
	if o.Inclusion != nil {
		p.mined = max(p.mined, o.Inclusion.Block.Number)
		p.served[o.Spec.Priority] = max(p.served[o.Spec.Priority], o.Attempts[0].Checked.Number)
	}
}

// unmined visits a lane's unmined slots in order.
func (l *Leader) unmined(ln *laneState) func(yield func(*order.Order) bool) {
	return func(yield func(*order.Order) bool) {
		for nonce := ln.state.Mined; nonce < ln.state.Next; nonce++ {
			if o := l.ledger.At(order.Slot{Lane: ln.id, Nonce: nonce}); o != nil && !yield(o) {
				return
			}
		}
	}
}

// earliestCalls returns progress.earliest for the chain's newest block.
func (l *Leader) earliestCalls(c *chainState) map[string]uint64 {
	p, cursor := &c.progress, c.state.Cursor
	if p.earliest != nil && p.earliestAt == cursor {
		return p.earliest
	}
	p.earliest, p.earliestAt = map[string]uint64{}, cursor
	for _, ln := range c.lanes {
		for o := range l.unmined(ln) {
			checked, tag := o.Attempts[0].Checked.Number, order.Tag(o.Spec.Key)
			if checked >= cursor.Number {
				break
			}
			if first, known := p.earliest[tag]; tag != "" && o.Failure == nil && (!known || checked < first) {
				p.earliest[tag] = checked
			}
		}
	}
	return p.earliest
}

// progressOf returns what a lane's holder has yet to be told, or nil.
func (l *Leader) progressOf(ln *laneState) *wire.Progress {
	c := ln.chain
	if ln.state.Unmined() == 0 || !ln.attached && ln.toldChain.Cursor == c.state.Cursor && ln.toldLane.Mined == ln.state.Mined {
		return nil
	}
	p := &wire.Progress{Cursor: c.state.Cursor.Number, Mined: c.progress.mined, Served: c.progress.served}
	if ln.attached && ln.state.Mined > ln.state.First {
		p.Previous = l.ledger.At(order.Slot{Lane: ln.id, Nonce: ln.state.Mined - 1})
	}
	earliest := l.earliestCalls(c)
	for o := range l.unmined(ln) {
		checked := o.Attempts[0].Checked
		if o.Spec.Trigger != nil && l.ledger.Orphaned(c.state.ID, checked) {
			p.Unfired = append(p.Unfired, o.Nonce)
		}
		if first, known := earliest[order.Tag(o.Spec.Key)]; known && first < checked.Number {
			p.Behind = append(p.Behind, o.Nonce)
		}
	}
	return p
}
