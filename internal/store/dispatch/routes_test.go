package dispatch_test

import (
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/policy"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

func TestOneFileAloneDoesNotDecideWhatAnOrderMeans(t *testing.T) {
	venue := common.Address{7}
	for name, c := range map[string]struct {
		executors wire.Meaning
		saved     bool
	}{
		"they agree":                      {wire.Meaning{Guarded: true, Updated: &order.FeedSet{Has: []bool{true}}}, true},
		"the executor has no update call": {wire.Meaning{Guarded: true}, false},
		"the executor takes it for plain": {wire.Meaning{}, false},
	} {
		s := startedShard(t)
		s.rules = &policy.Rules{Guard: common.Address{9}, Allow: []policy.Allow{{To: venue, Guarded: true}}, Updates: []policy.Update{{Feed: order.Feed{Source: "prices"}}}}
		spec := &order.Spec{Key: "a", ChainID: 1, Call: order.Call{To: venue, Data: []byte("fill")}, Append: &order.Feed{Source: "prices", ID: "ETH"}}
		s.request(wire.Request{Submit: []wire.Submission{{Spec: spec, Meaning: &c.executors}}})
		s.pass(t, 10*time.Millisecond)
		if o := s.ledger.Order("a"); (o != nil) != c.saved || o != nil && !c.executors.IsOf(o.Spec) {
			t.Errorf("%s: the order is %+v", name, o)
		}
	}
}
