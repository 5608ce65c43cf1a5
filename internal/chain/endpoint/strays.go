package endpoint

import (
	"math"
	"time"
)

// Some endpoints refuse a share of sends in a rate limit's words, however few they get. Cuts would then end in a crawl. So once
// cuts have long failed to end the refusals, the limit is lifted on trial. A true quota then refuses a larger share.

const (
	// A trial begins once sends have been limited for strayPatience, and their rate has fallen to a crawl or to a strayFall of its height.
	strayPatience, crawl, strayFall = 10 * time.Second, 10, 4
	// It bears a share of refusals that is strayMargin over the one before it, and no more than mostStray.
	strayMargin, mostStray = 0.1, 0.9
	// It fails at strayExcess refusals beyond that share. Fewer than the share count in its favour, up to strayCredit.
	strayExcess, strayCredit = 6, 30
	// Until it has half that credit, a request takes trialBatch sends at most.
	trialBatch = 12
)

// trial is the test of whether refusals of sends depend on their rate.
type trial struct {
	// These are since the limit began or was last confirmed: the highest rate, the sends that were tried and those that were refused.
	height, tried, refused float64
	notBefore              time.Time
	// The limit is lifted until until, from the rate held. excess is the refusals beyond the share that is borne.
	until               time.Time
	held, borne, excess float64
}

func (t *trial) running(now time.Time) bool { return now.Before(t.until) }

// most returns how many of some sends may go in one request.
func (t *trial) most(count int, now time.Time) int {
	if t.running(now) && t.excess > -strayCredit/2 {
		return min(count, trialBatch)
	}
	return count
}

// considerTrial follows a cut of the rate of sends.
func (b *Budget) considerTrial(now time.Time) {
	t := &b.trial
	if b.firstCut.Equal(now) {
		*t = trial{}
	}
	t.height = max(t.height, b.sends.perSecond)
	fallen := b.sends.perSecond <= max(t.height/strayFall, crawl) && now.Sub(b.firstCut) >= strayPatience
	if fallen && t.tried > 0 && !now.Before(t.notBefore) {
		// Few sends give a rough share.
		borne := min(t.refused/t.tried+1/math.Sqrt(t.tried)+strayMargin, mostStray)
		*t, b.sends.end = trial{until: now.Add(limitLasts), held: b.sends.perSecond, borne: borne}, now
	}
}

// Offered notes how many of a request's transactions the rate limit let through, and how many it refused.
func (b *Budget) Offered(through, refused int, now time.Time) {
	t, tried := &b.trial, float64(through+refused)
	if !t.running(now) {
		t.tried, t.refused = t.tried+tried, t.refused+float64(refused)
		return
	}
	if t.excess = max(t.excess+float64(refused)-t.borne*tried, -strayCredit); t.excess >= strayExcess {
		b.endTrial(now)
	} else if refused > 0 {
		t.until = now.Add(limitLasts)
	}
}

func (b *Budget) endTrial(now time.Time) {
	b.sends.perSecond, b.sends.end, b.sends.paid = b.trial.held, now.Add(limitLasts), now
	b.trial = trial{notBefore: now.Add(limitLasts)}
}
