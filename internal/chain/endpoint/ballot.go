package endpoint

import (
	"reflect"
	"slices"
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// Ballot is a request to which each endpoint gives one value of type T, and whose result is of type R.
type Ballot[T, R any] struct {
	Request
	votes []vote[T]
	// decide returns what may be believed so far, if anything.
	decide func(votes []vote[T], now time.Time) (R, bool, progress)
}

func newBallot[T, R any](s *Set, subject Subject, need need, now time.Time, decide func([]vote[T], time.Time) (R, bool, progress)) *Ballot[T, R] {
	b := &Ballot[T, R]{decide: decide}
	b.Request = s.newRequest(subject, need, func(now time.Time) progress {
		_, _, so := decide(b.votes, now)
		so.open = !slices.ContainsFunc(b.votes, func(v vote[T]) bool { return !v.by.wrong() })
		return so
	}, now)
	return b
}

// Enter takes a try's value. End must follow.
func (b *Ballot[T, R]) Enter(t *Try, value T) {
	b.votes = slices.DeleteFunc(b.votes, func(v vote[T]) bool { return v.by == t.Endpoint })
	b.votes = append(b.votes, vote[T]{by: t.Endpoint, value: value})
}

// Result returns what may be believed, once the request is done or its time is up.
func (b *Ballot[T, R]) Result(now time.Time) (R, bool) {
	result, ok, _ := b.decide(b.votes, now)
	return result, ok
}

// Any takes one endpoint's word about a block of a number, or with zero about none.
func Any[T any](s *Set, number uint64, now time.Time) *Ballot[T, T] {
	b := newBallot(s, Queries, needOne, now, func(votes []vote[T], _ time.Time) (value T, ok bool, _ progress) {
		if len(votes) > 0 {
			value = votes[0].value
		}
		return value, len(votes) > 0, progress{}
	})
	b.block.Number = number
	return b
}

// Nonces finds each signer's pending nonce over the Sound endpoints, and names the rest.
// Unless thorough is set, once two have answered, a third is not waited for while its quota holds it back.
func (s *Set) Nonces(thorough bool, now time.Time) *Ballot[[]order.Nonce, chain.Pools] {
	return newBallot(s, Queries, needSound, now, func(votes []vote[[]order.Nonce], now time.Time) (pools chain.Pools, ok bool, _ progress) {
		var heard panel
		var lists [][]order.Nonce
		for _, v := range votes {
			if !v.by.wrong() {
				heard, lists = append(heard, v.by), append(lists, v.value)
			}
		}
		if ok = len(heard) > 0; ok {
			pools = joinPools(lists, s.quorum())
		}
		for _, e := range s.all {
			if !slices.Contains(heard, e) {
				pools.Unheard = append(pools.Unheard, e.Place)
			}
		}
		awaited := func(e *Endpoint) bool { return !slices.Contains(heard, e) && !e.Budget.overdrawn(now) }
		return pools, ok, progress{wanting: thorough || len(heard) < 2 || slices.ContainsFunc(s.all, awaited)}
	})
}

// joinPools takes one list from each endpoint.
func joinPools(lists [][]order.Nonce, quorum int) chain.Pools {
	pools := chain.Pools{Highest: make([]order.Nonce, len(lists[0])), Seconded: make([]order.Nonce, len(lists[0]))}
	shown := make([]order.Nonce, len(lists))
	for i := range pools.Highest {
		for j, list := range lists {
			shown[j] = list[i]
		}
		slices.Sort(shown)
		if pools.Highest[i] = shown[len(shown)-1]; len(shown) >= quorum {
			pools.Seconded[i] = shown[len(shown)-quorum]
		}
	}
	return pools
}

// OutsideTxs finds the agreed contents of some of a block's transactions.
func (s *Set) OutsideTxs(block order.BlockRef, now time.Time) *Ballot[[]wire.OutsideTx, []wire.OutsideTx] {
	b := newBallot(s, Blocks, needAgreed, now, func(votes []vote[[]wire.OutsideTx], now time.Time) ([]wire.OutsideTx, bool, progress) {
		txs, outcome := count(s.all, s.quorum(), Blocks, votes, func(a, b []wire.OutsideTx) relation {
			if slices.EqualFunc(a, b, func(x, y wire.OutsideTx) bool {
				return x.Nonce == y.Nonce && x.Call.Equal(y.Call) && x.Mark.Equal(y.Mark)
			}) {
				return same
			}
			return contradictory
		}, now)
		return txs, outcome.agreed(), progress{wanting: !outcome.agreed()}
	})
	b.block = block
	return b
}

// Logs finds the agreed logs of a transaction in a block of a number. A client asks for them, so a difference counts against no endpoint.
func (s *Set) Logs(number uint64, now time.Time) *Ballot[[]chain.Log, []chain.Log] {
	b := newBallot(s, Queries, needSound, now, func(votes []vote[[]chain.Log], now time.Time) ([]chain.Log, bool, progress) {
		logs, outcome := count(s.all, s.quorum(), Queries, votes, func(a, b []chain.Log) relation {
			if reflect.DeepEqual(a, b) {
				return same
			}
			return apart
		}, now)
		return logs, outcome.agreed(), progress{wanting: !outcome.agreed()}
	})
	b.block.Number = number
	return b
}
