package soak

import (
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/params"
	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/internal/lab/devnet"
	"github.com/kestrel-perps/kestrel/internal/lab/perps"
	"github.com/kestrel-perps/kestrel/internal/lab/stops"
	"github.com/kestrel-perps/kestrel/internal/node/config"
)

// fundCoins is what each key begins with.
const fundCoins = 100_000

func (o Options) layout() devnet.Layout {
	layout := devnet.Layout{Shape: "brief", Executors: 6, Shards: 1, Guard: o.Guard, Stops: true}
	if o.Mixed {
		layout.Shards, layout.Guard, layout.Treasury = 2, true, true
	}
	return layout
}

// mix guards some contracts of each roomy chain and leaves the others plain, so that both kinds of order share lanes and tags.
// It has the treasuries refill a key once that has spent a hundredth of a coin.
func (o Options) mix(file *config.File) {
	if !o.Mixed {
		return
	}
	cents := func(n uint64) (amount config.Amount) {
		amount.Wei.Mul(uint256.NewInt(n), uint256.NewInt(params.Ether/100))
		return amount
	}
	for i, plain := range [][]common.Address{{perps.PullAddress}, {perps.Address, stops.Venue}} {
		chain := &file.Chains[i]
		chain.TopUp = &config.TopUpFile{Below: cents(100*fundCoins - 1), Target: cents(100 * fundCoins), DailyCap: cents(1000 * fundCoins)}
		for j := range chain.Allow {
			if allow := &chain.Allow[j]; slices.Contains(plain, common.Address(allow.To)) {
				allow.Guarded, allow.Batched = false, false
			}
		}
	}
}
