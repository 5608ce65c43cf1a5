package chain

import (
	"time"

	"github.com/kestrel-perps/kestrel/internal/wire"
)

const (
	// sampleLasts is for how much of a chain one block's bids may stand.
	sampleLasts = 3 * time.Second
	// Others' tips do not matter in a block of which under one part in negligible is used.
	negligible = 20
)

// Sample is what others paid in one block. That shows only in all of a block's receipts, which are dear, so on a
// fast chain it stands for the neighbouring blocks too. The zero Sample is of none.
type Sample struct {
	block uint64
	bids  []wire.Bid
}

// Take makes a block the sample, if it has bids.
func (s *Sample) Take(load *wire.Load) {
	if load != nil && len(load.Bids) > 0 {
		s.block, s.bids = load.Block, load.Bids
	}
}

// StandsFor reports whether others' receipts in a block may go unread. Tips move too quickly for that while blocks are full.
func (s *Sample) StandsFor(block Head, p *Profile) bool {
	if float64(block.GasUsed) <= p.FeeRule().Capacity(block.GasLimit).Limit/negligible {
		return true
	}
	apart := max(s.block, block.Number) - min(s.block, block.Number)
	return s.bids != nil && apart < uint64(sampleLasts/p.BlockTime) && p.Spare(block.GasUsed, block.GasLimit) > 0
}

// Complete gives a load that has no bids those of the sample, scaled to the gas that others used.
func (s *Sample) Complete(load *wire.Load) *wire.Load {
	others := load.GasUsed - load.OurGas
	if len(load.Bids) > 0 || others == 0 {
		return load
	}
	var total float64
	for _, bid := range s.bids {
		total += float64(bid.Gas)
	}
	for _, bid := range s.bids {
		load.Bids = append(load.Bids, wire.Bid{Tip: bid.Tip, Gas: uint64(float64(bid.Gas) / total * float64(others))})
	}
	return load
}
