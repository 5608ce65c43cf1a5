package ethrpc

import (
	"context"
	"slices"
	"sync"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/params"
	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// endlessGas is more than any chain gives a transaction.
const endlessGas = 1 << 31

// queryAtAnyPrice is queryWithAnySurplus, but asks again without its price each simulation whose verdict that may have taken. A node
// refuses one whose sender cannot pay, or whose price is under the block's base fee, and neither says anything of the call.
// It gives one with no limit only the gas that the balance pays for, and a call whose inner call runs out of that reverts.
func (c *Client) queryAtAnyPrice(ctx context.Context, e *remote, at order.BlockRef, queries []*chain.Query, canaries []canary) ([]chain.Answer, error) {
	priced := func(q *chain.Query) bool { return q.Price != 0 }
	asked, balances := slices.Clip(queries), map[common.Address]*chain.Answer{}
	for _, q := range queries {
		if _, listed := balances[q.From]; priced(q) && q.Gas == 0 && !listed {
			if balances[q.From] = e.balances.get(at, q.From); balances[q.From] == nil {
				balances[q.From], asked = new(chain.Answer), append(asked, &chain.Query{Kind: chain.Balance, From: q.From})
			}
		}
	}
	answers, err := c.queryWithAnySurplus(ctx, e, at, asked, canaries)
	for i := len(queries); i < len(asked); i++ {
		balances[asked[i].From] = &answers[i]
		if c.isRationed(e) {
			e.balances.put(at, asked[i].From, answers[i])
		}
	}
	// Only a revert that may end an order is worth a round trip if the balance pays for as much as a transaction usually can have.
	enough := params.MaxTxGas
	if slices.Contains(canaries, passingCanary) {
		enough = endlessGas
	}
	var free []*chain.Query
	var places []int
	for i, q := range queries {
		switch a := &answers[i]; {
		case !priced(q):
		case a.Status == chain.Unknown && a.Detail != "" && (a.Limit == 0 || q.Gas == 0),
			a.Status == chain.Reverted && q.Gas == 0 && !paysFor(balances[q.From], q, enough):
			free, places = append(free, new(*q)), append(places, i)
			free[len(free)-1].Price = 0
		}
	}
	if len(free) == 0 {
		return answers[:len(queries)], err
	}
	again, failure := c.query(ctx, e, at, free, canaries)
	for k, i := range places {
		q, need := queries[i], params.MaxTxGas
		if q.Kind == chain.Estimate {
			need = again[k].Number.Uint64() / 4 * 5 // No call is signed with less.
		}
		switch balance := balances[q.From]; {
		case answers[i].Status != chain.Reverted || again[k].Status != chain.Answered:
			answers[i] = again[k]
		case balance.Status != chain.Answered:
			answers[i] = chain.Answer{Detail: balance.Detail}
		case !paysFor(balance, q, need): // Otherwise it is the price itself that the contract refuses.
			answers[i] = again[k]
		}
	}
	if answers = answers[:len(queries)]; failure != nil || !slices.ContainsFunc(answers, func(a chain.Answer) bool { return a.Status == chain.Unknown }) {
		err = failure
	}
	return answers, err
}

// paysFor reports whether a balance is known to cover a simulation's value, and so much gas at its price.
func paysFor(balance *chain.Answer, q *chain.Query, gas uint64) bool {
	cost := new(uint256.Int).Mul(uint256.NewInt(gas), uint256.NewInt(q.Price))
	_, overflow := cost.AddOverflow(cost, &q.Call.Value)
	return balance.Status == chain.Answered && !overflow && !balance.Number.Lt(cost)
}

// keptBalances are those that an endpoint has lately given, behind a rate limit. The parts of a cross-check all need the same.
type keptBalances struct {
	mu   sync.Mutex
	kept map[balanceAt]chain.Answer
}

type balanceAt struct {
	block   common.Hash
	account common.Address
}

// get returns nil unless the balance is kept.
func (k *keptBalances) get(at order.BlockRef, account common.Address) *chain.Answer {
	k.mu.Lock()
	defer k.mu.Unlock()
	if balance, found := k.kept[balanceAt{at.Hash, account}]; found {
		return &balance
	}
	return nil
}

func (k *keptBalances) put(at order.BlockRef, account common.Address, balance chain.Answer) {
	const most = 1024
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.kept == nil || len(k.kept) >= most {
		k.kept = map[balanceAt]chain.Answer{}
	}
	if balance.Status == chain.Answered {
		k.kept[balanceAt{at.Hash, account}] = balance
	}
}
