package load

import (
	"testing"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
)

func TestTradesGiveNoGasLimitUnlessAskedAndATenthGiveAMaxFee(t *testing.T) {
	for _, config := range []Config{{Venue: true}, {Pools: true}, {Venue: true, GasLimits: true}} {
		config.Chains, config.MaxFee = []uint64{8453}, 12345
		exchange, capped := must.Get(NewExchange(config)), 0
		for n := range uint64(2000) {
			order := exchange.Order(n)
			if (order.GasLimit != 0) != config.GasLimits {
				t.Fatalf("%+v gives %+v", config, order)
			}
			if order.MaxFee == "12345" {
				capped++
			}
		}
		if capped < 160 || capped > 240 {
			t.Errorf("%d of 2,000 have a max_fee", capped)
		}
	}
}
