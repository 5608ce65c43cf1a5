package dispatch_test

import (
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

func TestALeapOfEveryClockIsBelievedOnlyIfNoChainContradictsIt(t *testing.T) {
	const leap = 24 * time.Hour
	for name, c := range map[string]struct {
		// behind is how far each block is behind the clocks. With idle, there are none.
		behind  time.Duration
		idle    bool
		expires time.Duration
	}{
		"wrong clocks":        {behind: leap},
		"a machine that woke": {expires: 10 * time.Second},
		"no blocks":           {idle: true, expires: 130 * time.Second},
	} {
		s := startedShard(t)
		spec := &order.Spec{Key: "k", ChainID: lane.ChainID, ExpiresAt: s.now.Wall.Add(time.Hour)}
		s.receive(t, &wire.Message{Request: &wire.Request{Submit: []wire.Submission{{Spec: spec}}}})
		s.now.Wall = s.now.Wall.Add(leap)
		s.pass(t, time.Second)
		var expired time.Duration
		for passed := 10 * time.Second; passed < 5*time.Minute && expired == 0; passed += 10 * time.Second {
			if !c.idle {
				s.receive(t, &wire.Message{Observation: &wire.Observation{Blocks: []wire.Block{{Time: uint64(s.now.Wall.Add(-c.behind).Std().Unix())}}}})
			}
			if s.pass(t, 10*time.Second); s.ledger.Order("k").Ended() {
				expired = passed
			}
		}
		if expired != c.expires || (s.warned(wire.ClocksDisagree) != nil) != (expired == 0) {
			t.Errorf("%s: it expired after %s, with the warnings %+v", name, expired, s.Warnings())
		}
	}
}
