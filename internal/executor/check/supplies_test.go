package check

import (
	"bytes"
	"math"
	"slices"
	"strconv"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/internal/contracts"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

func TestACarrierTakesOnlyTheRidersWhoseFeedsFit(t *testing.T) {
	const riders = 100
	var longest order.Member
	longest.Tickets.Prerequisite.Series = math.MaxUint64
	for name, c := range map[string]struct{ feeds, size, fit int }{
		"one large feed":   {1, order.MaxAppended, riders},
		"many large feeds": {riders, order.MaxAppended, 7},
		"many small feeds": {riders, 100, contracts.MaxUpdates},
	} {
		terms := &Carriage{Gas: Gas{Most: 1 << 24}, Cap: 1 << 24, Bytes: 127 << 10, Manifest: order.Manifest{Guard: common.Address{1}, Opened: true}}
		for i := range c.feeds {
			supply := order.Supply{Feed: order.Feed{ID: strconv.Itoa(i)}, Data: bytes.Repeat([]byte{byte(i)}, c.size), Update: &order.Update{Gas: 100_000}}
			terms.Manifest.Supplies = append(terms.Manifest.Supplies, supply)
		}
		var all []*Rider
		var specs []*order.Spec
		for i := range riders {
			specs = append(specs, &order.Spec{Call: order.Call{Value: uint256.Int{1: math.MaxUint64}}, Append: &terms.Manifest.Supplies[i%c.feeds].Feed})
			all = append(all, must.Get(terms.Board(&wire.Item{Spec: specs[i]})))
		}
		fitting, size := terms.Fitting(all)
		terms.Manifest.Members = slices.Repeat([]order.Member{longest}, len(fitting))
		sent := must.Get(terms.Manifest.Call(specs[:len(fitting)], &order.MarkSecret{}, order.Slot{}))
		if len(fitting) != c.fit || len(sent.Data) != contracts.CarrierBytes+size {
			t.Errorf("%s: %d fit in %d bytes, and their carrier has %d", name, len(fitting), size, len(sent.Data))
		}
	}
}
