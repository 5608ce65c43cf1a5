package blocked

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// A stop with a false condition stands at a gate, which a reading of that condition's call opens. One whose call reverts lies in
// a pile, which is sifted when its trigger's value changes. Either way a reading costs only as much as it moves.

// probe is a call on which stops wait.
type probe struct {
	wire.SiftProbe
	name   probeName
	number uint64
	seat   seat
	// users counts the stops that wait on it, and weight sums them up.
	users, weight int
	piles         []*pile
	// last is its newest value, as of block. moves means that it has had another.
	last  wire.Glimpse
	block uint64
	moves bool
}

// probeName tells apart the reads of one call that follow different updates.
type probeName struct {
	call   common.Hash
	behind string
}

// A call that is a stop's trigger too is likely a price, so that stop weighs triggerWeight. One that has moved counts movedWeight times.
// A busy trader's closed position has many stops and moves too, and must not take a quiet market's place.
const triggerWeight, movedWeight = 256, 4

func weightOf(s *stop, c *order.Condition) int {
	if trigger := &s.order.Spec.Trigger.Probe; c.Probe.To == trigger.To && bytes.Equal(c.Probe.Data, trigger.Data) {
		return triggerWeight
	}
	return 1
}

func (p *probe) rank() int {
	if p.moves {
		return movedWeight * p.weight
	}
	return p.weight
}

func (p *probe) outranks(q *probe) bool {
	return cmp.Or(q.rank()-p.rank(), cmp.Compare(p.number, q.number)) < 0
}

// use returns the probe of a stop's condition, with a weight added.
func (b *Book) use(s *stop, c *order.Condition, weight int) *probe {
	call := wire.SiftProbe{Probe: c.Probe, Updated: s.order.Spec.Guarded && c.Probe.Append != nil, Behind: s.order.Spec.UpdatedFeeds()}
	name := probeName{call.Probe.Digest(), order.NameOfFeeds(call.Behind)}
	p := b.probes[name]
	if p == nil {
		b.numbered++
		p = &probe{SiftProbe: call, name: name, number: b.numbered}
		b.probes[name], p.seat = p, b.probeRound.add(p, false)
	}
	b.ranked.Delete(p)
	p.users, p.weight = p.users+1, p.weight+weight
	b.ranked.Set(p)
	return p
}

func (b *Book) release(p *probe, weight int) {
	b.ranked.Delete(p)
	if p.users, p.weight = p.users-1, p.weight-weight; p.users > 0 {
		b.ranked.Set(p)
		return
	}
	b.probeRound.remove(p.seat)
	delete(b.probes, p.name)
}

// saw takes a probe's value, and reports whether that is news.
func (b *Book) saw(p *probe, seen wire.Glimpse, block uint64) (news bool) {
	if seen.Behind {
		block--
	}
	if !seen.Told() || p.users == 0 || block < p.block {
		return false
	}
	news = p.last.Valued != seen.Valued || p.last.Value != seen.Value
	if news && p.last.Valued && !p.moves {
		b.ranked.Delete(p)
		p.moves = true
		b.ranked.Set(p)
	}
	p.last, p.block = seen, block
	if news {
		for _, each := range p.piles {
			b.oweAll(each)
		}
	}
	return news
}

// pile holds stops of one class. If it has a probe, that is their trigger's, and they revert for its cause.
type pile struct {
	ring[*stop]
	probe *probe
	cause *cause
	class int
	// listed is its seat among all piles, and turn that among those which owe a sift, or nil.
	listed, turn seat
	// left is how many more it gives before the next pile of its class has the turn.
	left int
	// moved has those that have been sifted on a new value since their last check.
	moved line
}

func (b *Book) newPile(p *probe, c *cause, class int) *pile {
	fresh := &pile{probe: p, cause: c, class: class}
	fresh.listed = b.piles.add(fresh, false)
	return fresh
}

func (b *Book) oweAll(p *pile) {
	p.oweAll()
	b.noteOwed(p)
}

// oweWhere makes the piles of some causes due.
func (b *Book) oweWhere(is func(*cause) bool) {
	for p := range b.piles.all {
		if p.cause != nil && is(p.cause) {
			b.oweAll(p)
		}
	}
}

func (b *Book) noteOwed(p *pile) {
	switch {
	case p == b.hopeful:
	case p.owed > 0 && p.turn == nil:
		p.turn = b.owing[p.class].add(p, false)
	case p.owed == 0 && p.turn != nil:
		b.owing[p.class].remove(p.turn)
		p.turn, p.left = nil, 0
	}
}

// nextOwed returns the stop whose sift is next, or nil. Classes take turns, and a pile gives all that it owed when its own turn came.
// If it gave only a few, small piles would be due again and again before a large one was through.
func (b *Book) nextOwed() *stop {
	for range classes {
		b.class = (b.class + 1) % classes
		if owing := &b.owing[b.class]; owing.len() > 0 {
			p := owing.first()
			if p.left = cmp.Or(p.left, p.owed) - 1; p.left == 0 {
				owing.next()
			}
			s := p.next()
			b.noteOwed(p)
			return s
		}
	}
	return nil
}

func (b *Book) owesStops() bool {
	for class := range b.owing {
		if b.owing[class].len() > 0 {
			return true
		}
	}
	return false
}

// put moves a stop to a pile. If that has a probe, the stop must be in it already, or count in that probe's weight.
func (b *Book) put(s *stop, to *pile, due bool) {
	switch {
	case s.pile != to:
		b.lift(s)
	case due:
		to.remove(s.seat)
	default:
		return
	}
	s.pile, s.seat = to, to.add(s, due)
	b.noteOwed(to)
}

// lift takes a stop from its place.
func (b *Book) lift(s *stop) {
	if p := s.gate.probe; p != nil {
		b.gates.Delete(s.gate)
		b.release(p, weightOf(s, s.gate.Condition))
	}
	if p := s.exit.probe; p != nil {
		b.gates.Delete(s.exit)
		b.release(p, 0)
	}
	if from := s.pile; from != nil {
		if s.line == &from.moved {
			b.dequeue(s)
		}
		from.remove(s.seat)
		b.noteOwed(from)
		if p := from.probe; p != nil {
			if from.len() == 0 {
				b.piles.remove(from.listed)
				p.piles = slices.DeleteFunc(p.piles, func(other *pile) bool { return other == from })
			}
			b.release(p, triggerWeight)
		}
	}
	s.gate, s.exit, s.pile, s.seat = gate{}, gate{}, nil, nil
}

// putInPile moves a stop whose call has reverted, while its trigger had a value. It is due again if there is a newer.
func (b *Book) putInPile(s *stop, seen wire.Glimpse, block uint64) {
	to := s.pile
	if to == nil || to.cause != s.cause {
		p := b.use(s, s.order.Spec.Trigger, triggerWeight)
		b.lift(s)
		at := slices.IndexFunc(p.piles, func(other *pile) bool { return other.cause == s.cause && other.class == int(s.class) })
		if at < 0 {
			at, p.piles = len(p.piles), append(p.piles, b.newPile(p, s.cause, int(s.class)))
		}
		to = p.piles[at]
	}
	p := to.probe
	if b.saw(p, seen, block) {
		b.open(p)
	}
	b.put(s, to, p.last.Value != seen.Value)
	fired := chain.HashFetched(seen.Value.Bytes())
	if s.fired != 0 && s.fired != fired && s.cause.standing == sifted {
		b.enqueue(s, &to.moved, hasMoved)
	}
	s.fired = fired
}
