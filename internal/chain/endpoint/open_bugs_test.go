package endpoint

import (
	"math/rand/v2"
	"testing"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
)

// Half of all sends are refused in the words of a rate limit, however few there are.
func TestOpenBug52RefusalsThatComeAtAnyRateAreNoLimit(t *testing.T) {
	knownbug.Expect(t, 52)
	var b Budget
	dice, through := rand.New(rand.NewPCG(1, 2)), 0
	for now := start; now.Before(at(60)); now = now.Add(5 * ms) {
		if b.grant(1, false, now) == 1 {
			taken := dice.IntN(2)
			b.Took(taken, true, taken == 0, 0, now)
			through += taken
		}
	}
	if through < 60*50 {
		t.Errorf("of 200 a second, %d get through", through/60)
	}
}
