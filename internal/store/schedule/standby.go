package schedule

import (
	"cmp"
	"maps"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// Orders that wait for a source are the oldest, so their retries would stand before every other order while lanes cannot keep up.
// They leave an eighth of a lane's window. The rest stand by outside the line until such a batch ends, and are then called by their numbers.
// Each set of sources gets an equal share of those, for each address that is named, and divides it among its feeds. So however many
// wait for one that is dead, another's are soon tried.

// standbyWeight divides a source's share among priorities.
var standbyWeight = [order.Priorities]float64{order.Urgent: 16, order.Normal: 4, order.Low: 1}

type standby struct {
	tickets *tickets
	// serving is the number that was last first in a call. shares holds those that have given out a later one.
	serving float64
	shares  map[sourcesFrom]*share
}

type sourcesFrom struct {
	sources string
	signer  common.Address
}

// share holds the last number of each flow, and the sum of their weights.
type share struct {
	last   map[flow]float64
	weight float64
}

type flow struct {
	ids      string
	priority order.Priority
}

func newStandby() standby {
	return standby{tickets: ledger.NewTree((*Ticket).calledSooner), shares: map[sourcesFrom]*share{}}
}

// number gives an order its place, which it keeps until a lane takes it.
func (b *standby) number(spec *order.Spec) float64 {
	key, own := sourcesFrom{sourcesOf(spec), *cmp.Or(spec.Signer, &common.Address{})}, flow{idsOf(spec), spec.Priority}
	if b.shares[key] == nil {
		b.shares[key] = &share{last: map[flow]float64{}}
	}
	sh := b.shares[key]
	if sh.last[own] == 0 {
		sh.weight += standbyWeight[own.priority]
	}
	sh.last[own] = max(sh.last[own], b.serving) + sh.weight/standbyWeight[own.priority]
	return sh.last[own]
}

// serve forgets the flows whose numbers have all come up.
func (b *standby) serve(number float64) {
	b.serving = max(b.serving, number)
	maps.DeleteFunc(b.shares, func(_ sourcesFrom, sh *share) bool {
		for own, last := range sh.last {
			if last <= b.serving {
				delete(sh.last, own)
				sh.weight -= standbyWeight[own.priority]
			}
		}
		return len(sh.last) == 0
	})
}

func (c *Chain) mostRetries() int { return c.laneWindow() - c.laneWindow()/8 }

// isRetry reports whether an order has waited for its source, or has failed with its bytes and may come to.
func (t *Ticket) isRetry() bool {
	return t.unfedAt != 0 || t.failures.Strength != 0 && t.order.Spec.Fetches()
}

// standsBy reports whether an order is a retry that neither a lane nor any other can take now. only, if set, is the one that may send it.
func (s *Scheduler) standsBy(t *Ticket, ln, only *Lane) bool {
	if !t.isRetry() || !cmp.Or(only, ln).swamped(t) {
		return false
	}
	return only != nil || !slices.ContainsFunc(t.chain.lanes, func(other *Lane) bool { return !other.swamped(t) && s.free(other) })
}

func (s *Scheduler) standBy(t *Ticket) {
	s.sleep(t, nap{reason: wire.ForSource, until: s.now.Monotonic + maxSourceNap, sources: sourcesOf(t.order.Spec), ids: idsOf(t.order.Spec)})
	if t.number == 0 {
		t.number = t.chain.standby.number(t.order.Spec)
	}
	t.chain.standby.tickets.Set(t)
}

func (t *Ticket) calledSooner(u *Ticket) bool {
	return t.number < u.number || t.number == u.number && t.servedSooner(u)
}

// callStandby readies the next batch of them for a lane.
func (s *Scheduler) callStandby(ln *Lane) {
	b := &ln.chain.standby
	if b.tickets.Len() == 0 {
		if ln.chain.sleeping[wire.ForSource] == 0 {
			clear(b.shares)
		}
		return
	}
	b.serve(first(b.tickets).number)
	ln.called = nil
	for range min(b.tickets.Len(), ln.chain.mostRetries()) {
		t := first(b.tickets)
		s.enter(t, ready)
		ln.called = append(ln.called, t)
	}
}

// offerCalled puts them first in the lane's next batch, or the line would give its room to older and more urgent retries. Only urgent orders that are none go before.
func (s *Scheduler) offerCalled(f *filling) {
	ln, c := f.lane, f.lane.chain
	for _, t := range ln.called {
		if urgent := c.lines[order.Urgent].front(); !f.hasRoom() || urgent != nil && !urgent.isRetry() {
			break
		}
		if (t.state == ready || t.nap.lane == ln) && t.number != 0 && c.serves(t.priority(), *f.usage) {
			s.offer(f, t, true)
		}
	}
	s.putBack(f)
	ln.called = nil
}
