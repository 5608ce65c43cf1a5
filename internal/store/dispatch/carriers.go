package dispatch

import (
	"slices"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// A stuck nonce strands no guarded order. Its next try may go at once on another lane, since its ticket lets only one succeed.
// The stuck carrier stays as it is, and the guard skips its members if it is mined later.

const (
	// leftAfterBlocks is how many blocks must have left a carrier out. A lane is also called stuck while one send is slow.
	leftAfterBlocks = 2
	// leavingPerBlock bounds the members of one lane's carriers that one command lets go on.
	leavingPerBlock = 4096
)

// reviewCarriers lets the members of a stuck lane's carriers go on, if another lane could take them.
func (l *Leader) reviewCarriers() {
	for _, c := range l.chains {
		l.reviewSizes(c) // Before any member goes on.
		cursor := c.state.Cursor.Number
		for _, ln := range c.lanes {
			heldUp := ln.queue.Health == wire.Stuck && !ln.queue.Moves() || ln.queue.Health == wire.Unfunded
			if !heldUp || ln.reviewedIn == cursor || l.catchesUp(c) || !slices.ContainsFunc(c.lanes, (*laneState).sends) {
				continue
			}
			ln.reviewedIn = cursor
			if ids := l.leftOut(ln, cursor); ids != nil {
				l.propose(ledger.Op{Stuck: ids, Holdups: l.holdupsOfChain(c)}, func(ledger.Outcome) {})
			}
		}
	}
}

// sends reports whether a lane takes any order, and is not held up.
func (ln *laneState) sends() bool {
	return ln.queue.Health == wire.Healthy && ln.queue.GuardTrouble == "" && !ln.queue.NamedOnly && ln.state.ModeOn(ln.chain.state) == order.Active
}

// leftOut returns the lane's carriers that blocks have left out, and whose members still wait for them.
func (l *Leader) leftOut(ln *laneState, cursor uint64) (ids []order.ID) {
	members := 0
	for o := range l.unmined(ln) {
		if o.Attempts[0].Checked.Number+leftAfterBlocks > cursor || members >= leavingPerBlock {
			break
		}
		if o.IsCarrier() && l.ledger.MayLeave(o) {
			ids, members = append(ids, o.ID), members+len(o.Manifest.Members)
		}
	}
	return ids
}
