package ethrpc

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/chain/endpoint"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// go-ethereum shows a base fee of zero to a call that names no price, and a condition must not see a price. So a condition is
// also asked as a paid call. If that gives something else, a third call that is paid and sees no base fee tells which of the two it read.

const (
	// paidPrice is above any base fee, and paidFunds pays for any gas at that price.
	paidPrice, paidFunds = 1e15, `"0x100000000000000000000000000000000"`
	// feeFactsLast is how long it is believed that a trigger does not read the base fee, and that an endpoint takes no overrides.
	feeFactsLast = time.Minute
	// overrideProbes in a row must be refused, so that stray errors do not pass for a lack of overrides.
	overrideProbes = 3

	readsPriceAndBaseFee = "it depends on both the base fee and the gas price or address zero's balance, and no call shows the first without changing those"
)

func (r *request) paid(q *chain.Query, at order.BlockRef) {
	call := *q
	call.Price = paidPrice
	r.method("eth_call").call(&call).pin(at.Hash)
	if r.text(",{").hex(q.From[:]).text(`:{"balance":` + paidFunds + "}}"); q.Fees == chain.PaidWithoutBaseFee {
		r.text(`,{"baseFeePerGas":"0x0"}`)
	}
}

func isCondition(q *chain.Query) bool {
	return q.Kind == chain.Call && q.From == common.Address{} && q.Words != 0 && q.Time == 0
}

func under(fees chain.Fees, q *chain.Query) *chain.Query {
	other := *q
	other.Fees = fees
	return &other
}

// feeFacts is what an endpoint's answers have lately shown.
type feeFacts struct {
	mu sync.Mutex
	// conditions are known by a hash.
	conditions map[uint64]feeFact
	sweptAt    time.Time
	// plainUntil is how long it is asked only plain calls.
	plainUntil time.Time
}

type feeFact struct {
	// differs means that its paid call gave something else.
	differs bool
	until   time.Time
}

func hashCondition(q *chain.Query) uint64 {
	return xxhash.Sum64(slices.Concat(q.Call.To[:], q.Call.Data)) ^ q.Words ^ uint64(q.FirstWord)<<32
}

// forms returns the calls that must go with a condition's plain one. A trigger is read in every block, so it gets them only now and then.
func (f *feeFacts) forms(q *chain.Query, watched bool, now time.Time) []chain.Fees {
	f.mu.Lock()
	defer f.mu.Unlock()
	switch fact := f.conditions[hashCondition(q)]; {
	case now.Before(f.plainUntil):
	case fact.differs:
		return []chain.Fees{chain.Paid, chain.PaidWithoutBaseFee}
	case !watched || !now.Before(fact.until):
		return []chain.Fees{chain.Paid}
	}
	return nil
}

func (f *feeFacts) note(q *chain.Query, differs bool, now time.Time) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if now.Sub(f.sweptAt) > feeFactsLast {
		maps.DeleteFunc(f.conditions, func(_ uint64, fact feeFact) bool { return now.Sub(fact.until) > feeFactsLast })
		f.sweptAt = now
	}
	if f.conditions == nil {
		f.conditions = map[uint64]feeFact{}
	}
	hash := hashCondition(q) // It also spreads the next tries out.
	f.conditions[hash] = feeFact{differs, now.Add(feeFactsLast/2 + time.Duration(hash%uint64(feeFactsLast/2)))}
}

func (f *feeFacts) noteNoOverrides(now time.Time) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.plainUntil = now.Add(feeFactsLast)
}

// threeWays is a condition's answers, by chain.Fees. One that was not asked for is nil.
type threeWays struct {
	query   *chain.Query
	answers [3]*chain.Answer
}

// verdict returns the answer that a plain call would give if it saw its block's base fee, or false if the answers do not tell yet.
func (w *threeWays) verdict() (chain.Answer, bool) {
	alike := func(a, b *chain.Answer) bool { return endpoint.Alike(w.query, a, b) }
	switch plain, paid, blind := w.answers[chain.Free], w.answers[chain.Paid], w.answers[chain.PaidWithoutBaseFee]; {
	case plain.Status == chain.Unknown || alike(plain, paid):
		return *plain, true
	case paid.Status == chain.Unknown:
		return chain.Answer{Detail: paid.Detail}, false
	case blind == nil || blind.Status == chain.Unknown:
		return chain.Answer{Detail: cmp.Or(blind, plain).Detail}, false
	case alike(blind, paid): // Only the price mattered.
		return *plain, true
	case alike(blind, plain): // Only the base fee did.
		return *paid, true
	}
	return chain.Answer{Detail: readsPriceAndBaseFee, Limit: chain.NoMethod}, true
}

// queryWithBaseFee is query, but each condition sees its block's base fee. watched means that they are triggers at rest.
func (c *Client) queryWithBaseFee(ctx context.Context, e *remote, at order.BlockRef, queries []*chain.Query, canaries []canary, watched bool) ([]chain.Answer, error) {
	asked, owners := slices.Clip(queries), []int(nil)
	for i, q := range queries {
		if isCondition(q) {
			for _, fees := range e.fees.forms(q, watched, time.Now()) {
				asked, owners = append(asked, under(fees, q)), append(owners, i)
			}
		}
	}
	answers, err := c.query(ctx, e, at, asked, canaries)
	if len(owners) == 0 {
		return answers, err
	}
	if forbidden(err) && c.lacksOverrides(ctx, e, at) { // A gateway may refuse the whole request for them.
		return c.query(ctx, e, at, queries, canaries)
	}
	ways := map[int]*threeWays{}
	for k, i := range owners {
		if ways[i] == nil {
			ways[i] = &threeWays{query: queries[i], answers: [3]*chain.Answer{chain.Free: new(answers[i])}}
		}
		ways[i].answers[asked[len(queries)+k].Fees] = &answers[len(queries)+k]
	}
	err = cmp.Or(c.askWithoutBaseFee(ctx, e, at, ways), err)
	var doubtful []int
	for i, w := range ways {
		var told bool
		if answers[i], told = w.verdict(); !told {
			doubtful = append(doubtful, i)
		}
	}
	if len(doubtful) > 0 && responded(err) && c.lacksOverrides(ctx, e, at) {
		for _, i := range doubtful {
			answers[i] = *ways[i].answers[chain.Free]
		}
	}
	if answers = answers[:len(queries)]; !slices.ContainsFunc(answers, func(a chain.Answer) bool { return a.Status == chain.Unknown }) {
		err = nil
	}
	return answers, err
}

// askWithoutBaseFee notes which conditions' paid calls differ, and makes the third call of those that lack it.
func (c *Client) askWithoutBaseFee(ctx context.Context, e *remote, at order.BlockRef, ways map[int]*threeWays) error {
	var lacking []*threeWays
	var asked []*chain.Query
	for _, w := range ways {
		plain, paid := w.answers[chain.Free], w.answers[chain.Paid]
		if plain.Status == chain.Unknown || paid.Status == chain.Unknown {
			continue
		}
		differs := !endpoint.Alike(w.query, plain, paid)
		if e.fees.note(w.query, differs, time.Now()); differs && w.answers[chain.PaidWithoutBaseFee] == nil {
			lacking, asked = append(lacking, w), append(asked, under(chain.PaidWithoutBaseFee, w.query))
		}
	}
	if len(asked) == 0 {
		return nil
	}
	answers, err := c.query(ctx, e, at, asked, nil)
	for k, w := range lacking {
		w.answers[chain.PaidWithoutBaseFee] = &answers[k]
	}
	return err
}

// lacksOverrides finds out whether an endpoint refuses a paid call that cannot fail, while it answers the plain one.
func (c *Client) lacksOverrides(ctx context.Context, e *remote, at order.BlockRef) bool {
	plain := hashCanary.query(at)
	answers, err := c.query(ctx, e, at, slices.Repeat([]*chain.Query{under(chain.PaidWithoutBaseFee, plain)}, overrideProbes), []canary{hashCanary})
	if forbidden(err) {
		_, err = c.query(ctx, e, at, nil, []canary{hashCanary})
		answers = nil
	}
	lacks := !slices.ContainsFunc(answers, func(a chain.Answer) bool { return a.Status != chain.Unknown || a.Detail == "" }) && (answers != nil || err == nil)
	if lacks {
		e.fees.noteNoOverrides(time.Now())
	}
	return lacks
}
