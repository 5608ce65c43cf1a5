package dispatch

import (
	"sync"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// maxVacant is how many vacant nonces a holder is told of with each block.
const maxVacant = 1024

// progress is what a chain has lately mined, by which a holder tells a queue from a stuck nonce.
type progress struct {
	blocks wire.Progress
	// earliest holds, for each tag with a call that blocks have left out, the block of the first such call's
	// first check. It is as of the block earliestAt.
	earliest   map[order.TagHash]uint64
	earliestAt order.BlockRef
}

func (p *progress) note(o *order.Order) {
	if o.OwnsSlot() && o.Inclusion != nil {
		p.blocks.NoteMined(o)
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

// outline is what progress needs of an unmined slot. Every block has all of those looked at, and visiting
// their orders took a fifth of a busy leader's time under its lock. See journal/leader-lock.md.
type outline struct {
	tag                order.TagHash
	checked            uint64
	triggered, stopped bool
	// after means that it has a prerequisite, and follows that it was signed before that was final.
	after, follows bool
}

func outlineOf(o *order.Order) (slot outline) {
	if o == nil {
		return slot
	}
	if tag := order.Tag(o.Spec.Key); tag != "" {
		slot.tag = order.HashTag(tag)
	}
	slot.checked, slot.triggered, slot.stopped = o.Attempts[0].Checked.Number, o.Spec.Trigger != nil, o.Failure != nil
	slot.after, slot.follows = o.Spec.After != "", o.Dependency != order.Met
	return slot
}

// outlinesUntil returns the outlines of a lane's unmined slots below a nonce, and of any later ones that it has.
func (l *Leader) outlinesUntil(ln *laneState, end order.Nonce) []outline {
	if mined := ln.state.Mined; mined < ln.outlinedFrom {
		ln.outlines, ln.outlinedFrom = nil, mined
	} else {
		ln.outlines, ln.outlinedFrom = ln.outlines[min(mined-ln.outlinedFrom, order.Nonce(len(ln.outlines))):], mined
	}
	for nonce := ln.outlinedFrom + order.Nonce(len(ln.outlines)); nonce < end; nonce++ {
		ln.outlines = append(ln.outlines, outlineOf(l.ledger.At(order.Slot{Lane: ln.id, Nonce: nonce})))
	}
	return ln.outlines
}

// outline notes a new version of the order in an unmined slot.
func (l *Leader) outline(ln *laneState, o *order.Order) {
	if i := int(o.Nonce - ln.state.Mined); i < len(l.outlinesUntil(ln, o.Nonce)) {
		ln.outlines[i] = outlineOf(o)
	} else {
		ln.outlines = append(ln.outlines, outlineOf(o))
	}
}

// earliestCalls returns progress.earliest for the chain's newest block.
func (l *Leader) earliestCalls(c *chainState) map[order.TagHash]uint64 {
	p, cursor := &c.progress, c.state.Cursor
	if p.earliest != nil && p.earliestAt == cursor {
		return p.earliest
	}
	p.earliest, p.earliestAt = make(map[order.TagHash]uint64, len(p.earliest)), cursor
	for _, ln := range c.lanes {
		for _, slot := range l.outlinesUntil(ln, ln.state.Next) {
			if slot.checked >= cursor.Number {
				break
			}
			if first, known := p.earliest[slot.tag]; slot.tag != 0 && !slot.stopped && (!known || slot.checked < first) {
				p.earliest[slot.tag] = slot.checked
			}
		}
	}
	return p.earliest
}

// lastNoopOfMember returns wire.Progress.LastNoop. The slot's order may be nil.
func (l *Leader) lastNoopOfMember(o *order.Order) uint64 {
	if o == nil || !o.IsCarrier() || len(o.Manifest.Members) != 1 {
		return 0
	}
	tries := l.ledger.Order(o.Manifest.Members[0].Key).Tries
	if len(tries) == 0 {
		return 0
	}
	last := &tries[len(tries)-1]
	if noop := l.ledger.At(last.Slot); last.Inclusion.Outcome == order.NoopMined && noop != nil && noop.Failure != nil && noop.Failure.Reason.IsForTime() {
		return last.Inclusion.Block.Number
	}
	return 0
}

// progressOf returns what a lane's holder has yet to be told, or nil.
func (l *Leader) progressOf(ln *laneState) *wire.Progress {
	c := ln.chain
	missedNews := ln.attached || c.state.Private && ln.toldLane.Unmined() == 0 // An empty lane has not heard that the relays work.
	if ln.state.Unmined() == 0 || !missedNews && ln.toldChain.Cursor == c.state.Cursor && ln.toldLane.Mined == ln.state.Mined {
		return nil
	}
	p := new(c.progress.blocks)
	l.reviewBreaks() // A holder may attach before the next tick.
	p.Cursor, p.BackAt = c.state.Cursor.Number, l.breaks.endedAt
	if ln.attached && ln.state.Mined > ln.state.First {
		p.Previous = l.ledger.At(order.Slot{Lane: ln.id, Nonce: ln.state.Mined - 1})
	}
	if ln.attached {
		p.Stall, p.Wall = new(l.ledger.Stall(ln.id)), l.stamp().Wall
	}
	p.LastNoop = l.lastNoopOfMember(l.ledger.At(order.Slot{Lane: ln.id, Nonce: ln.state.Mined}))
	p.Vacant = l.ledger.Vacant(ln.id, maxVacant)
	earliest, reopened := l.earliestCalls(c), sync.OnceValue(func() bool { return l.ledger.Reopened(c.state.ID) })
	for i, slot := range l.outlinesUntil(ln, ln.state.Next) {
		nonce := ln.state.Mined + order.Nonce(i)
		if slot.triggered && l.ledger.Orphaned(c.state.ID, l.ledger.At(order.Slot{Lane: ln.id, Nonce: nonce}).Attempts[0].Checked) {
			p.Unfired = append(p.Unfired, nonce)
		}
		if at := (order.Slot{Lane: ln.id, Nonce: nonce}); slot.follows && l.ledger.Stranded(l.ledger.At(at)) || slot.after && reopened() && l.ledger.Overtakes(l.ledger.At(at)) {
			p.Stranded = append(p.Stranded, nonce)
		}
		if first, known := earliest[slot.tag]; known && first < slot.checked {
			p.Behind = append(p.Behind, nonce)
		}
	}
	return p
}
