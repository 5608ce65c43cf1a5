package ethrpc

import (
	"bytes"
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/lru"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// go-ethereum shows a base fee of zero to a call that names no price, and takes a price only from a sender who can pay it.
// So a condition offers the base fee, from an address that a state override funds. That is not address zero, whose
// balance a contract reads through any address that it has not set.

const (
	// atBaseFee, as a query's price, stands for whatever its block's base fee is.
	atBaseFee = math.MaxUint64
	// unfundedFor is how long an endpoint that takes no state override is asked conditions without a price.
	unfundedFor = time.Minute
	// leastRefusals is how many requests in a row it must refuse for that, unless it says why.
	leastRefusals = 8
	// maxReverting is how many reverting conditions are remembered.
	maxReverting = 4096
)

// reader is the sender of conditions. Nobody has its key.
var reader = common.BytesToAddress([]byte("kestrel's conditions"))

func isCondition(q *chain.Query) bool { return q.Kind == chain.Call && !q.Simulates() }

func fundedAs(sender common.Address, condition *chain.Query) *chain.Query {
	q := *condition
	q.From, q.Price = sender, atBaseFee
	return &q
}

// conditionFacts is what one endpoint has shown of conditions.
type conditionFacts struct {
	sync.Mutex
	// Until unfundedUntil they name no price. It has refused so many requests in a row with those that do, since refusedSince.
	unfundedUntil, refusedSince time.Time
	refusals                    int
	// reverting are the calls that reverted when they were last read. Knowing that saves a round trip.
	reverting *lru.BasicLRU[uint64, struct{}]
}

// revertingKey leaves out the end of long data, where a source's bytes change.
func revertingKey(q *chain.Query) uint64 {
	return xxhash.Sum64(slices.Concat(q.Call.To[:], q.Call.Data[:min(len(q.Call.Data), 4+2*common.HashLength)]))
}

// queryConditions is queryAtAnyPrice, with each condition asked so that it sees its block's base fee.
func (c *Client) queryConditions(ctx context.Context, e *remote, at order.BlockRef, queries []*chain.Query, canaries []canary) ([]chain.Answer, error) {
	f := &e.conditions
	asked, forZero := f.forms(queries)
	answers, err := c.queryAtAnyPrice(ctx, e, at, asked, canaries)
	if forZero == nil {
		return answers, err
	}
	if f.refusesFunding(queries, answers, err) {
		answers, err = c.queryAtAnyPrice(ctx, e, at, queries, canaries)
		if f.Lock(); slices.ContainsFunc(conditionsIn(queries), func(i int) bool { return answers[i].Status != chain.Unknown }) {
			f.unfundedUntil = time.Now().Add(unfundedFor)
		}
		f.Unlock()
		return answers, err
	}
	var again []int
	var more []*chain.Query
	for _, i := range conditionsIn(queries) {
		reverts := answers[i].Status == chain.Reverted && answers[i].Limit == 0
		if k, known := forZero[i]; known && reverts {
			answers[i] = zerosAnswer(answers[k], answers[k+1])
		} else if reverts {
			again, more = append(again, i), append(more, queries[i], fundedAs(common.Address{}, queries[i]))
		}
		f.note(queries[i], answers[i].Status != chain.Unknown, reverts)
	}
	if len(again) > 0 {
		told, failure := c.query(ctx, e, at, more, canaries)
		for k, i := range again {
			answers[i] = zerosAnswer(told[2*k], told[2*k+1])
		}
		if failure != nil {
			err = failure
		}
	}
	return answers[:len(queries)], err
}

// zerosAnswer is the answer for a condition that reverts from the reader, since some oracles serve only address zero. It
// is asked from there twice: with no price, which hides the base fee, and funded, which hides that address's balance.
func zerosAnswer(free, funded chain.Answer) chain.Answer {
	switch {
	case free.Status != chain.Answered:
		return free
	case funded.Status == chain.Answered && !bytes.Equal(free.Data, funded.Data):
		return chain.Answer{Detail: "it serves only address zero, and its result depends on the gas price"}
	}
	return funded
}

func conditionsIn(queries []*chain.Query) (places []int) {
	for i, q := range queries {
		if isCondition(q) {
			places = append(places, i)
		}
	}
	return places
}

// forms returns what to ask, which begins with one query for each given. forZero has the place of the two more that a
// reverting condition has, and is nil if nothing is funded.
func (f *conditionFacts) forms(queries []*chain.Query) (asked []*chain.Query, forZero map[int]int) {
	f.Lock()
	defer f.Unlock()
	places := conditionsIn(queries)
	if len(places) == 0 || time.Now().Before(f.unfundedUntil) {
		return queries, nil
	}
	asked, forZero = slices.Clone(queries), map[int]int{}
	for _, i := range places {
		if asked[i] = fundedAs(reader, queries[i]); f.reverting != nil && f.reverting.Contains(revertingKey(queries[i])) {
			forZero[i], asked = len(asked), append(asked, queries[i], fundedAs(common.Address{}, queries[i]))
		}
	}
	return asked, forZero
}

func (f *conditionFacts) note(q *chain.Query, answered, reverts bool) {
	f.Lock()
	defer f.Unlock()
	switch {
	case reverts && f.reverting == nil:
		f.reverting = new(lru.NewBasicLRU[uint64, struct{}](maxReverting))
		fallthrough
	case reverts:
		f.reverting.Add(revertingKey(q), struct{}{})
	case answered && f.reverting != nil:
		f.reverting.Remove(revertingKey(q))
	}
}

// refusesFunding reports whether the endpoint seems to take no state override. A passing error must not be taken for
// that, so it must say so, or have refused every condition for chain.SilenceLimit.
func (f *conditionFacts) refusesFunding(queries []*chain.Query, answers []chain.Answer, err error) bool {
	f.Lock()
	defer f.Unlock()
	said := forbidden(err)
	refused := said
	for _, i := range conditionsIn(queries) {
		if a := &answers[i]; a.Status != chain.Unknown {
			f.refusals = 0
			return false
		} else if a.Detail != "" {
			refused, said = true, said || a.Limit == chain.NoMethod
		}
	}
	if !refused {
		return false
	}
	if f.refusals++; f.refusals == 1 {
		f.refusedSince = time.Now()
	}
	return said || f.refusals >= leastRefusals && time.Since(f.refusedSince) >= chain.SilenceLimit
}
