package quota

import (
	"testing"
	"time"
)

// Bug 477.
func TestAQuotaOfAFewCallsASecondIsLearnt(t *testing.T) {
	for _, calls := range []float64{5, 10, 14} {
		c := newCluster(26 * calls)
		c.run(10 * time.Second)
		if through, _, refused := c.run(time.Minute); refused > 2*c.perSecond || through[Send] == 0 {
			t.Errorf("of %.0f calls a second, %.0f units got through, and %.0f were refused", calls, through, refused)
		}
	}
}

// burstAfterStrays has a quiet cluster's endpoint refuse a share of its requests for 20 s, and then none. It returns the units a second that a burst of urgent orders then gets.
func burstAfterStrays(follows, share float64) float64 {
	c := newCluster(1e6)
	c.follows, c.mostOrders = follows, 0
	c.run(10 * time.Second)
	c.strays = share
	c.run(20 * time.Second)
	c.strays = 0
	c.run(time.Second)
	c.mostOrders, c.urgent = 6, 16
	through, _, _ := c.run(2 * time.Second)
	return through[Urgent]
}

// The first fix of bug 477 broke this.
// Bug 633. Executors have no share yet in the round after a first limit is found, so none may say that an order waits.
func TestAFirstLimitDoesNotLapseAsItIsFound(t *testing.T) {
	var e estimate
	now := time.Unix(1, 0)
	round := func(seen tally) {
		now = now.Add(roundPeriod)
		e.review(seen, demand{}, roundPeriod, now)
		e.add(seen, 1, now)
	}
	for i := 0; i < 100 && e.phase != easing; i++ {
		round(tally{through: 1000, refused: 1000})
	}
	if round(tally{through: 100}); e.phase != easing || e.lapse.hasCome() {
		t.Errorf("a round after its last refusal, it is %+v", e)
	}
}

func TestStrayRefusalsOfAFewCallsSlowNoLaterBurst(t *testing.T) {
	if got, usual := burstAfterStrays(260, 0.65), burstAfterStrays(260, 0); got < usual/2 {
		t.Errorf("a burst gets %.0f units a second, and not %.0f", got, usual)
	}
}

// Bug 478.
func TestRefusalsThatHaveEndedSlowNoBurst(t *testing.T) {
	if got, usual := burstAfterStrays(1000, 0.65), burstAfterStrays(1000, 0); got < usual/2 {
		t.Errorf("a burst gets %.0f units a second, and not %.0f", got, usual)
	}
}

func TestAQuotaThatHasBeenLiftedSlowsNoBurst(t *testing.T) {
	burst := func(perSecond float64) float64 {
		c := newCluster(perSecond)
		c.follows, c.mostOrders = 1500, 0
		c.run(20 * time.Second)
		c.perSecond = 1e6
		c.run(time.Second)
		c.mostOrders, c.urgent = 6, 16
		through, _, _ := c.run(3 * time.Second)
		return through[Urgent]
	}
	for _, perSecond := range []float64{150, 1000} { // Following alone wants more.
		if got, usual := burst(perSecond), burst(1e6); got < usual/2 {
			t.Errorf("after a quota of %.0f, a burst gets %.0f units a second, and not %.0f", perSecond, got, usual)
		}
	}
}

func TestRefusalsThatHaveEndedSlowNoBacklog(t *testing.T) {
	backlog := func(share float64, lasts time.Duration) float64 {
		c := newCluster(1e6)
		c.follows, c.mostOrders = 1500, 1
		c.run(10 * time.Second)
		c.strays = share
		c.run(lasts)
		c.strays, c.mostOrders = 0, 6
		c.run(4 * time.Second)
		_, sum, _ := c.run(time.Second)
		return sum
	}
	for lasts := 10 * time.Second; lasts <= 20*time.Second; lasts += time.Second {
		if got, usual := backlog(0.65, lasts), backlog(0, lasts); got < usual/2 {
			t.Errorf("after %s of refusals, a backlog gets %.0f units a second, and not %.0f", lasts, got, usual)
		}
	}
}

func TestALaterBurstBeginsAtTheQuotaThatTheLastOneFound(t *testing.T) {
	c := newCluster(10_000)
	_, _, first := c.run(5 * time.Second)
	c.run(25 * time.Second)
	c.mostOrders = 0
	c.run(2 * time.Minute)
	c.mostOrders = 40
	if _, sum, refused := c.run(5 * time.Second); refused > first/4 || sum < 0.8*c.perSecond {
		t.Errorf("%.0f units a second got through and %.0f were refused, where the first burst had %.0f refused", sum, refused, first)
	}
}

// Bug 516.
func TestStatingAQuotaLeavesWhatACheckIsTakenToCost(t *testing.T) {
	c := newCluster(1e9)
	c.run(time.Second)
	a := &c.accounts[0]
	before := a.OrderCalls()
	if a.Plan = (Plan{PerSecond: 140}); a.OrderCalls() != before {
		t.Errorf("an order took %.1f calls, and now takes %.1f", before, a.OrderCalls())
	}
}

func TestAQuotaThatWasLiftedBetweenTwoBurstsIsOutgrown(t *testing.T) {
	for name, c := range map[string]struct {
		urgent int
		within time.Duration
	}{"by normal orders": {0, 15 * time.Second}, "by urgent ones": {16, 2 * time.Second}} {
		cluster := newCluster(10_000)
		cluster.run(30 * time.Second)
		cluster.mostOrders = 0
		cluster.run(time.Minute)
		cluster.perSecond, cluster.mostOrders, cluster.urgent = 1e6, 40, c.urgent
		cluster.run(c.within)
		if _, sum, _ := cluster.run(time.Second); sum < 20_000 {
			t.Errorf("%s: after %s, %.0f units a second get through", name, c.within, sum)
		}
	}
}
