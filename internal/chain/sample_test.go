package chain_test

import (
	"slices"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

func TestOneBlocksBidsStandOnlyForItsNeighboursWithRoom(t *testing.T) {
	var s chain.Sample
	stands := func(number, gas uint64, blockTime time.Duration) bool {
		return s.StandsFor(chain.Head{BlockRef: order.BlockRef{Number: number}, GasUsed: gas, GasLimit: 1000}, &chain.Profile{ID: 1, BlockTime: blockTime})
	}
	const fast = 200 * time.Millisecond
	if stands(1, 500, fast) || !stands(1, 50, fast) {
		t.Error("with no sample, only a block that is nearly empty may go unread")
	}
	s.Take(&wire.Load{Block: 100, Bids: []wire.Bid{{Tip: 9, Gas: 100}, {Tip: 2, Gas: 300}}})
	s.Take(&wire.Load{Block: 101})
	if !stands(114, 500, fast) || stands(115, 500, fast) || stands(101, 1000, fast) || stands(101, 500, 2*time.Second) {
		t.Error("it must stand for under 3 s of blocks, and for none that is full")
	}
	if got := s.Complete(&wire.Load{GasUsed: 500, OurGas: 300}).Bids; !slices.Equal(got, []wire.Bid{{Tip: 9, Gas: 50}, {Tip: 2, Gas: 150}}) {
		t.Errorf("the bids are %v", got)
	}
}
