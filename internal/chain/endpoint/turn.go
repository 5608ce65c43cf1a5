package endpoint

import (
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// planTurn gives a reading to the sound endpoint whose turn it is, and reports whether there is one. Another is asked only if that
// fails. One that is behind is asked about its own head, or the quickest would get every turn, and could hide a trigger for ever.
func (r *Reading) planTurn(s *Set, at order.BlockRef, now time.Time) bool {
	sound := s.all.those(func(e *Endpoint) bool {
		return e.counts() && e.State(Queries, now) <= Late && e.State(Heads, now) == Sound
	})
	if len(sound) == 0 {
		return false
	}
	e := sound[r.queries[0].Turn%len(sound)]
	r.third = len(sound) > 2
	if r.behind = e.highest.Number < at.Number && !s.mayHaveUnshown(e, at, now); r.behind {
		at = e.highest.BlockRef
	}
	all := make([]int, len(r.queries))
	for i := range all {
		all[i] = i
	}
	r.addPart(s, at, needOne, all, nil, 0, now).inTurn = e
	return true
}

// answeredBy returns the By of a query's answer.
func (p *Part) answeredBy(i int) (by uint64) {
	for _, o := range p.responses {
		if p.inTurn != nil && o.answers[i].Status != chain.Unknown {
			by |= 1 << (o.by.Place % 64)
		}
	}
	return by
}
