package endpoint

import (
	"cmp"
	"slices"
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain"
)

// A call must pass on the newer of two endpoints' heads, which Served finds. A distant endpoint's head is often a block that
// was made during the check, and nothing tells that from one that the near endpoint got late. Checking it all again would double the
// time to a signature. So a near endpoint that has got a newer block meanwhile is asked about that one too, in the same check.

// noteCatchUp takes a check's answers, and keeps the places of those on which a pass may rest.
func (r *Reading) noteCatchUp(answers []chain.Answer) {
	for i := range answers {
		switch r.queries[i].Kind {
		case chain.Call, chain.Estimate, chain.Nonce:
			if answers[i].Status == chain.Answered && !answers[i].Short && !r.queries[i].ReadsSurcharge() && !r.queries[i].Carrier && r.queries[i].Time == 0 {
				r.passed = append(r.passed, i)
			}
		default:
		}
	}
}

// catchUp returns that reading, or nil. Without it a check may have to be repeated.
func (r *Reading) catchUp(now time.Time) *Reading {
	first := r.Parts[0]
	s := first.set
	if len(r.passed) == 0 || s.quorum() < 2 {
		return nil
	}
	awaited := s.all.those(func(e *Endpoint) bool { return e.counts() && first.waitsFor(e, needSound, now) })
	if len(awaited) != 2 {
		return nil
	}
	slices.SortFunc(awaited, func(a, b *Endpoint) int { return cmp.Compare(a.roundTrip(), b.roundTrip()) })
	quick, slow, until := awaited[0], awaited[1], first.began.Add(first.limit)
	if quick.highest.Number <= first.block.Number || slow.roundTrip() <= quick.roundTrip()+near || now.Add(quick.usual(Queries)).After(until) || quick.Budget.strained(now) {
		return nil
	}
	later, all := &Reading{purpose: Check, follows: r.passed}, make([]int, len(r.passed))
	for k, i := range r.passed {
		later.queries, all[k] = append(later.queries, r.queries[i]), k
	}
	later.addPart(s, quick.highest.BlockRef, needOne, all, nil, first.limit, now).until = until
	return later
}

// addLater gives the answers of the reading that r follows their Later ones.
func (r *Reading) addLater(answers []chain.Answer, now time.Time) {
	part := r.Parts[0]
	for k, i := range r.follows {
		if a := part.answer(k, false, now); a.Status != chain.Unknown {
			answers[i].Later = &chain.Earlier{Block: part.block, Answer: a}
		}
	}
}
