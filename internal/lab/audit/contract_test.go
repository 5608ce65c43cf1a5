package audit

import (
	"testing"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/ethclient"

	"github.com/kestrel-perps/kestrel/internal/lab/perps"
	"github.com/kestrel-perps/kestrel/internal/lab/simchain"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
)

// The audit reads the contract's storage by its own rules, so they must match the EVM at every block, orphans too.
func TestRecomputedCallsMatchTheEVMAcrossAReorg(t *testing.T) {
	config, dir, ctx := simchain.Default(testChain), t.TempDir(), t.Context()
	config.Faults.Halt = true
	chain := must.Get(simchain.Start(config, dir))
	defer func() { must.Get(0, chain.Close()) }()
	node := must.Get(ethclient.Dial(chain.ControlURL()))
	defer node.Close()

	trader := common.Address{7}
	trade := func(size int64, limit uint64) []byte { return perps.Execute(common.Hash{1}, trader, 3, size, limit) }
	getters := [][]byte{perps.Price(3), perps.Position(trader, 3), perps.Fills(trader, 3), perps.Collateral(trader)}
	trades := [][]byte{trade(1, 0), trade(0, 0), trade(1, 1000), trade(-1, 1000), trade(1, 900), trade(-1, 900)}
	var checks []func(*chainFacts)
	ask := func() {
		head := must.Get(node.HeaderByNumber(ctx, nil))
		for _, data := range getters {
			want := common.BytesToHash(must.Get(node.CallContract(ctx, ethereum.CallMsg{To: &perps.Address, Data: data}, nil)))
			checks = append(checks, func(f *chainFacts) {
				if got, _ := f.view(data, f.byHash[head.Hash()]); got != want {
					t.Errorf("block %d, call %x: got %s, want %s", head.Number, data, got, want)
				}
			})
		}
		for _, data := range trades {
			_, err := node.CallContract(ctx, ethereum.CallMsg{To: &perps.Address, Data: data}, nil)
			checks = append(checks, func(f *chainFacts) {
				if got := (&story{chain: f, spec: &spec{To: perps.Address, Data: data}}).succeeds(f.byHash[head.Hash()]); got != truthOf(err == nil) {
					t.Errorf("block %d, call %x: got %d, and the EVM says %v", head.Number, data, got, err)
				}
			})
		}
	}
	ask()
	for _, data := range [][]byte{trade(5, 0), perps.SetPrice(3, 900), trade(-12, 0), perps.SetPrice(3, 0)} {
		must.Get(chain.Control().MineOutside(ctx, simchain.Outside{To: perps.Address, Data: data}))
		ask()
	}
	must.Get(chain.Control().Reorg(ctx, simchain.Reorg{Depth: 3, Orphans: simchain.OrphansForgotten}))
	ask()

	facts := must.Get(readChain(ChainOf(config, dir), nil))
	for _, check := range checks {
		check(facts)
	}
	if got := facts.countEffects(common.Hash{1}); got != 1 {
		t.Errorf("got %d canonical effects, want 1", got)
	}
}
