package simchain_test

import (
	"math/big"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/core/types"

	"github.com/kestrel-perps/kestrel/internal/lab/market"
	"github.com/kestrel-perps/kestrel/internal/lab/perps"
	"github.com/kestrel-perps/kestrel/internal/lab/simchain"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
)

// huge returns transactions of alice's that each use 12M gas.
func (r *rig) huge(count uint64) (txs []*types.Transaction) {
	for nonce := range count {
		txs = append(txs, r.tx(alice, nonce, gas(12_500_000), data(perps.Heavy(perps.Execute(perps.KeyHash("key"), alice.address, 0, 1, 0), 12_000_000))))
	}
	return txs
}

func TestOnlyNitroAdmitsATransactionThatOverfillsItsBlock(t *testing.T) {
	for name, fit := range map[string]uint64{"arbitrum-async": 2, "nitro": 3} {
		t.Run(name, func(t *testing.T) {
			r := newModel(t, name, market.Spec{Shape: market.Empty})
			r.sendAll(r.huge(4))
			r.mine(1)
			same(t, "mined", r.nonce(alice), fit)
		})
	}
}

func TestNitroClosesOnlyFullBlocksEarly(t *testing.T) {
	r := newRig(t, 0, func(cfg *simchain.Config) {
		model := must.Get(simchain.Model("nitro"))
		model.BlockTime, model.Fund, model.Market.Shape = simchain.Duration(20*time.Millisecond), cfg.Fund, market.Empty
		*cfg = model
	})
	r.eventually("some slots", func() bool { return r.status().Market.Slot > 10 })
	idle := r.status()
	if slots := uint64(idle.Market.Slot); idle.Head < slots/2-1 || idle.Head > slots/2+2 {
		t.Fatalf("%d idle slots had %d blocks", slots, idle.Head)
	}

	const fullBlocks = 10
	txs := r.huge(3 * fullBlocks)
	r.sendAll(append(txs[1:], txs[0])) // None can be mined before all are there.
	r.eventually("all to be mined", func() bool { return r.nonce(alice) == 3*fullBlocks })
	first, last := r.receipt(txs[0]).BlockNumber, r.receipt(txs[len(txs)-1]).BlockNumber
	same(t, "blocks", new(big.Int).Sub(last, first).Int64()+1, fullBlocks)
	// Every other slot had a block but for those, which each took one slot.
	busy := r.status()
	if early := 2*int(busy.Head-idle.Head) - (busy.Market.Slot - idle.Market.Slot); early < fullBlocks-3 || early > fullBlocks+2 {
		t.Errorf("%d blocks closed early", early)
	}
}
