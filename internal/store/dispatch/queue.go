package dispatch

import (
	"maps"
	"slices"
	"time"

	"github.com/tidwall/btree"

	"github.com/kestrel-perps/kestrel/internal/chain/evidence"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
)

// ticket is a queued order's place in line. It is in at most one tree at a time, and in none while
// a lane has it, a ruling on it is proposed, or it is in the line of slow ones.
type ticket struct {
	order *order.Order
	due   time.Duration
	// rank breaks ties. It is the order's ID, or the alias that it had first.
	rank order.ID
	in   *btree.BTreeG[*ticket]
	// void means that the order has left the queue, or been replaced by a revision.
	void bool
	// wakeAt ends a sleep. So does the chain's reaching wakeBlock, if that is set.
	wakeAt    time.Duration
	wakeBlock uint64
	// naps counts the checks that ended without a verdict.
	naps  int
	doubt evidence.Doubt
	// reverts holds the latest from each address that its simulation has failed from.
	reverts []revert
	// gas, unless zero, is the limit that its next check should try.
	gas uint64
	// company, unless zero, is the largest batch that the order may be in, since a larger ran out of time.
	company int
	// slow counts its checks in a row that ran out of time although it was alone.
	slow int
}

func (a *ticket) older(b *ticket) bool {
	return a.due < b.due || a.due == b.due && a.rank < b.rank
}

func (a *ticket) wakesSooner(b *ticket) bool {
	return a.wakeAt < b.wakeAt || a.wakeAt == b.wakeAt && a.rank < b.rank
}

func (a *ticket) moveTo(tree *btree.BTreeG[*ticket]) {
	if a.in != nil {
		a.in.Delete(a)
	}
	if a.in = tree; tree != nil {
		tree.Set(a)
	}
}

// queue holds every queued order.
type queue struct {
	tickets map[order.ID]*ticket
	chains  map[uint64]*chainQueue
	asleep  *btree.BTreeG[*ticket]
	turns   map[string]*turn
}

type chainQueue struct {
	// ready can be handed out, oldest first.
	ready *btree.BTreeG[*ticket]
	// forBlock are the sleepers that a new block may wake.
	forBlock map[*ticket]struct{}
	tickets  int
	// slow have run out of time even alone, and each try costs a lane that long. So they wait in
	// line, the least often slow first, and the next is readied at slowAt.
	slow      []*ticket
	slowAt    time.Duration
	functions functions
}

// turn is the line for one of the ledger's groups.
type turn struct {
	// out means that a lane has one of the group's orders.
	out bool
	// waiting is kept by chain, so that a chain that is down holds up only its own orders.
	waiting map[uint64]*btree.BTreeG[*ticket]
}

func newQueue() queue {
	return queue{
		tickets: map[order.ID]*ticket{}, chains: map[uint64]*chainQueue{},
		asleep: ledger.NewTree((*ticket).wakesSooner), turns: map[string]*turn{},
	}
}

func (q *queue) of(chainID uint64) *chainQueue {
	c := q.chains[chainID]
	if c == nil {
		c = &chainQueue{ready: ledger.NewTree((*ticket).older), forBlock: map[*ticket]struct{}{}}
		q.chains[chainID] = c
	}
	return c
}

func (q *queue) add(o *order.Order, now time.Duration) { q.tickets[o.ID] = q.line(o, now) }

// line puts an order in line without making it known by its ID.
func (q *queue) line(o *order.Order, now time.Duration) *ticket {
	t := &ticket{order: o, due: now, rank: o.ID}
	q.of(o.Spec.ChainID).tickets++
	q.makeReady(t)
	return t
}

func (q *queue) remove(t *ticket) {
	c := q.of(t.order.Spec.ChainID)
	t.moveTo(nil)
	t.void = true
	c.tickets--
	delete(c.forBlock, t)
	delete(q.tickets, t.order.ID)
}

func (q *queue) makeReady(t *ticket) {
	if c := q.of(t.order.Spec.ChainID); !t.void {
		delete(c.forBlock, t)
		t.moveTo(c.ready)
	}
}

// sleep sets a ticket aside until a time, or until its chain reaches a block if that is not zero.
func (q *queue) sleep(t *ticket, until time.Duration, block uint64) {
	t.moveTo(nil)
	t.wakeAt, t.wakeBlock = until, block
	t.moveTo(q.asleep)
	if block != 0 {
		q.of(t.order.Spec.ChainID).forBlock[t] = struct{}{}
	}
}

// wake readies the sleepers whose time has come, and returns the next one's.
func (q *queue) wake(now time.Duration) time.Duration {
	for t, ok := q.asleep.Min(); ok; t, ok = q.asleep.Min() {
		if t.wakeAt > now {
			return t.wakeAt
		}
		q.makeReady(t)
	}
	return never
}

// wakeSlow readies the next slow ticket, and reports whether there was one.
func (q *queue) wakeSlow(c *chainQueue) bool {
	for len(c.slow) > 0 {
		t := c.slow[0]
		if c.slow[0], c.slow = nil, c.slow[1:]; !t.void {
			q.makeReady(t)
			return true
		}
	}
	return false
}

// reached readies the sleepers that waited for a block.
func (q *queue) reached(chainID, block uint64) {
	for t := range q.of(chainID).forBlock {
		if t.wakeBlock <= block {
			q.makeReady(t)
		}
	}
}

func (q *queue) turn(group string) *turn {
	t := q.turns[group]
	if t == nil {
		t = &turn{}
		q.turns[group] = t
	}
	return t
}

// park sets a ticket aside until its group's turn may have come.
func (q *queue) park(t *ticket, group string) {
	line, chainID := q.turn(group), t.order.Spec.ChainID
	if line.waiting == nil {
		line.waiting = map[uint64]*btree.BTreeG[*ticket]{}
	}
	if line.waiting[chainID] == nil {
		line.waiting[chainID] = ledger.NewTree((*ticket).older)
	}
	t.moveTo(line.waiting[chainID])
}

// passTurn readies the oldest waiter of each of an order's groups but one. That waiter passes the
// turn on in its own time, so a long line costs one wake-up for each order.
func (q *queue) passTurn(spec *order.Spec, except string) {
	for _, group := range ledger.Groups(spec) {
		line := q.turns[group]
		if line == nil || line.out || group == except {
			continue
		}
		for _, chainID := range slices.Sorted(maps.Keys(line.waiting)) {
			if t, ok := line.waiting[chainID].Min(); ok {
				q.makeReady(t)
			}
			if line.waiting[chainID].Len() == 0 {
				delete(line.waiting, chainID)
			}
		}
		if len(line.waiting) == 0 {
			delete(q.turns, group)
		}
	}
}

// requeue keeps the queue equal to the ledger's queued orders.
func (l *Leader) requeue(change ledger.Change) {
	if old := change.Old; old != nil && old.State == order.Queued {
		t := l.queue.tickets[old.ID]
		if change.New.State == order.Queued && change.New.Spec == old.Spec {
			t.order = change.New
			return
		}
		l.queue.remove(t)
		if change.New.HasSlot() {
			l.queue.of(old.Spec.ChainID).functions.signed(change.New, t.reverts, l.now.Monotonic)
			l.history.waited(l.now.Monotonic - t.due)
			l.host.Waited(l.now.Monotonic - t.due)
		}
	}
	if change.New.State == order.Queued && l.queue.tickets[change.New.ID] == nil { // An early order has its ticket.
		l.queue.add(change.New, l.now.Monotonic)
	}
	if change.Old != nil {
		l.queue.passTurn(change.Old.Spec, "")
	}
}
