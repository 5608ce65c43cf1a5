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
// Few conditions read either, so an endpoint's refusal of those calls holds only one that is known to read the base fee.

const (
	// paidPrice is above any base fee, and paidFunds pays for any gas at that price.
	paidPrice, paidFunds = 1e15, `"0x100000000000000000000000000000000"`
	// feeFactsLast is how long it is believed that a trigger does not read the base fee, and that an endpoint refuses whole requests for paid calls.
	// That a condition does read it is remembered for readerLasts.
	feeFactsLast, readerLasts = time.Minute, 24 * time.Hour
	// A call that is still needed goes so many times in one more request, to get past stray errors.
	secondTries = 3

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
	// refusing means that it has answered no paid call since a second request went in vain.
	refusing bool
	// plainUntil is how long it is asked only plain calls, since it refuses whole requests for the others.
	plainUntil time.Time
}

type feeFact struct {
	// differs means that its paid call gave something else, and reads that the base fee was a cause. unproven means that it has had no answer.
	differs, reads, unproven bool
	until                    time.Time
}

func hashCondition(q *chain.Query) uint64 {
	return xxhash.Sum64(slices.Concat(q.Call.To[:], q.Call.Data[:len(q.Call.Data)-q.Appended])) ^ q.Words ^ uint64(q.FirstWord)<<32
}

func (f *feeFacts) locked(use func()) {
	f.mu.Lock()
	defer f.mu.Unlock()
	use()
}

// due returns what is known of a condition, and the calls that must go with its plain one. A trigger is read in every block, so it gets them only now and then.
func (f *feeFacts) due(q *chain.Query, watched bool, now time.Time) (fact feeFact, forms []chain.Fees) {
	f.mu.Lock()
	defer f.mu.Unlock()
	switch fact = f.conditions[hashCondition(q)]; {
	case now.Before(f.plainUntil) && !fact.reads:
	case fact.differs:
		forms = []chain.Fees{chain.Paid, chain.PaidWithoutBaseFee}
	case !watched || !now.Before(fact.until):
		forms = []chain.Fees{chain.Paid}
	}
	return fact, forms
}

func (f *feeFacts) note(q *chain.Query, fact feeFact, now time.Time) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if now.Sub(f.sweptAt) > feeFactsLast {
		maps.DeleteFunc(f.conditions, func(_ uint64, old feeFact) bool {
			return now.Sub(old.until) > readerLasts || !old.reads && now.Sub(old.until) > feeFactsLast
		})
		f.sweptAt = now
	}
	if f.conditions == nil {
		f.conditions = map[uint64]feeFact{}
	}
	hash := hashCondition(q) // It also spreads the next tries out.
	fact.until = now.Add(feeFactsLast/2 + time.Duration(hash%uint64(feeFactsLast/2)))
	f.conditions[hash] = fact
}

// threeWays is a condition's answers, by chain.Fees, and what was known of it before.
type threeWays struct {
	query   *chain.Query
	known   feeFact
	answers [3]chain.Answer
}

// isRefusal tells an endpoint's error from a call that was not made, or that met a rate limit.
func isRefusal(a *chain.Answer) bool { return a.Status == chain.Unknown && a.Detail != "" }

// missing returns the form whose answer is still needed, or Free.
func (w *threeWays) missing() chain.Fees {
	switch plain, paid := &w.answers[chain.Free], &w.answers[chain.Paid]; {
	case plain.Status == chain.Unknown || endpoint.Alike(w.query, plain, paid):
	case paid.Status == chain.Unknown:
		return chain.Paid
	case w.answers[chain.PaidWithoutBaseFee].Status == chain.Unknown:
		return chain.PaidWithoutBaseFee
	}
	return chain.Free
}

// wasPlain reports whether the condition's paid call was last like its plain one.
func (w *threeWays) wasPlain() bool {
	return !w.known.until.IsZero() && !w.known.differs && !w.known.unproven
}

// verdict returns the answer that a plain call would give if it saw its block's base fee, and what is learnt of the condition, or nil.
func (w *threeWays) verdict() (chain.Answer, *feeFact) {
	plain, paid, blind := &w.answers[chain.Free], &w.answers[chain.Paid], &w.answers[chain.PaidWithoutBaseFee]
	switch missing := w.missing(); {
	case plain.Status == chain.Unknown:
		return *plain, nil
	case missing == chain.Paid && (w.wasPlain() || isRefusal(paid) && !w.known.reads):
		return *plain, &feeFact{differs: w.known.differs, unproven: !w.wasPlain()}
	case missing == chain.Paid:
		return chain.Answer{Detail: endpoint.BaseFeeUnread}, nil
	case missing != chain.Free && isRefusal(blind) && !w.known.reads:
		return *plain, &feeFact{differs: true}
	case missing != chain.Free:
		return chain.Answer{Detail: endpoint.BaseFeeUnread}, &feeFact{differs: true, reads: w.known.reads}
	case endpoint.Alike(w.query, plain, paid): // So is a view of whether the fee is low, while it is.
		return *plain, &feeFact{differs: w.known.reads, reads: w.known.reads}
	case endpoint.Alike(w.query, blind, paid): // Only the price mattered, unless it hides the base fee.
		return *plain, &feeFact{differs: true, reads: w.known.reads}
	case endpoint.Alike(w.query, blind, plain): // Only the base fee did.
		return *paid, &feeFact{differs: true, reads: true}
	}
	return chain.Answer{Detail: readsPriceAndBaseFee, Limit: chain.NoMethod}, &feeFact{differs: true, reads: true}
}

// queryWithBaseFee is query, but each condition sees its block's base fee. watched means that they are triggers at rest.
func (c *Client) queryWithBaseFee(ctx context.Context, e *remote, at order.BlockRef, queries []*chain.Query, canaries []canary, watched bool) ([]chain.Answer, error) {
	asked, ways, owners := slices.Clip(queries), map[int]*threeWays{}, []*threeWays(nil)
	for i, q := range queries {
		if !isCondition(q) {
			continue
		}
		known, forms := e.fees.due(q, watched, time.Now())
		for _, fees := range forms {
			ways[i] = cmp.Or(ways[i], &threeWays{query: q, known: known})
			asked, owners = append(asked, under(fees, q)), append(owners, ways[i])
		}
	}
	answers, err := c.query(ctx, e, at, asked, canaries)
	if len(ways) == 0 {
		return answers, err
	}
	if forbidden(err) { // A gateway may refuse the whole request for them.
		refusals := slices.Repeat([]chain.Answer{{Detail: err.Error()}}, len(owners))
		if answers, err = c.query(ctx, e, at, queries, canaries); responded(err) {
			e.fees.locked(func() { e.fees.plainUntil, e.fees.refusing = time.Now().Add(feeFactsLast), true })
		}
		answers = append(answers, refusals...)
	}
	for i, w := range ways {
		w.answers[chain.Free] = answers[i]
	}
	e.fees.enter(owners, asked[len(queries):], answers[len(queries):])
	c.askAgain(ctx, e, at, ways)
	for i, w := range ways {
		var learnt *feeFact
		if answers[i], learnt = w.verdict(); learnt != nil {
			e.fees.note(w.query, *learnt, time.Now())
		}
		if w.known.reads && w.answers[chain.Free].Status != chain.Unknown {
			c.locked(func(now time.Time) { e.NoteBaseFee(answers[i].Detail != endpoint.BaseFeeUnread, now) })
		}
	}
	if answers = answers[:len(queries)]; !slices.ContainsFunc(answers, func(a chain.Answer) bool { return a.Status == chain.Unknown }) {
		err = nil
	}
	return answers, err
}

// enter gives each of some paid calls' answers to its condition.
func (f *feeFacts) enter(owners []*threeWays, asked []*chain.Query, answers []chain.Answer) {
	for k, w := range owners {
		if kept := &w.answers[asked[k].Fees]; answers[k].Status != chain.Unknown {
			*kept = answers[k]
			f.locked(func() { f.refusing = false })
		} else if kept.Status == chain.Unknown && kept.Detail == "" {
			*kept = answers[k]
		}
	}
}

// askAgain makes the calls that conditions still need, in one request. An endpoint that keeps refusing them is spared that.
func (c *Client) askAgain(ctx context.Context, e *remote, at order.BlockRef, ways map[int]*threeWays) {
	var refusing bool
	e.fees.locked(func() { refusing = e.fees.refusing })
	var owners []*threeWays
	var asked []*chain.Query
	for _, w := range ways {
		if missing := w.missing(); missing == chain.PaidWithoutBaseFee || missing == chain.Paid && isRefusal(&w.answers[missing]) && !w.wasPlain() && !refusing {
			for range secondTries {
				owners, asked = append(owners, w), append(asked, under(missing, w.query))
			}
		}
	}
	if len(asked) == 0 {
		return
	}
	answers, err := c.query(ctx, e, at, asked, nil)
	if forbidden(err) {
		answers = slices.Repeat([]chain.Answer{{Detail: err.Error()}}, len(asked))
	}
	e.fees.locked(func() { e.fees.refusing = true })
	e.fees.enter(owners, asked, answers)
}
