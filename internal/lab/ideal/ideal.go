// Package ideal computes what a perfect sender would achieve on a full chain. It is the benchmarks' yardstick, and
// shares no code with Kestrel.
//
// The sender has no latency and no lanes. It sees each block as it is built, and knows the fee rule but not the future.
// In each block it lands all that keeps the next base fee within its lift, and at least its share. It pays the least
// tip that fits.
package ideal

import (
	"time"

	"github.com/kestrel-perps/kestrel/internal/lab/market"
)

const (
	// keys is how many addresses it sends from.
	keys = 16
	// share is the part of a block's target that it uses at any price under its ceiling.
	share = 0.25
	// left is the part of a block that it leaves to the highest outside bids.
	left = 0.1
	// horizon is when it gives up.
	horizon = time.Hour
)

// Order is one order. Orders of one Tag share their turns.
type Order struct {
	// Due counts from the sealing of slot 0.
	Due    time.Duration
	Gas    uint64
	Tag    string
	Urgent bool
}

// Landing is the slot in which an order was mined, and the wei that it paid for each gas.
// Price is zero for one that never was.
type Landing struct {
	Slot  int
	Price uint64
}

// Reference says what a lift is measured from.
type Reference int

const (
	// Without is the base fee of the same market without the sender, which no real sender can know.
	Without Reference = iota
	// Before is the base fee when the first order came due.
	Before
)

// Sender is the ideal sender in one market.
type Sender struct {
	Rules market.Rules
	Spec  market.Spec
	// Lift is how many times its own gas may raise the base fee.
	Lift float64
	// PerSecond is the most orders that its providers let it send, or 0 for any number.
	PerSecond float64
	// Barred, if it is set, reports the slots for which no order passes its check.
	Barred func(slot int) bool
	// Packed lets a transaction hold any number of orders, and an order use the room that the block before has left.
	// So no gas is lost at a block's end, which no real sender can do.
	Packed bool
}

// Send returns each order's landing.
func (s Sender) Send(from Reference, orders []Order) []Landing {
	landings, waiting := make([]Landing, len(orders)), newQueue(orders)
	w := market.New(s.Rules, s.Spec)
	alone := w
	var before, unused uint64
	var sends float64
	for begun := false; !waiting.done() && time.Duration(w.Slot)*s.Rules.BlockTime < horizon; {
		slot := w.Slot
		if !begun {
			before = w.BaseFee
		}
		waiting.admit(time.Duration(slot) * s.Rules.BlockTime)
		if begun = begun || waiting.peek() != nil; begun {
			sends += s.PerSecond * s.Rules.BlockTime.Seconds()
		}
		if alone.Open(); !w.Open() {
			continue
		}
		alone.Seal(0)
		reference, most := alone.BaseFee, keys*s.Rules.PerSender
		if from == Before {
			reference = before
		}
		if s.Packed {
			most = len(orders)
		}
		if s.PerSecond > 0 {
			most = min(most, int(sends))
		}
		if s.Barred != nil && s.Barred(slot) {
			most = 0
		}
		room := s.room(&w) + unused
		taken, gas := s.fill(&w, waiting, most, room, s.Lift*float64(reference))
		if next := waiting.peek(); s.Packed && next != nil && gas+next.Gas > room {
			unused, gas = room-gas, room-unused
		} else {
			unused, gas = 0, gas-min(gas, unused)
		}
		for _, i := range taken {
			landings[i] = Landing{slot, w.BaseFee + s.tip(&w, gas)}
		}
		sends -= float64(len(taken))
		w.Seal(gas)
	}
	return landings
}

// fill takes the orders for the open block. Beyond its share, only urgent ones may push the next base fee past highest.
func (s Sender) fill(w *market.World, waiting *queue, most int, room uint64, highest float64) (taken []int, gas uint64) {
	for len(taken) < most {
		o := waiting.peek()
		if o == nil || gas+o.Gas > room {
			break
		}
		lifts := float64(w.FeeAfter(min(s.Rules.Limit, gas+o.Gas+w.Bids.Gas))) > highest
		if lifts && !o.Urgent && float64(gas+o.Gas) > share*float64(s.Rules.Target) {
			break
		}
		taken, gas = append(taken, waiting.pop()), gas+o.Gas
	}
	return taken, gas
}

// room is the most gas that it can put in the open block.
func (s Sender) room(w *market.World) uint64 {
	r := &s.Rules
	if w.BaseFee+r.MinTip > r.Ceiling {
		return 0
	}
	others := max(min(w.Bids.Gas, uint64(left*float64(r.Limit))), w.Bids.Ahead(r.Ceiling-w.BaseFee))
	return r.Limit - min(others, r.Limit)
}

// tip is the least that puts so much gas in the open block.
func (s Sender) tip(w *market.World, gas uint64) uint64 {
	return max(s.Rules.MinTip, w.Bids.TipAt(max(1, s.Rules.Limit-gas)))
}
