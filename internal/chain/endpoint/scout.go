package endpoint

import (
	"cmp"
	"slices"
)

// An endpoint that cannot push its heads is polled as soon as another shows a higher one. So only one need be polled often,
// to find that a block has come. See journal/r7-on-quick-blocks.md.

// hasScout reports whether e is up to date, and a nearer endpoint will show the next block about as soon as any.
func (s *Set) hasScout(e *Endpoint) bool {
	return !e.subscribed && e.behindSince.IsZero() && slices.ContainsFunc(s.all, func(w *Endpoint) bool {
		nearer := cmp.Or(cmp.Compare(w.roundTrip(), e.roundTrip()), cmp.Compare(w.Place, e.Place)) < 0
		prompt := !w.lags.none() && w.lags.high() <= near
		return nearer && prompt && w.counts() && w.pollEnd == Answered && w.highest.BlockRef == e.highest.BlockRef && !w.Budget.Limited()
	})
}
