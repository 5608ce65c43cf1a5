package dispatch_test

import (
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/dispatch"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

func TestWhatHasLeftTheConfigurationIsNoTroubleUnlessOrdersRestOnIt(t *testing.T) {
	retired, deleted := order.LaneID{ChainID: lane.ChainID, Signer: common.Address{7}}, order.LaneID{ChainID: 2, Signer: lane.Signer}
	s := &shard{now: dispatch.Clock{Monotonic: time.Second, Wall: 1}, otherLanes: []order.LaneID{retired, deleted}}
	s.restart(t)
	stop := restingStop("stop", 1)
	stop.ChainID = deleted.ChainID
	s.answer(t, wire.Request{Submit: []wire.Submission{{Spec: stop}}})
	s.save()
	s.otherLanes = nil
	s.restart(t)
	view := s.Overview()
	for _, l := range view.Lanes {
		if l.Lane.ID != lane && l.NeedsMending() {
			t.Errorf("%v is %s", l.Lane.ID, l.Health)
		}
	}
	for _, c := range view.Chains {
		if c.Retired != (c.Chain.ID == deleted.ChainID) {
			t.Errorf("chain %d: retired is %t", c.Chain.ID, c.Retired)
		}
	}
	s.expectForbidden(t, "chain 2 has left the configuration")
	s.answer(t, wire.Request{Cancel: []string{"stop"}})
	s.expectForbidden(t, "")
}
