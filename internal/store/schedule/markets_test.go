package schedule

import (
	"fmt"
	"slices"
	"strconv"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

func TestOrdersThatEachRestOnTheirOwnPositionRideWithTheirMarket(t *testing.T) {
	const markets = 20
	word := func(n int) []byte { return common.LeftPadBytes(fmt.Append(nil, n), common.HashLength) }
	for name, mark := range map[string]func(s *order.Spec, position, market int){
		"a precondition": func(s *order.Spec, _, market int) {
			s.Preconditions = []order.Condition{{Probe: order.Probe{Data: word(market)}}}
		},
		"an argument": func(s *order.Spec, position, market int) {
			s.Call.Data = slices.Concat(make([]byte, selectorSize), word(position), word(market), word(0))
		},
	} {
		r, marketOf := newGuardedRig(8), map[string]int{}
		for i := range 2000 {
			spec := guarded
			spec.Key, spec.Trigger = strconv.Itoa(i), &order.Condition{Probe: order.Probe{Data: word(markets + i)}}
			mark(&spec, markets+i, i%markets)
			marketOf[spec.Key] = i % markets
			r.submit(spec)
		}
		carriers, visits := carriersOf(r.sign()), 0
		for _, members := range carriers {
			visits += len(slices.CompactFunc(members, func(a, b *order.Order) bool { return marketOf[a.Spec.Key] == marketOf[b.Spec.Key] }))
		}
		if visits > 2*len(carriers)+markets { // A market's first order has nobody to share a trait with.
			t.Errorf("where %s names the market, %d carriers visit markets %d times", name, len(carriers), visits)
		}
		for range 20 {
			r.block(wire.Load{BaseFee: baseFee})
			r.sign()
		}
		if left := len(r.queue.carrying.books); left > 0 || r.queue.ready() > 0 {
			t.Errorf("%d books are left, and %d orders", left, r.queue.ready())
		}
	}
}
