package slot

import (
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// While most sends hang, a line may run out of time just as a sound call has had three of those.
func TestAnUnansweredCallIsBlamedOnlyAfterAWholeTurn(t *testing.T) {
	for asFirst, want := range map[time.Duration]bool{time.Second: false, turn: true} {
		r := newRig(fast)
		s := r.open(order.Spec{})
		r.block()
		s.Sent, r.Now = false, r.line.sinceAt+asFirst
		for range unansweredAfter {
			s.Heard(chain.Unanswered, r.Now)
		}
		if s.Ignored = true; r.line.wasShunned(s, &r.View) != want {
			t.Errorf("after %s as the first, blamed is %v", asFirst, !want)
		}
	}
}
