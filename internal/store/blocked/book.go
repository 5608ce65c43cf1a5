// Package blocked watches a chain's blocked stops: those that have fired and failed their check. It decides what is read of them
// in bulk, which get a check outside the queue, and which are woken. docs/scheduling.md has the rules, and journal/blocked-stops.md the reasons.
//
// All of its state is soft, and a woken stop is checked like any other order. So a mistake here can cost time, but no trade.
// A Book has no goroutines, sockets or clocks, and is not safe for concurrent use.
package blocked

import (
	"iter"
	"maps"
	"math/bits"
	"time"

	"github.com/tidwall/btree"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// Book holds one chain's blocked stops, for one term.
type Book struct {
	stops map[order.ID]*stop
	// ofTag counts them by tag.
	ofTag map[order.TagHash]int
	// ofFeed counts how often they name each feed.
	ofFeed map[order.Feed]int

	// probes has the calls on which stops wait. ranked has them by their claim to be read at each block, and probeRound for the slow round.
	probes     map[probeName]*probe
	ranked     *btree.BTreeG[*probe]
	probeRound ring[*probe]
	gates      *btree.BTreeG[gate]
	// opening has the calls whose newest value has yet to open all that it does.
	opening []*probe
	// loose holds the stops that wait on no call. hopeful holds those that will likely pass, and takes no turns.
	loose   [classes]*pile
	hopeful *pile
	// piles has all but that one, and owing those of each class that owe a sift. class is the last that has had a turn.
	piles ring[*pile]
	owing [classes]ring[*pile]
	class int

	causes     map[causeKey]*cause
	causeRound ring[*cause]
	functions  map[function]*called
	// waking are the stops that are to join the queue.
	waking []*stop
	// numbered counts the probes that there have been.
	numbered uint64
	// wall is the time of the last sift's answer.
	wall order.Time

	sifts
	checks
}

// New returns an empty Book.
func New() *Book {
	b := &Book{
		stops: map[order.ID]*stop{}, ofTag: map[order.TagHash]int{}, probes: map[probeName]*probe{}, causes: map[causeKey]*cause{},
		functions: map[function]*called{}, ranked: newTree((*probe).outranks), gates: newTree(gate.before), hopeful: &pile{}, ofFeed: map[order.Feed]int{},
	}
	for class := range b.loose {
		b.loose[class] = b.newPile(nil, nil, class)
	}
	return b
}

func newTree[T any](before func(a, b T) bool) *btree.BTreeG[T] {
	return btree.NewBTreeGOptions(before, btree.Options{NoLocks: true})
}

// stop is in exactly one place: in a pile, or at a gate.
type stop struct {
	order *order.Order
	cause *cause
	// since orders it within its cause.
	since order.Time
	pile  *pile
	seat  seat
	// exit is set beside the gate of a precondition. It opens when the trigger turns false, or true again.
	gate, exit gate
	// line is nil unless it has a claim to a check. It had its last at checkedAt, and if it is proven, passed that on the block passedOn.
	line      *line
	inLine    seat
	checkedAt time.Duration
	passedOn  uint64
	// fired stands for its trigger's value when a sift last saw it revert, or is zero.
	fired uint64
	// gated is its standing at the gate of a precondition, while its trigger holds.
	gated standing
	// class is small for the first stops of a tag.
	class uint8
	// misses counts its sifts in a row that found nothing.
	misses uint8
	doubt  doubt
	// woken means that it is among the waking.
	woken bool
}

// doubt says how far a stop's sifts and its checks have disagreed.
type doubt uint8

const (
	noDoubt doubt = iota
	// misled was woken in vain, and no sift has failed it since. So a sift's pass does not wake it.
	misled
	// proven has passed a check, or is like several that have. It is woken whatever its next sift finds.
	proven
)

// A tag's first fewStops are in the first class, and each further class has up to four times as many. Classes take turns, so no tag waits for a flood.
const fewStops, classes = 8, 8

// Len returns how many stops are blocked.
func (b *Book) Len() int { return len(b.stops) }

// Feeds yields those that the stops name, in no order.
func (b *Book) Feeds() iter.Seq[order.Feed] { return maps.Keys(b.ofFeed) }

// Changed takes one change of an order. old may be nil.
func (b *Book) Changed(old, o *order.Order) {
	if len(b.causes) > 0 && old != nil && o.HasSlot() && !old.HasSlot() {
		if f := b.functions[functionOf(o.Spec)]; f != nil {
			f.signedAt = o.Newest().At
		}
	}
	if s := b.stopOf(old); s != nil {
		if o.Blocked() && o.Spec == old.Spec {
			s.order = o
			return
		}
		b.remove(s)
	}
	if o.Blocked() {
		b.add(o, old.Woken())
	}
}

// Inherit takes an order as an earlier leader may have left it. It may come after its changes.
func (b *Book) Inherit(o *order.Order) {
	if o.Blocked() && b.stops[o.ID] == nil {
		b.add(o, false)
	}
}

func (b *Book) stopOf(o *order.Order) *stop {
	if !o.Blocked() {
		return nil
	}
	return b.stops[o.ID]
}

func (b *Book) has(s *stop) bool { return b.stops[s.order.ID] == s && !s.woken }

func (b *Book) add(o *order.Order, wasWoken bool) {
	tag := o.Spec.Share()
	s := &stop{order: o, class: uint8(min((bits.Len(uint(b.ofTag[tag]/fewStops))+1)/2, classes-1))}
	if wasWoken {
		s.doubt = misled
	}
	b.stops[o.ID] = s
	b.ofTag[tag]++
	for feed := range o.Spec.Feeds() {
		b.ofFeed[feed]++
	}
	b.blame(s, causeOf(o.Spec, &o.LastCheck.Failure, sifted), &o.LastCheck.Failure, o.BlockedSince())
	b.put(s, b.loose[s.class], true)
}

func (b *Book) remove(s *stop) {
	tag := s.order.Spec.Share()
	if b.ofTag[tag]--; b.ofTag[tag] == 0 {
		delete(b.ofTag, tag)
	}
	for feed := range s.order.Spec.Feeds() {
		if b.ofFeed[feed]--; b.ofFeed[feed] == 0 {
			delete(b.ofFeed, feed)
		}
	}
	b.lift(s)
	b.dequeue(s)
	b.acquit(s)
	delete(b.stops, s.order.ID)
}

// wake leaves a stop where the slow round finds it, should the ledger not take it.
func (b *Book) wake(s *stop) {
	if !s.woken {
		b.put(s, b.loose[s.class], false)
		s.woken, b.waking = true, append(b.waking, s)
	}
}

// Waking returns up to so many stops that are to join the queue. No sift may keep those of unsiftable from their checks.
func (b *Book) Waking(most int) (orders []*order.Order, unsiftable []order.ID) {
	for ; len(b.waking) > 0 && len(orders) < most; b.waking = b.waking[1:] {
		s := b.waking[0]
		if s.woken, b.waking[0] = false, nil; !b.has(s) {
			continue
		}
		if orders = append(orders, s.order); s.doubt == proven {
			unsiftable = append(unsiftable, s.order.ID)
		}
	}
	return orders, unsiftable
}
