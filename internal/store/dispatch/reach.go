package dispatch

import (
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// A fence starts from what the chain shows. If a reorg has removed many of a lane's lost transactions for good, the later
// ones lie beyond it. Only the witnesses know how far the lost journal went.

// attestedReach returns the highest next nonce that any witness names for each lane.
func (l *Leader) attestedReach() map[order.LaneID]order.Nonce {
	reach := map[order.LaneID]order.Nonce{}
	if l.cfg.Witnesses == nil {
		return reach
	}
	attestations, _ := l.cfg.Witnesses.Attestations()
	for i := range attestations {
		for _, next := range attestations[i].Commit.Reached {
			reach[next.Lane] = max(reach[next.Lane], next.Nonce)
		}
	}
	return reach
}

// reached is what witnesses are shown. It takes the place of what they remembered, and so includes that. It leaves out
// what is signed in a recovery, or a fence would chase its own no-ops.
func (l *Leader) reached() (all []order.Slot) {
	reach := l.attestedReach()
	for _, ln := range l.ledger.Lanes() {
		next := reach[ln.ID]
		if !l.ledger.Recovering() {
			next = max(next, ln.Next)
		}
		if next != 0 {
			all = append(all, order.Slot{Lane: ln.ID, Nonce: next})
		}
	}
	return all
}

// lengthenFences makes a step ask for longer fences where they end less than a window past the lost journal, whose last
// signatures no witness may have been shown. A fence moves as lost transactions are found, so it is judged once it is mined.
func (l *Leader) lengthenFences(step *wire.Recover) {
	reach, short := l.attestedReach(), map[order.LaneID]uint64{}
	for _, c := range l.chains {
		for _, ln := range c.lanes {
			end, fence := reach[ln.id]+order.Nonce(l.windowToFence(c)), ln.state.Fence
			if reach[ln.id] != 0 && fence != 0 && fence < end && (ln.state.Mined >= fence || step.Resume) {
				short[ln.id] = uint64(end - fence)
			}
		}
	}
	if len(short) == 0 {
		return
	}
	for _, view := range l.ledger.Recovery(step.Lanes).Lanes {
		for i := range step.Lanes {
			if step.Lanes[i].Lane == view.Lane {
				step.Lanes[i].Window = view.Window + short[view.Lane]
			}
		}
	}
}
