package quota

import (
	"testing"
	"time"
)

// Bug 264.
func TestALearntLimitIsShownNoHigherThanWhatGotThrough(t *testing.T) {
	c := newCluster(5000)
	c.run(20 * time.Second)
	c.unheeded = true // With no refusals, the budget grows to probe for more.
	for second := range 60 {
		if view, _ := c.pool.View(c.now); view.Limit > alike*c.perSecond || second == 0 && !view.Learnt {
			t.Fatalf("after %d s it shows %+v", second, view)
		}
		c.run(time.Second)
	}
}
