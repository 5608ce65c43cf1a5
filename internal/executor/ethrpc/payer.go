package ethrpc

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/params"
	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/internal/chain"
)

const (
	// leastPaidGas is the least with which a payer's call is worth making.
	leastPaidGas = 100_000
	// refusalLasts is when an endpoint that has refused overrides is asked again. Tests of that are learnGap apart at least.
	refusalLasts, learnGap = 30 * time.Second, time.Second
	// overridesSlack is how much longer than twice a plain call's time one with overrides may take. Checks have about a second.
	overridesSlack = 400 * time.Millisecond
)

// paying is how a condition's first call with a price is paid for on an endpoint.
type paying struct {
	// refusedAt is nil unless it has refused overrides, or been slow with them, twice running. payer then stands in, if there is one.
	refusedAt atomic.Pointer[time.Time]
	payer     atomic.Pointer[payer]
	learning  atomic.Bool
}

// learnPaying tests overrides with a condition, and looks for a payer if they are refused. That is done beside checks, which have no time for it on a distant endpoint.
func (r *feeReading) learnPaying(q *chain.Query) {
	p := &r.e.paying
	if p.learning.Swap(true) {
		return
	}
	learn := func(ctx context.Context) {
		defer p.learning.Store(false)
		taken, late, err := r.testOverrides(ctx, q)
		if late { // Once may be chance.
			taken, _, err = r.testOverrides(ctx, q)
		}
		if taken {
			p.refusedAt.Store(nil)
		} else if !errors.Is(err, errRateLimited) && !errors.Is(err, errNoBlock) {
			if r.findPayer(ctx); p.payer.Load() != nil {
				p.refusedAt.Store(new(time.Now()))
			}
		}
		sleep(ctx, learnGap, nil)
	}
	r.locked(func(time.Time) {
		if r.remoteOf(r.e.Endpoint) != nil && r.watch != nil {
			r.e.spawn(learn)
		}
	})
}

// testOverrides makes a condition's call with overrides. It is given up as late if it takes far longer than the plain one, unless a rate limit may be why.
func (r *feeReading) testOverrides(ctx context.Context, q *chain.Query) (taken, late bool, _ error) {
	if began := time.Now(); !r.isRationed() {
		if plain, _ := r.query(ctx, r.e, r.at, []*chain.Query{under(chain.Free, q)}, nil); plain[0].Status != chain.Unknown {
			var cancel func()
			ctx, cancel = context.WithTimeout(ctx, 2*time.Since(began)+overridesSlack)
			defer cancel()
		}
	}
	answers, err := r.query(ctx, r.e, r.at, []*chain.Query{under(chain.Paid, q)}, nil)
	taken = answers[0].Status != chain.Unknown
	return taken, !taken && ctx.Err() != nil, err
}

func (r *feeReading) isRationed() (rationed bool) {
	r.locked(func(now time.Time) { rationed = r.e.Budget.Rationed(now) })
	return rationed
}

// learnIfSlow has overrides tested if a request that holds some is slow. It may run on for long after its check has given up.
func (r *feeReading) learnIfSlow(asked []*chain.Query) (stop func() bool) {
	i := slices.IndexFunc(asked, func(q *chain.Query) bool { return q.Fees == chain.Paid })
	if i < 0 || r.isRationed() {
		return func() bool { return false }
	}
	q := *asked[i]
	return time.AfterFunc(overridesSlack, func() { r.learnPaying(&q) }).Stop
}

// payer is an account that can pay for a call on an endpoint that takes no overrides. Nothing is sent from it.
type payer struct {
	address common.Address
	funds   uint256.Int
}

// PayWith names accounts that are likely to have funds.
func (c *Client) PayWith(accounts []common.Address) { c.payers.Store(&accounts) }

// gas returns how much it can pay for, with slack for a rise of the base fee and a fall of its funds.
func (p *payer) gas(baseFee uint64) (gas, price uint64) {
	price = 2*min(baseFee, highPrice) + 1
	if paid := new(uint256.Int).Div(&p.funds, uint256.NewInt(price+price/4)); paid.LtUint64(params.MaxTxGas) {
		return paid.Uint64(), price
	}
	return params.MaxTxGas, price
}

// call returns a condition as p would pay for it, or nil if p is nil or too poor.
func (p *payer) call(q *chain.Query, baseFee uint64) *chain.Query {
	if p == nil {
		return nil
	}
	call := *q
	if call.Gas, call.Price = p.gas(baseFee); call.Gas < leastPaidGas {
		return nil
	}
	call.From = p.address
	return &call
}

// findPayer prefers address zero, which is a condition's own sender, and is rich on most public chains. It keeps the last payer if it finds none.
func (r *feeReading) findPayer(ctx context.Context) {
	asked := []*chain.Query{{Kind: chain.Balance}}
	if payers := r.payers.Load(); payers != nil {
		for _, account := range *payers {
			asked = append(asked, &chain.Query{Kind: chain.Balance, From: account})
		}
	}
	balances, _ := r.query(ctx, r.e, r.at, asked, nil) // A failure leaves them zero.
	best := new(payer)
	for i := range balances {
		if gas, _ := best.gas(r.head.BaseFee); gas < params.MaxTxGas && balances[i].Number.Gt(&best.funds) {
			best = &payer{asked[i].From, balances[i].Number}
		}
	}
	if !best.funds.IsZero() {
		r.e.paying.payer.Store(best)
	}
}

// askPayer looks for a payer anew if the last does not do.
func (r *feeReading) askPayer(ctx context.Context, trials []*feeTrial) func() {
	var answers []chain.Answer
	var from common.Address
	ask := func() (done bool) {
		var asked []*chain.Query
		payer := r.e.paying.payer.Load()
		for _, t := range trials {
			asked = append(asked, payer.call(t.query, r.head.BaseFee))
		}
		if asked[0] == nil {
			return false
		}
		var err error
		from = payer.address
		answers, err = r.query(ctx, r.e, r.at, asked, nil)
		return err == nil || !responded(err)
	}
	if !ask() {
		r.findPayer(ctx)
		ask()
	}
	return func() {
		for k := range answers {
			if answers[k].Status != chain.Unknown {
				trials[k].byPayer, trials[k].payer = answers[k], from
			}
		}
	}
}
