package ethrpc

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/params"
	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// endlessGas is more than any chain gives a transaction.
const endlessGas = 1 << 31

// revertsLast is how long after an estimate has reverted others are expected to. It outlasts the pause before that order's next check.
const revertsLast = time.Minute

// queryAtAnyPrice is queryWithAnySurplus, but asks again without its price each simulation whose verdict that may have taken. A node
// refuses one whose sender cannot pay, or whose price is under the block's base fee, and neither says anything of the call.
// It gives one with no limit only the gas that the balance pays for, and a call whose inner call runs out of that reverts.
func (c *Client) queryAtAnyPrice(ctx context.Context, e *remote, at order.BlockRef, queries []*chain.Query, canaries []canary) ([]chain.Answer, error) {
	priced := func(q *chain.Query) bool { return q.Price != 0 }
	answers, balances, err := c.queryWithBalances(ctx, e, at, queries, canaries)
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
		return answers, err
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
	if failure != nil || !slices.ContainsFunc(answers, func(a chain.Answer) bool { return a.Status == chain.Unknown }) {
		err = failure
	}
	return answers, err
}

// queryWithBalances is queryWithAnySurplus, and gives the balance at the same block of each sender whose call without a limit has reverted.
// Nothing else needs one. So they share the request only while reverts are to be expected, and otherwise follow the first.
func (c *Client) queryWithBalances(ctx context.Context, e *remote, at order.BlockRef, queries []*chain.Query, canaries []canary) ([]chain.Answer, map[common.Address]*chain.Answer, error) {
	balances, reverts := map[common.Address]*chain.Answer{}, false
	var reads []*chain.Query
	for _, q := range queries {
		if _, listed := balances[q.From]; getsBalancesGas(q) && !listed {
			if balances[q.From] = e.balances.get(at, q.From); balances[q.From] == nil {
				balances[q.From], reads = new(chain.Answer), append(reads, &chain.Query{Kind: chain.Balance, From: q.From})
			}
		}
	}
	asked := queries
	if len(reads) > 0 && (slices.Contains(canaries, passingCanary) || e.balances.areWanted()) {
		asked = slices.Concat(queries, reads)
	}
	answers, err := c.queryWithAnySurplus(ctx, e, at, asked, canaries)
	for i, q := range queries {
		reverts = reverts || getsBalancesGas(q) && answers[i].Status == chain.Reverted
	}
	found := answers[len(queries):]
	if reverts {
		if e.balances.want(); len(found) < len(reads) {
			found, _ = c.query(ctx, e, at, reads, nil) // A failure is in the answers.
		}
	}
	for i := range found {
		if balances[reads[i].From] = &found[i]; c.isRationed(e) {
			e.balances.put(at, reads[i].From, found[i])
		}
	}
	return answers[:len(queries)], balances, err
}

// getsBalancesGas reports whether a node gives a simulation only the gas that its sender can pay for.
func getsBalancesGas(q *chain.Query) bool { return q.Price != 0 && q.Gas == 0 }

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
	// Reverts are expected until wantedUntil.
	wantedUntil time.Time
}

func (k *keptBalances) want() {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.wantedUntil = time.Now().Add(revertsLast)
}

func (k *keptBalances) areWanted() bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	return time.Now().Before(k.wantedUntil)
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
