package schedule

import (
	"maps"
	"slices"

	"github.com/tidwall/btree"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// group is the queue for one of the ledger's groups: an exclusive tag or an oco set.
type group struct {
	// out means that a lane has one of the group's orders.
	out bool
	// waiting is kept by chain, so that a chain that is down holds up only its own orders.
	waiting map[uint64]*btree.BTreeG[*Ticket]
}

// servedSooner orders the tickets of one group, or for one lane.
func (t *Ticket) servedSooner(u *Ticket) bool {
	if t.priority() != u.priority() {
		return slices.Index(serviceOrder[:], t.priority()) < slices.Index(serviceOrder[:], u.priority())
	}
	return t.older(u)
}

func (s *Scheduler) group(name string) *group {
	g := s.groups[name]
	if g == nil {
		g = &group{waiting: map[uint64]*btree.BTreeG[*Ticket]{}}
		s.groups[name] = g
	}
	return g
}

// item keeps two orders of one group from being out together, since the ledger would refuse the
// second and with it the rest of its batch.
func (s *Scheduler) item(t *Ticket) (item wire.Item, blockedBy string) {
	for _, name := range ledger.Groups(t.order.Spec) {
		if g := s.groups[name]; g != nil && g.out {
			return item, name
		}
	}
	return s.ledger.Item(t.order)
}

// markOut records whether a lane has an order.
func (s *Scheduler) markOut(spec *order.Spec, out bool) {
	for _, name := range ledger.Groups(spec) {
		s.group(name).out = out
	}
}

// park sets a ticket aside until its group's turn may have come.
func (s *Scheduler) park(t *Ticket, name string) {
	s.enter(t, parked)
	g := s.group(name)
	if g.waiting[t.chain.id] == nil {
		g.waiting[t.chain.id] = ledger.NewTree((*Ticket).servedSooner)
	}
	t.group = name
	g.waiting[t.chain.id].Set(t)
}

// passTurn readies the first waiter of each of an order's groups but one. That waiter passes the
// turn on in its own time, so a long line costs one wake-up for each order.
func (s *Scheduler) passTurn(spec *order.Spec, except string) {
	for _, name := range ledger.Groups(spec) {
		g := s.groups[name]
		if g == nil || g.out || name == except {
			continue
		}
		for _, chainID := range slices.Sorted(maps.Keys(g.waiting)) {
			if t, ok := g.waiting[chainID].Min(); ok {
				s.enter(t, ready)
			}
			if g.waiting[chainID].Len() == 0 {
				delete(g.waiting, chainID)
			}
		}
		if len(g.waiting) == 0 {
			delete(s.groups, name)
		}
	}
}
