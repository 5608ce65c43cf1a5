package endpoint

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
)

// offer tries 200 sends a second for a minute, of which so many in a hundred are refused however few there are. It returns how many get through in a second.
func offer(b *Budget, refused int, from time.Time) int {
	dice, through := rand.New(rand.NewPCG(1, 2)), 0
	for now := from; now.Before(from.Add(time.Minute)); now = now.Add(5 * ms) {
		if b.grant(1, false, now) == 1 {
			taken := min(dice.IntN(100)/refused, 1)
			b.Took(taken, true, taken == 0, 0, now)
			b.Offered(taken, 1-taken, now)
			through += taken
		}
	}
	return through / 60
}

func TestRefusalsThatComeAtAnyRateAreNoLimit(t *testing.T) {
	for _, refused := range []int{10, 30, 50, 70} {
		var b Budget
		if first, later := offer(&b, refused, start), offer(&b, refused, at(60)); first < 100-refused || later < 180*(100-refused)/100 {
			t.Errorf("with %d%% refused, %d of 200 a second get through, and later %d", refused, first, later)
		}
	}
}

func TestALiftedLimitReturnsOnceReadsAreRefusedToo(t *testing.T) {
	var b Budget
	offer(&b, 50, start)
	if b.grant(1000, false, at(60)) < 1000 {
		t.Fatal("the limit is not lifted")
	}
	b.Took(10, false, true, 0, at(60))
	if granted := b.grant(1000, false, at(61)); granted > 100 {
		t.Errorf("%d sends are granted", granted)
	}
}

func TestOpenBug52RefusalsOfReadsAndSendsThatComeAtAnyRateAreNoLimit(t *testing.T) {
	knownbug.Expect(t, 52)
	var b Budget
	b.Took(1, false, true, 0, start)
	if through := offer(&b, 50, start); through < 50 {
		t.Errorf("of 200 a second, %d get through", through)
	}
}
