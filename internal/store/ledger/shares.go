package ledger

import (
	"iter"
	"maps"
	"slices"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// Share is what the orders of one token take of this store's memory. It is not part of the replicated state.
type Share struct{ Bytes, Unsigned int }

// Share returns a token's share.
func (l *Ledger) Share(token string) Share {
	if share := l.orders.shares[token]; share != nil {
		return *share
	}
	return Share{}
}

// Shares visits the tokens that have had a share, in order.
func (l *Ledger) Shares() iter.Seq2[string, Share] {
	return func(yield func(string, Share) bool) {
		for _, token := range slices.Sorted(maps.Keys(l.orders.shares)) {
			if !yield(token, l.Share(token)) {
				return
			}
		}
	}
}

// measure finds an entry's size and whose it is, and counts it. It must not be counted already.
func (c *orderCache) measure(e *entry) {
	token := e.order.SubmittedBy
	if c.shares == nil {
		c.shares = map[string]*Share{}
	}
	if c.shares[token] == nil {
		c.shares[token] = new(Share)
	}
	e.specBytes, e.share = int32(e.order.Spec.Msgsize()+len(e.order.Appended)), c.shares[token]
	c.count(e, 1)
}

// count adds a measured entry to the totals, or with -1 takes it out.
func (c *orderCache) count(e *entry, times int) {
	if e.share == nil {
		return
	}
	c.specBytes += times * int(e.specBytes)
	e.share.Bytes += times * int(e.specBytes)
	if e.state <= order.Queued {
		e.share.Unsigned += times
	}
}
