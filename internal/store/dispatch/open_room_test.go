package dispatch_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

func TestOpenBug102OneTokenWithManyTagsLeavesRoomForTriggerCalls(t *testing.T) {
	knownbug.Expect(t, 102)
	s := boundedShard(t, 100, 1<<20)
	saves := func(token string, tag int) bool {
		key := fmt.Sprintf("{%s %d}", token, tag)
		trigger := &order.Condition{Op: order.Gt, Probe: order.Probe{Data: fmt.Appendf(nil, "%16384s", key)}}
		s.request(wire.Request{Submit: []wire.Submission{{Spec: &order.Spec{Key: key, ChainID: 1, Trigger: trigger}}}, By: token})
		s.pass(t, 5*time.Millisecond)
		return s.ledger.Order(key) != nil
	}
	saved := 0
	for saves("greedy", saved) {
		saved++
	}
	if !saves("other", 0) {
		t.Errorf("one token has %d calls, and another's first stop is refused", saved)
	}
}
