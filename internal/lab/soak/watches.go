package soak

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/kestrel-perps/kestrel/internal/lab/simchain/history"
	"github.com/kestrel-perps/kestrel/internal/lab/stops"
)

// The judge replays the venue that keeps stops on chain from the canonical blocks, and holds the watch's calls against it.

// venueCall is a call to that venue in a block: a trader's that succeeded, or one of Kestrel's.
type venueCall struct {
	data []byte
	// by is nil for a trader's.
	by        *tx
	succeeded bool
}

func (b *block) addTrader(mined *history.Receipt) {
	if mined.To == stops.Venue && mined.Succeeded {
		b.venue = append(b.venue, venueCall{data: slices.Clone(mined.Data()), succeeded: true})
	}
}

func isCallOf(method string, data []byte) bool {
	return bytes.HasPrefix(data, stops.VenueABI.Methods[method].ID)
}

// openStop sells. since is when the venue last became willing to execute it, or zero while it is not.
type openStop struct {
	trigger, limit uint64
	since          int64
}

type venue struct {
	price, lastID uint64
	open          map[uint64]*openStop
	// traded has the block of each stop's trade.
	traded map[uint64]uint64
}

func (v *venue) wouldExecute(id uint64) bool {
	s := v.open[id]
	return s != nil && v.price <= s.trigger && v.price >= s.limit
}

func (c *court) replay(v *venue, b *block, call venueCall) {
	switch id := argument(call.data, 0); {
	case call.by != nil:
		if first, traded := v.traded[call.by.stop]; traded {
			c.breaks("double_effect", "stop %d of chain %d traded in block %d, and its call was made again in %d", call.by.stop, c.ID, first, b.Number)
		} else if call.succeeded {
			c.counts["stops that a watch traded"]++
			v.traded[call.by.stop] = b.Number
			delete(v.open, call.by.stop)
		} else {
			c.counts["calls of a watch that reverted"]++
		}
	case isCallOf("place", call.data):
		v.lastID++
		v.open[v.lastID] = &openStop{trigger: argument(call.data, 2), limit: argument(call.data, 3)}
	case isCallOf("update", call.data) && v.open[id] != nil:
		v.open[id].trigger, v.open[id].limit = argument(call.data, 1), argument(call.data, 2)
	case isCallOf("cancel", call.data):
		delete(v.open, id)
	case isCallOf("setPrice", call.data):
		v.price = argument(call.data, 1)
	}
}

// judgeWatch requires that no stop's call is signed on a block in which the venue would refuse it, or is made after its trade,
// and that each stop which the venue would execute is traded in time.
func (c *court) judgeWatch() {
	signedOn, suspensions := map[*block][]*tx{}, c.suspensionsOf(nil)
	for _, t := range c.txs {
		for _, call := range append([]*tx{t}, t.members...) {
			if call.stop != 0 && c.signedUnder(suspensions, call) {
				c.breaks("signed_suspended", "stop %d of chain %d, at %s", call.stop, c.ID, clock(c.signed[t.slot]))
			}
			// A plain stop's bump may skip its trigger, and a carrier's is for all its members.
			if a := c.Journal[t.hash]; call.stop != 0 && a.Kind == "original" {
				signedOn[c.blocks[a.CheckedBlock]] = append(signedOn[c.blocks[a.CheckedBlock]], call)
			}
		}
	}
	v, freeBy := &venue{price: stops.FirstPrice, open: map[uint64]*openStop{}, traded: map[uint64]uint64{}}, c.freeBy()
	for n, b := range c.canonical {
		for _, call := range b.venue {
			c.replay(v, b, call)
		}
		for _, t := range signedOn[b] {
			if !v.wouldExecute(t.stop) {
				c.breaks("false_check", "stop %d of chain %d was signed at %s, and could not be executed in block %d", t.stop, c.ID, clock(c.signedAt(t)), b.Number)
			}
		}
		for id, s := range v.open {
			if !v.wouldExecute(id) {
				s.since = 0
				continue
			} else if s.since == 0 {
				s.since = b.Time
			}
			// Its call may wait for as long as any order, and then in a gap.
			waited := unsuspended(freeBy, suspensions, s.since, b.Time)
			if c.measure(fmt.Sprint("longest wait of a watched stop on ", c.ID), waited); waited > waitLimit+gapLimit || n == len(c.canonical)-1 {
				c.breaks("stop_left_open", "stop %d of chain %d could be executed from %s to %s", id, c.ID, clock(s.since), clock(b.Time))
				delete(v.open, id)
			}
		}
	}
}
