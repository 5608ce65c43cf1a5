package quota

import (
	"math"
	"testing"
	"time"
)

func TestAllExecutorsChecksSpendOneCredit(t *testing.T) {
	c := newCluster(10_000)
	for i := range c.accounts {
		c.accounts[i].Plan = Plan{PerSecond: c.perSecond}
	}
	c.follows, c.mostOrders = 0, 0
	c.run(2 * time.Second)
	one, other := &c.accounts[0], &c.accounts[1]
	if one.Promise(1, false, c.now); one.Short(Check, c.now) {
		t.Error("a calm day's order is taken for a backlog")
	}
	one.Spend(Check, 9000, c.now)
	if c.run(200 * time.Millisecond); other.Room(Check, 1, c.now) != 0 {
		t.Errorf("another executor still has %.0f units", other.Credit(Check, c.now))
	}
	if c.run(400 * time.Millisecond); one.Room(Check, 1, c.now) == 0 {
		t.Errorf("the whole quota has not repaid the first, which has %.0f units", one.Credit(Check, c.now))
	}
}

func TestABacklogUsesNearlyAllOfALearntQuotaAndMeetsFewRefusals(t *testing.T) {
	c := newCluster(10_000)
	c.run(10 * time.Second)
	if _, sum, refused := c.run(2 * time.Minute); sum < 0.95*c.perSecond || refused > 0.03*c.perSecond {
		t.Errorf("%.0f got through, and %.0f were refused", sum, refused)
	}
}

func TestALimitThatWasFoundTooHighOrLowIsPutRight(t *testing.T) {
	for _, found := range []float64{8500, 11_500, 13_000} {
		c := newCluster(10_000)
		c.run(5 * time.Second)
		c.pool.estimate.found = found
		if c.run(25 * time.Second); math.Abs(c.pool.estimate.found-c.perSecond) > 0.05*c.perSecond {
			t.Errorf("from %.0f it has come to %.0f", found, c.pool.estimate.found)
		}
	}
}

func TestTheHistoryOfABurstShowsItsLimit(t *testing.T) {
	var h history
	now := time.Unix(1e9, 0)
	for _, through := range []float64{100, 100, 8000, 6000, 2000, 2500, 1500} { // A second's credit, and a second of 10,000.
		h.add(through, now)
		now = now.Add(roundPeriod)
	}
	if limit := h.leastLimit(now); limit != 10_000 {
		t.Errorf("it shows %.0f", limit)
	}
}
