package ethrpc

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/valyala/fastjson"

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

// feeHint is the proofs that a condition needed, when the base fee was baseFee.
type feeHint struct {
	needs   proofs
	baseFee uint64
	until   time.Time
}

// spares reports whether a resting trigger may go by its plain call. It is read in every block, and is checked before it is signed.
func (h feeHint) spares(baseFee uint64, rationed bool, now time.Time) bool {
	return h.needs == 0 && now.Before(h.until) && (baseFee <= h.baseFee || rationed)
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

func (f *feeHints) note(q *chain.Query, needs proofs, baseFee uint64, now time.Time) {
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
	f.conditions[hash] = feeHint{needs, baseFee, now.Add(hintsLast/2 + time.Duration(hash%uint64(hintsLast/2)))}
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
	var rationed bool
	c.locked(func(now time.Time) { r.head, rationed = c.set.HeaderOf(e.Endpoint, at), e.Budget.Rationed(now) })
	var trials []*feeTrial
	var places []int
	hinted := map[*feeTrial]proofs{}
	for i, q := range queries {
		if hint := e.fees.of(q); isCondition(q) && !r.feeless() && (!watched || !hint.spares(r.head.BaseFee, rationed, now)) {
			t := &feeTrial{query: q}
			trials, places, hinted[t] = append(trials, t), append(places, i), hint.needs
		}
	}
	enterHinted := r.prove(ctx, trials, func(t *feeTrial) proofs { return hinted[t] &^ byPayer }) // A payer goes with the plain call.
	answers, err := r.first(ctx, queries, canaries, trials)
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
			e.fees.note(t.query, needs, r.head.BaseFee, now)
		}
		if !shown && (limited || ctx.Err() != nil) {
			answer = chain.Answer{}
		} else if !shown {
			c.locked(e.NoteBaseFeeUnread)
		}
		answers[places[k]] = answer
	}
	if !slices.ContainsFunc(answers, func(a chain.Answer) bool { return a.Status == chain.Unknown && a.Limit == 0 }) && responded(err) {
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
			asked, kept = append(asked, call), append(kept, &t.byPayer)
		}
	}
	answers, err := r.query(ctx, r.e, r.at, asked, canaries)
	for k, a := range answers[len(queries):] {
		keep(kept[k], a)
	}
	if len(trials) == 0 || errors.Is(err, errRateLimited) || errors.Is(err, errFailedCanary) || errors.Is(err, errNoBlock) {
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
	var entries [4]func()
	for i, ask := range [...]func(context.Context, []*feeTrial) func(){r.askOverrides, r.askSimulation, r.askProbe, r.askPayer} {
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

// header returns that of the block, by this endpoint's own word or by its hash.
func (r *feeReading) header(ctx context.Context) (chain.Head, bool) {
	if r.head.BlockRef == r.at {
		return r.head, true
	}
	head, err := fetchFrom(ctx, r.Client, r.e, false, func(w *request) { w.method("eth_getBlockByHash").hex(r.at.Hash[:]).text(",false") }, (*decoder).header)
	return head, err == nil && head.BlockRef == r.at
}

func (r *feeReading) askSimulation(ctx context.Context, trials []*feeTrial) func() {
	head, known := r.header(ctx)
	if !known {
		return nil
	}
	answers := make([]chain.Answer, len(trials))
	_ = r.exchange(ctx, r.e, batch{ // A failure leaves them unknown.
		size:  len(trials),
		most:  modestReply,
		write: func(w *request, k int) { w.simulatedCondition(trials[k].query, &head) },
		read: decoding(func(d *decoder, k int, result *fastjson.Value) {
			answers[k] = d.simulatedCondition(result, trials[k].query, &head)
		}),
	})
	return func() {
		for k, t := range trials {
			keep(&t.simulated, answers[k])
		}
	}
}

// askProbe repeats the plain calls beside the probe, since a load balancer's nodes may differ.
func (r *feeReading) askProbe(ctx context.Context, trials []*feeTrial) func() {
	head, known := r.header(ctx)
	if !known {
		return nil
	}
	var asked []*chain.Query
	for _, t := range trials {
		asked = append(asked, t.query)
	}
	if head.BaseFee != 0 {
		asked = append(asked, &chain.Query{Kind: chain.Call, Call: baseFeeProbe, Gas: probeGas})
	}
	answers, _ := r.query(ctx, r.e, r.at, asked, nil) // A failure leaves them unknown.
	if head.BaseFee != 0 && !sawBaseFee(answers[len(trials)].Data, &head) {
		return nil
	}
	return func() {
		for k, t := range trials {
			keep(&t.probed, answers[k])
		}
	}
}
