package devnet

import (
	"github.com/ethereum/go-ethereum/params"
	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/internal/node/config"
)

// toppingUp makes the last key of each shard its treasury, and then calls configure, unless that is nil.
func toppingUp(shards int, configure func(*config.File)) func(*config.File) {
	coins := func(n uint64) (amount config.Amount) {
		amount.Wei.Mul(uint256.NewInt(n), uint256.NewInt(params.Ether))
		return amount
	}
	return func(f *config.File) {
		for i := len(f.Keys) - shards; i < len(f.Keys); i++ { // Keys are dealt to the shards in turn.
			f.Keys[i].Treasury = true
		}
		for i := range f.Chains {
			f.Chains[i].TopUp = &config.TopUpFile{Below: coins(2), Target: coins(5), DailyCap: coins(100)}
		}
		if configure != nil {
			configure(f)
		}
	}
}
