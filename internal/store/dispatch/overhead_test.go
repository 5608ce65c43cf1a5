package dispatch_test

import (
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

func TestANewOrderThatIsShortOfTheGuardsOverheadIsNotSaved(t *testing.T) {
	s := startedShard(t)
	s.request(wire.Request{Submit: []wire.Submission{{Spec: &order.Spec{Key: "short", ChainID: 1}, ShortOfOverhead: true}, {Spec: &order.Spec{Key: "ample", ChainID: 1}}}})
	if s.pass(t, 10*time.Millisecond); s.ledger.Order("short") != nil || s.ledger.Order("ample") == nil {
		t.Error("the wrong orders are saved")
	}
}
