// Package treasury decides which keys are topped up and by how much, counts payments against the daily cap, and
// estimates how long a balance lasts. It has no goroutines, files or clocks.
package treasury

import (
	"cmp"
	"slices"
	"time"

	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/policy"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

const (
	// Day is how long a payment counts against the cap.
	Day = 24 * time.Hour
	// maxPayments is how many one treasury lane may make in a day. It bounds a book, and the message that carries it.
	maxPayments = 10_000
)

// Book holds the payments of the last day. It counts nonces and not signatures, since a chain takes one transaction for each.
// So a bump costs nothing more, and books merge without counting anything twice. Its zero value is empty.
type Book struct {
	// payments is sorted by slot.
	payments []wire.Payment
}

func bySlot(p wire.Payment, slot order.Slot) int {
	return cmp.Or(cmp.Compare(p.Slot.Lane.ChainID, slot.Lane.ChainID), p.Slot.Lane.Signer.Cmp(slot.Lane.Signer), cmp.Compare(p.Slot.Nonce, slot.Nonce))
}

// Payments returns a copy of all that it holds.
func (b *Book) Payments() []wire.Payment { return slices.Clone(b.payments) }

// Merge forgets what is a day old, and adds payments whatever the cap. It reports whether any was news.
// One that a wrong clock has dated in the future counts from now.
func (b *Book) Merge(now order.Time, payments ...wire.Payment) (news bool) {
	lapsed := func(p wire.Payment) bool { return p.At.Add(Day) <= now }
	b.payments = slices.DeleteFunc(b.payments, lapsed)
	for _, p := range payments {
		switch i, found := slices.BinarySearchFunc(b.payments, p.Slot, bySlot); {
		case lapsed(p):
		case !found:
			b.payments, news = slices.Insert(b.payments, i, p), true
		case p.Value.Gt(&b.payments[i].Value):
			b.payments[i].Value, b.payments[i].At, news = p.Value, max(b.payments[i].At, p.At), true
		}
	}
	for i := range b.payments {
		b.payments[i].At = min(b.payments[i].At, now)
	}
	return news
}

// Charge adds a payment that is about to be signed, and reports true, unless that would take its lane past a daily cap.
func (b *Book) Charge(p wire.Payment, rules *policy.Treasury) bool {
	b.Merge(p.At)
	more := p.Value
	if i, found := slices.BinarySearchFunc(b.payments, p.Slot, bySlot); found {
		more = less(more, b.payments[i].Value)
	}
	if left := b.Left(order.Slot{Lane: p.Slot.Lane, Nonce: afterAll}, rules); more.Gt(&left) {
		return false
	}
	b.Merge(p.At, p)
	return true
}

// afterAll is above every nonce that a chain takes.
const afterAll = ^order.Nonce(0)

// Paid sums the payments of a lane's nonces before a slot, and counts them. Those of the chain's former treasuries count too, or
// a new key would renew the cap.
func (b *Book) Paid(before order.Slot, rules *policy.Treasury) (sum uint256.Int, count int) {
	for _, p := range b.payments {
		former := p.Slot.Lane.ChainID == before.Lane.ChainID && !rules.Has(p.Slot.Lane.Signer)
		if former || p.Slot.Lane == before.Lane && p.Slot.Nonce < before.Nonce {
			sum, count = plus(sum, p.Value), count+1
		}
	}
	return sum, count
}

// Room returns the most that Charge would take at a slot. With alone, the book has a payment there or later already, as when one was
// signed in vain, and the room holds for that slot only.
func (b *Book) Room(slot order.Slot, rules *policy.Treasury) (room uint256.Int, alone bool) {
	room = b.Left(order.Slot{Lane: slot.Lane, Nonce: afterAll}, rules)
	i, found := slices.BinarySearchFunc(b.payments, slot, bySlot)
	if found {
		room = plus(room, b.payments[i].Value)
	}
	if left := b.Left(slot, rules); left.Lt(&room) { // The cap may have been lowered since.
		room = left
	}
	return room, i < len(b.payments) && b.payments[i].Slot.Lane == slot.Lane
}

// Left returns what the payments before a slot leave of the daily cap.
func (b *Book) Left(before order.Slot, rules *policy.Treasury) uint256.Int {
	paid, count := b.Paid(before, rules)
	if count >= maxPayments {
		return uint256.Int{}
	}
	return less(rules.DailyCap, paid)
}
