package endpoint

import (
	"math/rand/v2"
	"testing"
	"time"

	provider "golang.org/x/time/rate"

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

func TestALiftedLimitReturnsWithinASecondOnceMoreSendsAreRefused(t *testing.T) {
	var b Budget
	offer(&b, 50, start)
	if b.grant(1000, false, at(60)) < 1000 {
		t.Fatal("the limit is not lifted")
	}
	for now := at(60); now.Before(at(61)); now = now.Add(5 * ms) {
		sent := b.grant(1, false, now)
		b.Took(0, true, sent > 0, 0, now)
		b.Offered(0, sent, now)
	}
	if granted := b.grant(1000, false, at(61)); granted > 100 {
		t.Errorf("%d sends are granted", granted)
	}
}

// share runs some processes for four minutes. Each tries 200 sends a second, and together they make 20 reads. take says how many
// of some calls get through. It returns how many sends and reads did so in a second.
func share(processes int, take func(calls int, now time.Time) int) (sends, reads float64) {
	const seconds, period = 240, 100 * ms
	budgets, dice := make([]Budget, processes), rand.New(rand.NewPCG(1, 2))
	for turn := start; turn.Before(at(seconds)); turn = turn.Add(period) {
		for i := range budgets {
			b, now := &budgets[i], turn.Add(time.Duration(6*i)*ms)
			if dice.IntN(processes) == 0 && b.Rest(now) == 0 {
				taken := take(2, now)
				b.Took(taken, false, taken < 2, 0, now)
				reads += float64(taken) / seconds
			}
			sent := b.grant(20, false, now)
			taken := take(sent, now)
			b.Took(taken, true, taken < sent, 0, now)
			b.Offered(taken, sent-taken, now)
			sends += float64(taken) / seconds
		}
	}
	return sends, reads
}

func TestRefusalsOfReadsAndSendsThatComeAtAnyRateAreNoLimitOnSends(t *testing.T) {
	for _, refused := range []int{10, 30, 50} {
		dice := rand.New(rand.NewPCG(3, 4))
		sends, _ := share(1, func(calls int, _ time.Time) (taken int) {
			for range calls {
				taken += min(dice.IntN(100)/refused, 1)
			}
			return taken
		})
		if sends < 1.5*float64(100-refused) {
			t.Errorf("with %d%% refused, %.0f of 200 a second get through", refused, sends)
		}
	}
}

func TestTrialsLeaveReadsTheirPartOfATrueQuota(t *testing.T) {
	for _, quota := range []int{40, 100, 250} {
		for _, processes := range []int{1, 3} {
			bucket := provider.NewLimiter(provider.Limit(quota), quota)
			sends, reads := share(processes, func(calls int, now time.Time) int {
				taken := min(calls, int(bucket.TokensAt(now)))
				bucket.AllowN(now, taken)
				return taken
			})
			if reads < 16 || sends+reads < 0.85*float64(quota) {
				t.Errorf("of %d a second, %d processes got %.0f sends through, and %.0f of 20 reads", quota, processes, sends, reads)
			}
		}
	}
}

func TestOpenBug52RefusalsOfReadsThatComeAtAnyRateAreNoLimitOnChecks(t *testing.T) {
	knownbug.Expect(t, 52)
	var b Budget
	dice, through := rand.New(rand.NewPCG(1, 2)), 0
	for now := start; now.Before(at(60)); now = now.Add(50 * ms) {
		if b.checkWait(now) == 0 {
			taken := 15 * min(dice.IntN(5), 1)
			b.Took(taken, false, taken == 0, 0, now)
			through += taken
		}
	}
	if through/60 < 120 {
		t.Errorf("with a fifth refused, %d of 300 calls a second get through", through/60)
	}
}

func TestOpenBug52SendsDoNotCrawlBeforeATrial(t *testing.T) {
	knownbug.Expect(t, 52)
	var b Budget
	if first, later := offer(&b, 50, start), offer(&b, 50, at(60)); first < later*9/10 {
		t.Errorf("%d a second get through in the first minute, and %d later", first, later)
	}
}
