package signer

import (
	"fmt"
	"slices"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/policy"
	"github.com/kestrel-perps/kestrel/internal/treasury"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// Pays reports whether a request asks a treasury for money, and so must pass Charge before Decide. rules may be nil.
func Pays(request *wire.Sign, rules *policy.Rules) bool {
	return rules != nil && rules.Treasury.Has(request.Lane.Signer) && movesMoney(request)
}

// Counted has, for each shard, what its leader last told this process of the payments.
type Counted map[int]*wire.Payments

// reaches reports whether a signer has been told what every nonce before a slot has paid. Its own disk may be old or empty, and
// another signer may have paid a moment ago.
func (c Counted) reaches(slot order.Slot) bool {
	for _, told := range c {
		if !told.Counts || slices.ContainsFunc(told.Counted, func(next order.Slot) bool { return next.Lane == slot.Lane && next.Nonce >= slot.Nonce }) {
			return true
		}
	}
	return false
}

// beside returns a copy of a book with the payments that a lane's leader still counts, however old they are by this signer's clock.
func (c Counted) beside(book *treasury.Book, lane order.LaneID, now order.Time) (both treasury.Book) {
	both.Merge(now, book.Payments()...)
	for _, told := range c {
		if !slices.ContainsFunc(told.Counted, func(next order.Slot) bool { return next.Lane == lane }) {
			continue
		}
		recent := slices.Clone(told.List)
		for i := range recent {
			recent[i].At = now
		}
		both.Merge(now, recent...)
	}
	return both
}

// Charge enters a treasury's permitted transfers in a book, and returns the longest prefix of the request that keeps to the
// daily cap. If that is empty, it returns a refusal instead. The book must be on disk before anything is signed.
func Charge(request *wire.Sign, rules *policy.Rules, book *treasury.Book, counted Counted, now order.Time) (*wire.Sign, *wire.Refusal) {
	permitted, _ := permit(request, rules) // Decide gives that refusal.
	first := slices.IndexFunc(permitted, func(tx wire.Unsigned) bool { return tx.Kind == order.Original })
	if first >= 0 && !counted.reaches(order.Slot{Lane: request.Lane, Nonce: permitted[first].Nonce}) {
		return nil, decline(request, "this signer has not heard yet what the treasury has paid")
	}
	both := counted.beside(book, request.Lane, now)
	for i, tx := range permitted {
		payment := wire.Payment{Slot: order.Slot{Lane: request.Lane, Nonce: tx.Nonce}, Value: tx.Call.Value, At: now}
		if tx.Kind == order.Noop || both.Charge(payment, &rules.Treasury) && book.Charge(payment, &rules.Treasury) {
			continue
		}
		if i == 0 {
			return nil, abstain(request, fmt.Sprintf("it would pass the treasury's daily cap of %s coins", order.Coins(rules.Treasury.DailyCap.ToBig())))
		}
		prefix := *request
		prefix.Txs = request.Txs[:i]
		return &prefix, nil
	}
	return request, nil
}
