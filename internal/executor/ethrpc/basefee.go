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
	// feeFactsLast is how long it is believed that a trigger does not read the base fee, and that an endpoint refuses a form of call.
	feeFactsLast = time.Minute
	// An endpoint lacks a form if it refuses formProbes such calls that cannot fail. One that has served it must also have served none for formPatience.
	formProbes, formPatience = 4, 30 * time.Second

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
	return q.Kind == chain.Call && q.From == common.Address{} && q.Words != 0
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
	// forms is by chain.Fees.
	forms [3]formRecord
	// plainUntil is how long it is asked only plain calls, since it refuses whole requests for the others.
	plainUntil time.Time
}

// formRecord is how an endpoint has answered one form of call. Any answer wipes out the refusals before it.
type formRecord struct {
	served bool
	// It has refused them since refusedSince, unless that is zero, and is believed to lack them until lacksUntil.
	refusedSince, lacksUntil time.Time
}

type feeFact struct {
	// differs means that its paid call gave something else.
	differs bool
	until   time.Time
}

func hashCondition(q *chain.Query) uint64 {
	return xxhash.Sum64(slices.Concat(q.Call.To[:], q.Call.Data[:len(q.Call.Data)-q.Appended])) ^ q.Words ^ uint64(q.FirstWord)<<32
}

// due returns the calls that must go with a condition's plain one. A trigger is read in every block, so it gets them only now and then.
func (f *feeFacts) due(q *chain.Query, watched bool, now time.Time) []chain.Fees {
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

// form runs a function on the record of one.
func (f *feeFacts) form(fees chain.Fees, use func(*formRecord)) {
	f.mu.Lock()
	defer f.mu.Unlock()
	use(&f.forms[fees])
}

// noteServed takes the answers to some queries, and reports whether there was any to a paid one.
func (f *feeFacts) noteServed(asked []*chain.Query, answers []chain.Answer) (served bool) {
	for i, q := range asked {
		if q.Fees != chain.Free && answers[i].Status != chain.Unknown {
			served = true
			f.form(q.Fees, func(r *formRecord) { *r = formRecord{served: true} })
		}
	}
	return served
}

// threeWays is a condition's answers, by chain.Fees. One that was not asked for is nil.
type threeWays struct {
	query   *chain.Query
	answers [3]*chain.Answer
}

// verdict returns the answer that a plain call would give if it saw its block's base fee, and the form whose answer it lacks for that, or Free.
func (w *threeWays) verdict() (_ chain.Answer, missing chain.Fees) {
	alike := func(a, b *chain.Answer) bool { return endpoint.Alike(w.query, a, b) }
	switch plain, paid, blind := w.answers[chain.Free], w.answers[chain.Paid], w.answers[chain.PaidWithoutBaseFee]; {
	case plain.Status == chain.Unknown || alike(plain, paid):
		return *plain, chain.Free
	case paid.Status == chain.Unknown:
		return chain.Answer{Detail: paid.Detail}, chain.Paid
	case blind.Status == chain.Unknown:
		return chain.Answer{Detail: blind.Detail}, chain.PaidWithoutBaseFee
	case alike(blind, paid): // Only the price mattered, unless it hides the base fee.
		return *plain, chain.Free
	case alike(blind, plain): // Only the base fee did.
		return *paid, chain.Free
	}
	return chain.Answer{Detail: readsPriceAndBaseFee, Limit: chain.NoMethod}, chain.Free
}

// queryWithBaseFee is query, but each condition sees its block's base fee. watched means that they are triggers at rest.
func (c *Client) queryWithBaseFee(ctx context.Context, e *remote, at order.BlockRef, queries []*chain.Query, canaries []canary, watched bool) ([]chain.Answer, error) {
	asked, owners := slices.Clip(queries), []int(nil)
	for i, q := range queries {
		if isCondition(q) {
			for _, fees := range e.fees.due(q, watched, time.Now()) {
				asked, owners = append(asked, under(fees, q)), append(owners, i)
			}
		}
	}
	answers, err := c.query(ctx, e, at, asked, canaries)
	if len(owners) == 0 {
		return answers, err
	}
	if e.fees.noteServed(asked, answers); forbidden(err) && c.lacks(ctx, e, at, chain.Paid) { // A gateway may refuse the whole request for them.
		e.fees.form(chain.Paid, func(r *formRecord) { e.fees.plainUntil = r.lacksUntil })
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
	lacking := map[chain.Fees]bool{chain.Free: false}
	for i, w := range ways {
		var missing chain.Fees
		answers[i], missing = w.verdict()
		if _, known := lacking[missing]; !known {
			lacking[missing] = (responded(err) || forbidden(err)) && c.lacks(ctx, e, at, missing)
		}
		if lacking[missing] {
			answers[i] = *w.answers[chain.Free]
			e.fees.note(w.query, false, time.Now())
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
	e.fees.noteServed(asked, answers)
	for k, w := range lacking {
		w.answers[chain.PaidWithoutBaseFee] = &answers[k]
	}
	return err
}

// lacks is called when an endpoint has refused a form of call, and finds out whether it refuses them all while it answers plain ones.
func (c *Client) lacks(ctx context.Context, e *remote, at order.BlockRef, fees chain.Fees) (lacks bool) {
	now := time.Now()
	if e.fees.form(fees, func(r *formRecord) { lacks = now.Before(r.lacksUntil) }); lacks {
		return true
	}
	probes := slices.Repeat([]*chain.Query{under(fees, hashCanary.query(at))}, formProbes)
	answers, err := c.query(ctx, e, at, probes, []canary{hashCanary})
	refused := !e.fees.noteServed(probes, answers) && !slices.ContainsFunc(answers, func(a chain.Answer) bool { return a.Detail == "" })
	if forbidden(err) {
		_, err = c.query(ctx, e, at, nil, []canary{hashCanary})
		refused = err == nil
	}
	e.fees.form(fees, func(r *formRecord) {
		if !refused {
			return
		}
		if r.refusedSince = cmp.Or(r.refusedSince, now); !r.served || now.Sub(r.refusedSince) >= formPatience {
			r.lacksUntil, lacks = now.Add(feeFactsLast), true
		}
	})
	return lacks
}
