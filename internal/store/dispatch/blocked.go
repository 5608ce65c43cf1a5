package dispatch

import (
	"math"
	"slices"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/blocked"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

const (
	// maxWoken is how many stops one operation wakes.
	maxWoken = 2048
	// siftSenders is how many addresses share a sift's plain orders, since some may lack a role.
	siftSenders = 4
	// siftKept is for how long an answer is taken. Whoever asked has given up by then.
	siftKept = 10 * time.Second
	// allInherited is past every order.
	allInherited = math.MaxUint64
)

// sifting carries a chain's sifts to its follower and back, for its blocked stops and for its queue.
type sifting struct {
	stops *blocked.Book
	out   []askedSift
	asked uint64
	// callTime is how long the endpoints' quotas take to pay for a call, or zero.
	callTime time.Duration
	// waking means that a Wake is on its way to the log.
	waking bool
	feeds  feedTests
}

type askedSift struct {
	number uint64
	at     time.Duration
	take   func(*wire.Sifted)
	// gas is what it takes of the window on gas. A sift of the queue stands in for checks, and takes none.
	gas float64
}

// inheritBlocked looks at a few orders, so that a large book does not delay a term's start.
func (l *Leader) inheritBlocked() {
	const steps = 4096
	if l.nextToInherit == allInherited {
		return
	}
	l.nextToInherit = l.ledger.WalkUnsigned(max(l.nextToInherit, 1), steps, func(o *order.Order) {
		if c := l.chain(o.Spec.ChainID); c != nil {
			c.blocked().Inherit(o)
		}
	})
	if uint64(l.nextToInherit) > l.ledger.Keys() {
		l.nextToInherit, l.symptomsAt = allInherited, 0
	}
}

func (c *chainState) blocked() *blocked.Book {
	if c.sifting.stops == nil {
		c.sifting.stops = blocked.New()
	}
	return c.sifting.stops
}

// stepSifts does whatever a chain's blocked stops and failing crowds need now.
func (l *Leader) stepSifts(c *chainState) {
	l.proposeWake(c)
	defer func() { c.queue.Sifting(c.sifting.gasOut(l.now.Monotonic, l.cfg.Tuning.MaxCheckAge)) }()
	l.schedule.ReviewCrowds(c.queue, l.now)
	if c.holder == nil || c.deferred {
		return
	}
	l.stepRehearsals(c)
	l.stepFeedTests(c)
	callTime := c.sifting.callTime
	for f := l.schedule.NextSift(c.queue, callTime, l.now); f != nil; f = l.schedule.NextSift(c.queue, callTime, l.now) {
		l.askSift(c, &wire.Sift{Turn: f.Turn, OfQueue: true}, f.Orders, nil, func(answer *wire.Sifted) {
			l.schedule.Sifted(c.queue, f, answer, l.now, func(place int, o *order.Order) {
				c.blocked().Found(o, &answer.Orders[place], answer.Block, l.now.Monotonic, l.now.Wall)
			})
		})
	}
	pace := blocked.Pace{
		Now: l.now.Monotonic, Block: c.state.Cursor.Number, OrdersWait: c.queue.OrdersWait(), CallTime: callTime,
		Senders: c.queue.Senders(), Sender: c.queue.Sender, LastSigner: c.queue.LastSigner, Bytes: l.cfg.Limits.Bytes,
	}
	for f := c.blocked().Next(pace); f != nil; f = c.blocked().Next(pace) {
		l.askSift(c, &wire.Sift{Turn: f.Turn, Probes: f.Probes}, f.Orders, f.From, func(answer *wire.Sifted) {
			c.blocked().Take(f, answer, l.now.Monotonic, l.now.Wall)
		})
	}
	l.schedule.CheckAside(c.queue, l.now, func() []*order.Order { return c.blocked().ToCheck(pace) })
}

// askSift is given senders as in a blocked.Sift's From, or nil.
func (l *Leader) askSift(c *chainState, ask *wire.Sift, orders []*order.Spec, senders []int, take func(*wire.Sifted)) {
	s := &c.sifting
	s.asked++
	ask.ChainID, ask.Term, ask.Number, ask.At, ask.Orders = c.state.ID, l.term, s.asked, c.state.Cursor, make([]wire.SiftOrder, len(orders))
	for i, spec := range orders {
		o := &ask.Orders[i]
		switch o.Spec = spec; {
		case senders != nil && senders[i] != blocked.AnySender:
			o.From, o.Guard = c.queue.Sender(spec, senders[i])
		case spec.Guarded: // Its call comes from the guard on any lane.
			o.From, o.Guard = c.queue.Sender(spec, ask.Turn)
		default:
			o.From, o.Guard = l.schedule.SiftSender(c.queue, spec, ask.Turn+i%siftSenders)
		}
	}
	s.out = slices.DeleteFunc(s.out, func(old askedSift) bool { return l.now.Monotonic-old.at > siftKept })
	asked := askedSift{number: s.asked, at: l.now.Monotonic, take: take}
	if !ask.OfQueue {
		asked.gas = c.queue.SiftGas(orders)
	}
	s.out = append(s.out, asked)
	c.holder.Send(&wire.Message{Sift: ask})
}

// gasOut leaves out a sift that is older than any check may be, since its answer may be lost.
func (s *sifting) gasOut(now, maxCheckAge time.Duration) (gas float64) {
	for _, asked := range s.out {
		if now-asked.at < maxCheckAge {
			gas += asked.gas
		}
	}
	return gas
}

func (l *Leader) hearSifted(answer *wire.Sifted) {
	c := l.chain(answer.ChainID)
	if c == nil || answer.Term != l.term {
		return
	}
	s := &c.sifting
	if at := slices.IndexFunc(s.out, func(asked askedSift) bool { return asked.number == answer.Number }); at >= 0 {
		take := s.out[at].take
		s.out = slices.Delete(s.out, at, at+1)
		answer.Block = min(answer.Block, c.state.Cursor.Number) // A follower of version 8 reads the highest head that any one endpoint shows.
		take(answer)
	}
}

// hearChecksAside takes a lane's findings, of which some may be on blocked stops.
func (c *chainState) hearChecksAside(findings []wire.Verdict) {
	for i := range findings {
		c.blocked().Checked(&findings[i])
	}
}

func (l *Leader) proposeWake(c *chainState) {
	s := &c.sifting
	if s.waking {
		return
	}
	orders, unsiftable := c.blocked().Waking(maxWoken)
	unfired := len(orders) == 0
	if unfired {
		orders = c.blocked().Unfired(l.now.Wall, maxWoken)
	}
	if len(orders) == 0 {
		return
	}
	wake := &ledger.Wake{Block: c.state.Cursor.Number, Unfired: unfired, Orders: make([]ledger.Woken, len(orders))}
	for i, o := range orders {
		wake.Orders[i] = ledger.Woken{Order: o.ID, Revision: o.Spec.Revision}
	}
	s.waking = true
	l.propose(ledger.Op{Wake: wake, Holdups: l.holdupsOfWake(c)}, func(ledger.Outcome) {
		s.waking = false
		for _, id := range unsiftable {
			l.schedule.SpareSift(id)
		}
	})
}

// blockedStops returns the alarm. Nothing says what was signed before this term. So the stops that were blocked by then count
// only if the last leader had raised it, or none can have told this one, as after a restart of every store.
func (l *Leader) blockedStops(c *chainState) string {
	raised := func(w wire.Warning) bool { return w.Kind == wire.StopsBlocked && w.ChainID == c.state.ID }
	unknownBefore := l.began.Wall
	if slices.ContainsFunc(l.cfg.Legacy.Warnings, raised) || l.cfg.Cold && !l.isNewerThan(stallPatience) {
		unknownBefore = 0
	}
	return c.blocked().Alarm(unknownBefore, l.now.Wall)
}
