package endpoint

import (
	"testing"

	"github.com/kestrel-perps/kestrel/internal/wire"
)

func TestOneEndpointCannotRaiseABlocksPrices(t *testing.T) {
	load := func(baseFee, tip uint64) *wire.Load {
		return &wire.Load{BaseFee: baseFee, Bids: []wire.Bid{{Tip: tip, Gas: 21_000}}}
	}
	honest := load(10, 2)
	for name, odd := range map[string]*wire.Load{"tips": load(10, 150), "the base fee": load(1000, 0), "no prices": load(10, 0)} {
		for _, loads := range [][2]*wire.Load{{odd, honest}, {honest, odd}} {
			r := newRig(t, &node{}, &node{})
			var lists []vote[[]Block]
			for i, e := range r.all {
				lists = append(lists, vote[[]Block]{by: e, value: []Block{{Block: wire.Block{Ref: block(1).BlockRef, Load: loads[i]}}}})
			}
			if got := r.countBlocks(lists, r.now); got.Agreed != 1 || got.Blocks[0].Load != honest {
				t.Errorf("%s: %+v", name, got)
			}
		}
	}
}
