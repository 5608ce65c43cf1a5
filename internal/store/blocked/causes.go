package blocked

import (
	"cmp"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/tidwall/btree"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

const (
	// maxCauses bounds the manners of revert that are told apart, since a venue's words may differ for each order.
	maxCauses = 1024
	// shownCauses is how many a View lists. The others are summed up by their reason.
	shownCauses = 8
	// unfiredFor is how long a stop's trigger is false before it rests as if it had never fired. A price that hovers there then writes little.
	unfiredFor = 10 * time.Second
)

// standing is what sifts can tell of a stop.
type standing uint8

const (
	// sifted fails in them too, or has yet to have one.
	sifted standing = iota
	// opaque is beyond them, or fails there as no check has. So it may take a check to wake it.
	opaque
	// unfired has a false trigger.
	unfired
)

// causeKey is equal for stops that fail alike.
type causeKey struct {
	function
	reason   order.Reason
	manner   string
	standing standing
}

type function struct {
	to       common.Address
	selector [4]byte
}

// called is shared by a function's causes. signedAt is when an order that calls it was last signed, or zero.
type called struct {
	causes   int
	signedAt order.Time
	// manners are the latest in which checks outside the queue have failed.
	manners manners
	senders senders
}

// manners holds the latest few.
type manners []string

func (m *manners) add(manner string) {
	const most = 16
	if !slices.Contains(*m, manner) {
		*m = append((*m)[max(len(*m)+1-most, 0):], manner)
	}
}

func functionOf(spec *order.Spec) function {
	f := function{to: spec.Call.To}
	copy(f.selector[:], spec.Call.Data)
	return f
}

func causeOf(spec *order.Spec, failure *order.Failure, standing standing) causeKey {
	if standing == unfired {
		return causeKey{standing: unfired}
	}
	return causeKey{functionOf(spec), failure.Reason, failure.Manner(), standing}
}

// causeAt tells false preconditions apart by the function that they call. Each then has its own turns at the checks.
func causeAt(spec *order.Spec, c *order.Condition) causeKey {
	data := c.Probe.Data
	return causeKey{functionOf(spec), order.PreconditionFailed, string(c.Probe.To[:]) + string(data[:min(len(data), len(function{}.selector))]), sifted}
}

// cause holds the stops that fail alike, oldest first.
type cause struct {
	causeKey
	stops  *btree.BTreeG[*stop]
	seat   seat
	latest order.Failure
	called *called
	// checked is where its round of checks has come to, or nil between two. The next may begin at roundAt.
	checked *stop
	roundAt time.Duration
	// misread counts its stops in a row that have passed a check and failed a sift, the last at misreadAt. All were last made due at stirredAt.
	misread              int
	misreadAt, stirredAt time.Duration
}

func (s *stop) older(u *stop) bool {
	return cmp.Or(cmp.Compare(s.since, u.since), cmp.Compare(s.order.ID, u.order.ID)) < 0
}

// blame gives a stop a cause. since counts only if that is a new one.
func (b *Book) blame(s *stop, key causeKey, failure *order.Failure, since order.Time) {
	if len(b.causes) >= maxCauses && b.causes[key] == nil {
		key = causeKey{reason: key.reason, standing: key.standing}
	}
	if s.cause == nil || s.cause.causeKey != key {
		shared := cmp.Or(b.functions[key.function], &called{})
		if b.acquit(s); b.causes[key] == nil {
			c := &cause{causeKey: key, stops: newTree((*stop).older), called: shared}
			c.called.causes++
			b.functions[key.function] = c.called
			b.causes[key], c.seat = c, b.causeRound.add(c, false)
		}
		s.cause, s.since = b.causes[key], since
		s.cause.stops.Set(s)
	}
	s.cause.latest = *failure
}

func (b *Book) acquit(s *stop) {
	c := s.cause
	if s.cause = nil; c == nil {
		return
	}
	if c.stops.Delete(s); c.stops.Len() == 0 {
		b.causeRound.remove(c.seat)
		delete(b.causes, c.causeKey)
		if c.called.causes--; c.called.causes == 0 {
			delete(b.functions, c.function)
		}
	}
}

// Unfired returns up to so many stops that are to rest as if they had never fired.
func (b *Book) Unfired(now order.Time, most int) (orders []*order.Order) {
	if c := b.causes[causeKey{standing: unfired}]; c != nil {
		c.stops.Scan(func(s *stop) bool {
			if s.since.Add(unfiredFor) > now {
				return false
			}
			if s.pile == nil {
				orders = append(orders, s.order)
			}
			return len(orders) < most
		})
	}
	return orders
}

// View counts the stops by cause, the commonest first. It leaves out those whose triggers are false.
func (b *Book) View(now order.Time) (views []wire.BlockedView) {
	places := map[causeKey]int{}
	for c := range b.causeRound.all {
		if c.standing == unfired {
			continue
		}
		key := c.causeKey
		key.standing = sifted
		if _, listed := places[key]; !listed {
			places[key], views = len(views), append(views, wire.BlockedView{Contract: c.to, Selector: c.selector[:], Manner: c.manner, Failure: c.latest})
		}
		first, _ := c.stops.Min()
		views[places[key]].Add(c.stops.Len(), now.Sub(first.since))
	}
	slices.SortStableFunc(views, func(a, b wire.BlockedView) int { return b.Stops - a.Stops })
	if len(views) <= shownCauses {
		return views
	}
	rest := slices.Clone(views[shownCauses:])
	views = views[:shownCauses]
	for _, reason := range []order.Reason{order.PreconditionFailed, order.SimulationReverted} {
		if others := wire.SumBlocked(rest, reason); others.Stops > 0 {
			views = append(views, others)
		}
	}
	return views
}
