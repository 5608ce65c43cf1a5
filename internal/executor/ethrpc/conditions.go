package ethrpc

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// Most conditions are proved by one call with a price, which goes with the plain one. Other proofs have a request each,
// since a gateway may refuse a whole request for one of them.

// hintsLast is the longest that a hint is followed.
const hintsLast = time.Minute

// feeHints say which calls to make first of an endpoint. No check's verdict rests on them.
type feeHints struct {
	mu sync.Mutex
	// conditions are known by a hash.
	conditions map[uint64]feeHint
	sweptAt    time.Time
}

// feeHint is the proofs that a condition needed, and the payer if that was one.
type feeHint struct {
	needs proofs
	payer common.Address
	until time.Time
}

// alone returns the one call by which a resting trigger may go, or nil. It is read in every block, and is checked before it is signed.
// That is the call with a price that last gave what the plain one did, since it sees the base fee as soon as that matters.
// Endpoints' answers are compared, so a payer too pays just baseFee, which is zero if it is not known.
func (h feeHint) alone(q *chain.Query, p *paying, baseFee uint64, now time.Time) *chain.Query {
	unpaid, payer := p.refusedAt.Load() != nil, p.payer.Load() // The payer is set first.
	switch {
	case !now.Before(h.until):
	case h.needs == 0 && !unpaid:
		return under(chain.Paid, q)
	case h.needs == byPayer && unpaid && payer.address == h.payer && baseFee != 0:
		if call := payer.call(q, baseFee); call != nil {
			call.Price = baseFee
			return call
		}
	}
	return nil
}

func hashCondition(q *chain.Query) uint64 {
	return xxhash.Sum64(slices.Concat(q.Call.To[:], q.Call.Data[:len(q.Call.Data)-q.Appended])) ^ q.Words ^ uint64(q.FirstWord)<<32
}

func (f *feeHints) locked(use func()) {
	f.mu.Lock()
	defer f.mu.Unlock()
	use()
}

func (f *feeHints) of(q *chain.Query) (hint feeHint) {
	f.locked(func() { hint = f.conditions[hashCondition(q)] })
	return hint
}

func (f *feeHints) note(q *chain.Query, needs proofs, payer common.Address, now time.Time) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if now.Sub(f.sweptAt) > hintsLast {
		maps.DeleteFunc(f.conditions, func(_ uint64, old feeHint) bool { return now.Sub(old.until) > hintsLast })
		f.sweptAt = now
	}
	if f.conditions == nil {
		f.conditions = map[uint64]feeHint{}
	}
	hash := hashCondition(q) // It also spreads the next proofs out.
	f.conditions[hash] = feeHint{needs, payer, now.Add(hintsLast/2 + time.Duration(hash%uint64(hintsLast/2)))}
}

// feeReading is the conditions of one request to one endpoint.
type feeReading struct {
	*Client
	e  *remote
	at order.BlockRef
	// head is that block's header if known, and otherwise the endpoint's newest.
	head chain.Head
}

// queryWithBaseFee is query, but each condition sees its block's base fee or is Unknown. watched means that they are triggers at rest.
func (c *Client) queryWithBaseFee(ctx context.Context, e *remote, at order.BlockRef, queries []*chain.Query, canaries []canary, watched bool) ([]chain.Answer, error) {
	if !slices.ContainsFunc(queries, isCondition) {
		return c.query(ctx, e, at, queries, canaries)
	}
	r, now := feeReading{Client: c, e: e, at: at}, time.Now()
	c.locked(func(time.Time) { r.head = c.set.HeaderOf(e.Endpoint, at) })
	if r.feeless() {
		return c.query(ctx, e, at, queries, canaries)
	}
	asked, baseFee := slices.Clone(queries), uint64(0)
	if r.head.BlockRef == at {
		baseFee = r.head.BaseFee
	}
	for i, q := range queries {
		if watched && isCondition(q) {
			asked[i] = cmp.Or(e.fees.of(q).alone(q, &e.paying, baseFee, now), q)
		}
	}
	answers, err := r.read(ctx, queries, asked, canaries)
	var again []*chain.Query
	var places []int
	for i, q := range queries {
		if asked[i] != q && (answers[i].Status == chain.Unknown || answers[i].Limit != 0) {
			again, places = append(again, q), append(places, i)
		}
	}
	if len(again) == 0 || isOver(err) {
		return answers, err
	}
	if ctx.Err() != nil { // Their price may be what was not answered.
		r.learnPaying(again[0])
		return answers, err
	}
	proved, failure := r.read(ctx, again, again, canaries)
	for k, i := range places {
		answers[i] = proved[k]
	}
	if failure != nil || !slices.ContainsFunc(answers, isUnanswered) {
		err = failure
	}
	return answers, err
}

func isUnanswered(a chain.Answer) bool { return a.Status == chain.Unknown && a.Limit == 0 }

// isOver reports whether asking in another way is of no use.
func isOver(err error) bool {
	return errors.Is(err, errRateLimited) || errors.Is(err, errFailedCanary) || errors.Is(err, errNoBlock)
}

// read makes the calls in asked, and proves each condition that is asked as it stands in queries.
func (r *feeReading) read(ctx context.Context, queries, asked []*chain.Query, canaries []canary) ([]chain.Answer, error) {
	var trials []*feeTrial
	var places []int
	hinted, now := map[*feeTrial]proofs{}, time.Now()
	for i, q := range queries {
		if isCondition(q) && asked[i] == q {
			t := &feeTrial{query: q}
			trials, places, hinted[t] = append(trials, t), append(places, i), r.e.fees.of(q).needs
		}
	}
	enterHinted := r.prove(ctx, trials, func(t *feeTrial) proofs { return hinted[t] &^ byPayer }) // A payer goes with the plain call.
	answers, err := r.first(ctx, asked, canaries, trials)
	enterHinted()
	for k, t := range trials {
		t.plain = answers[places[k]]
	}
	isOpen := func(t *feeTrial) bool { return t.plain.Status != chain.Unknown && t.plain.Limit == 0 }
	limited := errors.Is(err, errRateLimited)
	r.prove(ctx, trials, func(t *feeTrial) proofs {
		if _, _, shown := t.verdict(); shown || limited || !isOpen(t) {
			return 0
		} else if t.isPriced() {
			return everyProof &^ t.asked &^ byPayer
		}
		return everyProof &^ t.asked
	})()
	for k, t := range trials {
		answer, needs, shown := t.verdict()
		if !isOpen(t) {
			continue
		}
		if shown || t.isPriced() { // Otherwise the fault is not the condition's.
			r.e.fees.note(t.query, needs, t.payer, now)
		}
		if !shown && (limited || ctx.Err() != nil) {
			answer = chain.Answer{}
		} else if !shown {
			r.locked(r.e.NoteBaseFeeUnread)
		}
		answers[places[k]] = answer
	}
	if !slices.ContainsFunc(answers, isUnanswered) && responded(err) {
		err = nil
	}
	return answers, err
}

// feeless reports whether the block is known to have a base fee of zero.
func (r *feeReading) feeless() bool { return r.head.BlockRef == r.at && r.head.BaseFee == 0 }

// first asks the queries, and for each trial a call with a price.
func (r *feeReading) first(ctx context.Context, queries []*chain.Query, canaries []canary, trials []*feeTrial) ([]chain.Answer, error) {
	asked, kept := slices.Clip(queries), []*chain.Answer(nil)
	payer, unpaid := r.e.paying.payer.Load(), r.e.paying.refusedAt.Load()
	for _, t := range trials {
		if unpaid == nil {
			asked, kept = append(asked, under(chain.Paid, t.query)), append(kept, &t.paid)
		} else if call := payer.call(t.query, r.head.BaseFee); call != nil {
			asked, kept, t.payer = append(asked, call), append(kept, &t.byPayer), call.From
		}
	}
	stop := r.learnIfSlow(asked)
	answers, err := r.query(ctx, r.e, r.at, asked, canaries)
	stop()
	for k, a := range answers[len(queries):] {
		keep(kept[k], a)
	}
	if len(trials) == 0 || isOver(err) {
		return answers[:len(queries)], err
	}
	refused := !slices.ContainsFunc(kept, func(a *chain.Answer) bool { return a.Status != chain.Unknown })
	if refused || unpaid != nil && time.Since(*unpaid) > refusalLasts {
		r.learnPaying(trials[0].query)
	}
	if refused && unpaid == nil && !responded(err) && ctx.Err() == nil { // A gateway may have failed it all for the overrides.
		return r.query(ctx, r.e, r.at, queries, canaries)
	}
	return answers[:len(queries)], err
}

// prove starts a request for each proof that some trial wants. The result waits for them, and gives the trials their answers.
func (r *feeReading) prove(ctx context.Context, trials []*feeTrial, wants func(*feeTrial) proofs) (enter func()) {
	var running sync.WaitGroup
	var entries [3]func()
	for i, ask := range [...]func(context.Context, []*feeTrial) func(){r.askOverrides, r.askHeader, r.askPayer} {
		proof := proofs(1) << i
		some := slices.DeleteFunc(slices.Clone(trials), func(t *feeTrial) bool { return wants(t)&proof == 0 })
		for _, t := range some {
			t.asked |= proof
		}
		if len(some) > 0 {
			running.Go(func() { entries[i] = ask(ctx, some) })
		}
	}
	return func() {
		running.Wait()
		for _, entry := range entries {
			if entry != nil {
				entry()
			}
		}
	}
}

func (r *feeReading) askOverrides(ctx context.Context, trials []*feeTrial) func() {
	var asked []*chain.Query
	for _, t := range trials {
		asked = append(asked, under(chain.Paid, t.query), under(chain.PaidWithoutBaseFee, t.query))
	}
	answers, _ := r.query(ctx, r.e, r.at, asked, nil) // A failure leaves them unknown.
	return func() {
		for k, t := range trials {
			keep(&t.paid, answers[2*k])
			keep(&t.blind, answers[2*k+1])
		}
	}
}

// askHeader is for a block whose header this endpoint has not given.
func (r *feeReading) askHeader(ctx context.Context, trials []*feeTrial) func() {
	if r.head.BlockRef == r.at {
		return nil
	}
	head, err := fetchFrom(ctx, r.Client, r.e, false, func(w *request) { w.method("eth_getBlockByHash").hex(r.at.Hash[:]).text(",false") }, (*decoder).header)
	return func() {
		for _, t := range trials {
			t.feeless = err == nil && head.BlockRef == r.at && head.BaseFee == 0
		}
	}
}
