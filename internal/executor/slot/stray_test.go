package slot

import (
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// Bug 332. A relay in an outage acknowledges every repeat. One that errs by chance refuses some of those too.
func TestARelaysStrayErrorsAreNoOutage(t *testing.T) {
	for _, refusesRepeats := range []bool{false, true} {
		r := newRig(fast)
		r.wait(time.Second)
		s := r.open(order.Spec{})
		s.Heard(chain.Unanswered, r.Now)
		for s.Heard(chain.Doubtful, r.Now); r.Now < patience; s.Heard(chain.Doubtful, r.Now) {
			if r.wait(turn); refusesRepeats {
				s.Heard(chain.Unanswered, r.Now)
			}
		}
		r.sign(s, *s.Order, order.Noop, s.Attempt.Fees)
		s.Sent = false
		for range spurnedAfter {
			s.Heard(chain.Unanswered, r.Now)
		}
		if s.spurned == refusesRepeats {
			t.Errorf("refusesRepeats is %v, and so is spurned", refusesRepeats)
		}
	}
}
