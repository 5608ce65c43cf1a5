package dispatch

import (
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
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

// renewFences follows a restart of every store during a recovery, which a lost history may have ended. From version 7 the ledger
// begins its fences anew. An older one can only lengthen them.
func (l *Leader) renewFences() {
	if !l.ledger.Recovering() || l.ledger.Version() >= ledger.RestartFenceFrom || l.awaitsUpgrade() {
		return
	}
	var fenced, longer []wire.LaneWindow
	for _, ln := range l.ledger.Lanes() {
		fenced = append(fenced, wire.LaneWindow{Lane: ln.ID})
	}
	for _, view := range l.ledger.Recovery(fenced).Lanes {
		ln := l.lanes[view.Lane]
		end := max(ln.state.Next, ln.state.Mined) + order.Nonce(windowsFenced*l.windowToFence(ln.chain))
		if view.Fence != 0 && view.Fence < end {
			longer = append(longer, wire.LaneWindow{Lane: view.Lane, Window: view.Window + uint64(end-view.Fence)})
		}
	}
	if longer != nil {
		l.propose(ledger.Op{Recover: &wire.Recover{Fence: true, Lanes: longer}}, func(ledger.Outcome) { l.streamChains() })
	}
}
