package ethrpc

import (
	"context"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/params"
	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/internal/chain"
)

// leastPaidGas is the least with which a payer's call is worth making.
const leastPaidGas = 100_000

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

// findPayer prefers address zero, which is a condition's own sender, and is rich on most public chains.
func (r *feeReading) findPayer(ctx context.Context) (best *payer) {
	asked := []*chain.Query{{Kind: chain.Balance}}
	if payers := r.payers.Load(); payers != nil {
		for _, account := range *payers {
			asked = append(asked, &chain.Query{Kind: chain.Balance, From: account})
		}
	}
	balances, _ := r.query(ctx, r.e, r.at, asked, nil) // A failure leaves them zero.
	for i := range balances {
		p := &payer{asked[i].From, balances[i].Number}
		if gas, _ := p.gas(r.head.BaseFee); gas == params.MaxTxGas {
			return p
		} else if best == nil || p.funds.Gt(&best.funds) {
			best = p
		}
	}
	return best
}

// askPayer looks for a payer anew if the last does not do.
func (r *feeReading) askPayer(ctx context.Context, trials []*feeTrial) func() {
	var answers []chain.Answer
	ask := func(p *payer) (done bool) {
		var asked []*chain.Query
		for _, t := range trials {
			asked = append(asked, p.call(t.query, r.head.BaseFee))
		}
		if asked[0] == nil {
			return false
		}
		var err error
		answers, err = r.query(ctx, r.e, r.at, asked, nil)
		return err == nil || !responded(err)
	}
	if !ask(r.e.payer.Load()) {
		p := r.findPayer(ctx)
		r.e.payer.Store(p)
		ask(p)
	}
	return func() {
		for k := range answers {
			keep(&trials[k].byPayer, answers[k])
		}
	}
}
