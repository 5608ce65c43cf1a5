package dispatch

import (
	"fmt"
	"maps"
	"slices"

	"github.com/kestrel-perps/kestrel/internal/node/pki"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// The lost history may have used a key or a chain that is newer than the kept state. Until the ledger has that lane
// again, nothing reads its transactions or fences its nonces. Each signer that used it is a witness of it, and one node's file is enough too.

const whyLaneless = "the lost history may have used it, and the stores have no such lane: put its key and chain in every node's configuration, and start every shard"

// attestedLanes returns those that witnesses know of, and that a recovery's ledger has never had. Before version 5 only they can remember such a lane.
func (l *Leader) attestedLanes() (ids []order.LaneID) {
	if l.cfg.Witnesses == nil || !l.ledger.Recovering() {
		return nil
	}
	attestations, _ := l.cfg.Witnesses.Attestations()
	for i := range attestations {
		if c := &attestations[i].Commit; c.Generation == l.ledger.Generation() || l.ledger.Lost(c) {
			ids = l.appendLacking(ids, c)
		}
	}
	return ids
}

// appendLacking adds the lanes that a commit names and the ledger lacks. One that was used and then retired is only in its Reached.
func (l *Leader) appendLacking(ids []order.LaneID, c *wire.Commit) []order.LaneID {
	for _, slot := range slices.Concat(c.Starts, c.Reached) {
		if l.lanes[slot.Lane] == nil && !slices.Contains(ids, slot.Lane) {
			ids = append(ids, slot.Lane)
		}
	}
	return ids
}

// lostLanes returns those that a recovery's ledger lacks, and that the lost history had on a chain which it follows.
func (l *Leader) lostLanes() []order.LaneID {
	if !l.ledger.Recovering() || l.awaitsUpgrade() {
		return nil
	}
	ids := l.appendLacking(l.attestedLanes(), l.ledger.NewestLost())
	return slices.DeleteFunc(ids, func(id order.LaneID) bool { return l.chain(id.ChainID) == nil })
}

// addLostLanes has a recovery read them, even if their keys have left the configuration.
func (l *Leader) addLostLanes() {
	if ids := l.lostLanes(); len(ids) > 0 {
		l.place(l.addition(ids))
	}
}

// starts is what witnesses are shown. It takes the place of what they remembered, and so includes those lanes, even before version 5.
func (l *Leader) starts() []order.Slot {
	starts := l.ledger.Starts()
	if slices.ContainsFunc(l.ledger.Lanes(), func(ln *order.Lane) bool { return ln.Key == order.Retired }) {
		starts = slices.DeleteFunc(starts, func(start order.Slot) bool { return l.ledger.RetiredForGood(start.Lane) })
	}
	for _, id := range l.attestedLanes() {
		if !slices.ContainsFunc(starts, func(start order.Slot) bool { return start.Lane == id }) {
			starts = append(starts, order.Slot{Lane: id})
		}
	}
	return starts
}

// laneless returns the lanes that a recovery's ledger lacks.
func (l *Leader) laneless() (lanes []wire.LaneRecovery) {
	if !l.ledger.Recovering() {
		return nil
	}
	ids := slices.Concat(l.cfg.Lanes, l.ledger.LostLanes(), l.attestedLanes())
	for _, node := range l.files.byName {
		for _, key := range node.Placement.Keys {
			for _, rules := range node.Chains {
				if key.Shard == l.cfg.Shard && node.misplaced == nil {
					ids = append(ids, order.LaneID{ChainID: rules.ID, Signer: key.Address})
				}
			}
		}
	}
	slices.SortFunc(ids, order.LaneID.Compare)
	ids = slices.Compact(ids)
	for _, id := range ids {
		if l.lanes[id] == nil {
			lanes = append(lanes, wire.LaneRecovery{Lane: id, Unwatched: whyLaneless})
		}
	}
	return lanes
}

// barLaneless keeps a step from ending the recovery past such a lane, or while one could not be seen, and returns why.
func (l *Leader) barLaneless(step *wire.Recover) (refused string) {
	if !step.Resume || step.AcceptUnwatched || !l.ledger.Recovering() {
		return ""
	}
	if lanes := l.laneless(); lanes != nil {
		refused = fmt.Sprintf("lane %s is unwatched: %s", lanes[0].Lane, lanes[0].Unwatched)
	} else if !l.hearsASigner() {
		refused = "no signer is connected, and only a signer's disk is sure to tell of a key that the lost history used: start a signer, and resume again"
	}
	step.Resume = refused == ""
	return refused
}

func (l *Leader) hearsASigner() bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(l.files.byName)), func(node *file) bool { return node.Role == pki.Signer })
}
