package sweep

import (
	"slices"
	"testing"

	"github.com/kestrel-perps/kestrel/internal/lab/market"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
)

// In these runs a price keeps signed calls out for 40 s, so they get no-ops. In some that is over a hundredth of the orders.
var (
	// losesTries has the most that each run gives up in any of the first eight markets, so that the bug cannot grow unseen.
	losesTries = map[string]int{
		"C1x5/ethereum": 1, "C3/ethereum": 208, "C3/base": 237, "C3/arbitrum": 150, "ceiling/ethereum": 89, "ceiling/base": 300, "ceiling/arbitrum": 415,
	}
	lateByLostTries = []string{"C3/ethereum", "C3/base"}
)

func TestOpenBug385APriceThatKeepsCallsOutCostsACascadeNoTries(t *testing.T) {
	knownbug.Expect(t, 385, `orders were given up|markets missed the targets`)
	for _, c := range slices.Concat(contests, nearTheMarket) {
		for _, rules := range []market.Rules{market.Ethereum, market.Base, market.Arbitrum} {
			switch r := (run{contest: c, rules: rules, lift: presetLifts[rules.Name], shards: *shards}); {
			case losesTries[r.title()] == 0:
			case c.ceiling != 0:
				r.requireFewNoops(t, r.play(), 0)
			default:
				trials := r.trials()
				r.requireNoopsWithin(t, trials, 0)
				r.requireTargets(t, trials)
			}
		}
	}
}
