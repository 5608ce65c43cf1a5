package signer

import (
	"fmt"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/policy"
	"github.com/kestrel-perps/kestrel/internal/treasury"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// Pays reports whether a request asks a treasury for money, and so must pass Charge before Decide. rules may be nil.
func Pays(request *wire.Sign, rules *policy.Rules) bool {
	return rules != nil && rules.Treasury.Has(request.Lane.Signer) && movesMoney(request)
}

// Charge enters a treasury's permitted transfers in a book, and returns the longest prefix of the request that keeps to the
// daily cap. If that is empty, it returns a refusal instead. The book must be on disk before anything is signed.
func Charge(request *wire.Sign, rules *policy.Rules, book *treasury.Book, now order.Time) (*wire.Sign, *wire.Refusal) {
	permitted, _ := permit(request, rules) // Decide gives that refusal.
	for i, tx := range permitted {
		payment := wire.Payment{Slot: order.Slot{Lane: request.Lane, Nonce: tx.Nonce}, Value: tx.Call.Value, At: now}
		if tx.Kind == order.Noop || book.Charge(payment, rules.Treasury.DailyCap) {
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
