package sweep

import (
	"slices"
	"testing"

	"github.com/kestrel-perps/kestrel/internal/lab/market"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
)

// In these runs a price keeps signed calls out for 40 s, so they get no-ops. In some that is over a hundredth of the orders.
var (
	losesTries      = []string{"C1x5/ethereum", "C3/ethereum", "C3/base", "C3/arbitrum", "ceiling/ethereum", "ceiling/base", "ceiling/arbitrum"}
	lateByLostTries = []string{"C3/ethereum", "C3/base"}
)

func TestOpenBug385APriceThatKeepsCallsOutCostsACascadeNoTries(t *testing.T) {
	knownbug.Expect(t, 385, `orders were given up|markets missed the targets`)
	for _, c := range slices.Concat(contests, nearTheMarket) {
		for _, rules := range []market.Rules{market.Ethereum, market.Base, market.Arbitrum} {
			switch r := (run{contest: c, rules: rules, lift: presetLifts[rules.Name], shards: *shards}); {
			case !slices.Contains(losesTries, r.title()):
			case c.ceiling != 0:
				r.requireFewNoops(t, r.play())
			default:
				trials := r.trials()
				r.requireNoNoops(t, trials)
				r.requireTargets(t, trials)
			}
		}
	}
}
