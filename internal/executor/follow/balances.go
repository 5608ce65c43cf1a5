package follow

import (
	"context"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// balances reads again, in the background, those that only one endpoint gave in time. The ledger takes no such balance.
type balances struct {
	errand[*wire.Balances]
	// overtaken are the signers whose balances have been agreed at a later block than the errand's.
	overtaken []common.Address
	// found is what the last errand found.
	found []wire.Account
}

func (f *Follower) seekBalances(seen *wire.Observation, now time.Duration) {
	b := &f.balances
	if seen.Balances, _ = b.collect(); seen.Balances != nil {
		b.found = slices.DeleteFunc(seen.Balances.Accounts, func(a wire.Account) bool { return slices.Contains(b.overtaken, a.Signer) })
		seen.Balances.Accounts = b.found
	}
	var lone []common.Address
	for i := range seen.Accounts {
		a := &seen.Accounts[i]
		if a.Lone && slices.Contains(f.state.Unstarted, a.Signer) { // It must not start with no balance, or the treasury would pay it.
			a.Lone = !slices.Contains(b.found, wire.Account{Signer: a.Signer, Balance: a.Balance})
			a.Quiet = a.Quiet && !a.Lone
		}
		if a.Lone {
			lone = append(lone, a.Signer)
		} else if !slices.Contains(b.overtaken, a.Signer) {
			b.overtaken = append(b.overtaken, a.Signer)
		}
	}
	if at := seen.At; len(lone) > 0 && b.idle(now) {
		b.overtaken = nil
		b.start(f.source, func(ctx context.Context, source Source) *wire.Balances { return agreedBalances(ctx, source, at, lone) })
	}
}

// agreedBalances leaves out the signers whose balances are not agreed, and returns nil if that is all.
func agreedBalances(ctx context.Context, source Source, at order.BlockRef, signers []common.Address) *wire.Balances {
	queries := make([]chain.Query, len(signers))
	for i, signer := range signers {
		queries[i] = chain.Query{Kind: chain.Balance, From: signer}
	}
	agreed := &wire.Balances{At: at}
	for i, answer := range source.Confirm(ctx, at, queries) {
		if answer.Status == chain.Answered {
			agreed.Accounts = append(agreed.Accounts, wire.Account{Signer: signers[i], Balance: answer.Number})
		}
	}
	if len(agreed.Accounts) == 0 {
		return nil
	}
	return agreed
}
