package dispatch_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/policy"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// Bug 831. The room is for about 1,500 calls of this size.
func TestGuardedStopsGiveBackTheirRoomForTriggerCalls(t *testing.T) {
	s, venue := boundedShard(t, 6000, 1<<30), common.Address{7}
	s.rules = &policy.Rules{Guard: common.Address{9}, Allow: []policy.Allow{{To: venue, Guarded: true}}}
	for i := range 3000 {
		key := fmt.Sprintf("{%d}", i)
		trigger := &order.Condition{Op: order.Gt, Probe: order.Probe{Data: fmt.Appendf(nil, "%16384s", key)}}
		s.submitSpecs(&order.Spec{Key: key, ChainID: 1, Call: order.Call{To: venue, Data: []byte("fill")}, Trigger: trigger})
		s.pass(t, 10*time.Millisecond)
		if o := s.ledger.Order(key); o == nil || !o.Spec.Guarded {
			t.Fatalf("with no stop open, stop %d is saved as %v", i, o)
		}
		s.request(wire.Request{Cancel: []string{key}})
		s.save()
		s.pass(t, 10*time.Millisecond)
	}
}
