package ledger

import (
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

func (l *Ledger) addLanes(ids []order.LaneID) {
	for _, id := range ids {
		c := l.chain(id.ChainID)
		if i, exists := c.findLane(id.Signer); !exists {
			c.lanes = slices.Insert(c.lanes, i, &lane{laneRecord: laneRecord{Lane: order.Lane{ID: id, Mode: order.Active}}})
		}
	}
}

// grant raises the epoch, which fences every write of the former holder.
func (l *Ledger) grant(g *Grant) {
	switch c, ln := l.lane(g.Lane); {
	case ln != nil:
		ln.Epoch++
		ln.Holder = g.Holder
	case c != nil && g.Lane.Signer == (common.Address{}):
		c.Epoch++
		c.Follower = g.Holder
	}
}

// configure reports whether the lane or chain exists.
func (l *Ledger) configure(change *wire.Configure) bool {
	set := func(mode *order.Mode, halt *string, ceilings *order.Ceilings, changed *order.Change) {
		if change.Mode >= order.Active && change.Mode <= order.Paused {
			*mode = change.Mode
		}
		if change.Mode == order.Active || change.Mode == order.Draining {
			*halt = ""
		}
		if change.CallCeiling != nil {
			ceilings.Call = *change.CallCeiling
		}
		if change.NoopCeiling != nil {
			ceilings.Noop = *change.NoopCeiling
		}
		*changed = order.Change{By: change.By, At: l.now}
	}
	switch c, ln := l.lane(change.Lane); {
	case ln != nil:
		set(&ln.Mode, &ln.Halt, &ln.Ceilings, &ln.Changed)
	case c != nil && change.Lane.Signer == (common.Address{}):
		set(&c.Mode, &c.Halt, &c.Ceilings, &c.Changed)
	default:
		return false
	}
	return true
}
