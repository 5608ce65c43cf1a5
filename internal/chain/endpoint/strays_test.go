package endpoint

import (
	"math/rand/v2"
	"testing"
	"time"
)

// offer tries to send 200 transactions a second for a minute. It returns how many a second got through, and were refused, in the last 30 s.
func offer(refuses func(now time.Time) bool) (through, refused int) {
	var b Budget
	for now := start; now.Before(at(60)); now = now.Add(5 * ms) {
		if b.grant(1, false, now) == 0 {
			continue
		}
		refusals := 0
		if refuses(now) {
			refusals = 1
		}
		if b.Took(1-refusals, true, refusals, 0, now); now.After(at(30)) {
			through, refused = through+1-refusals, refused+refusals
		}
	}
	return through / 30, refused / 30
}

func TestRefusalsThatComeAtAnyRateAreNoLimit(t *testing.T) {
	for _, share := range []float64{0.02, 0.1, 0.5} {
		dice := rand.New(rand.NewPCG(1, 2))
		if through, _ := offer(func(time.Time) bool { return dice.Float64() < share }); float64(through) < 0.9*200*(1-share) {
			t.Errorf("with a share of %v refused, %d a second get through", share, through)
		}
	}
}

func TestAQuotaIsStillKeptTo(t *testing.T) {
	for _, perSecond := range []int{20, 50, 100} {
		var paid time.Time
		through, refused := offer(func(now time.Time) bool {
			next := later(paid, now.Add(-time.Second)).Add(time.Second / time.Duration(perSecond))
			if next.After(now) {
				return true
			}
			paid = next
			return false
		})
		if through < perSecond*9/10 || refused > perSecond/5 {
			t.Errorf("of a quota of %d a second, %d get through and %d are refused", perSecond, through, refused)
		}
	}
}
