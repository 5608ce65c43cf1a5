package dispatch_test

import (
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/policy"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

func TestOnlyACrowdOfGuardedSubmissionsWaitsForTheLog(t *testing.T) {
	venue := common.Address{7}
	guarded := func(key string) *order.Spec { return &order.Spec{Key: key, ChainID: 1, Call: order.Call{To: venue}} }
	edited := func(edit func(*order.Spec)) func(*shard) {
		return func(s *shard) {
			spec := guarded("d")
			edit(spec)
			s.submitSpecs(spec)
		}
	}
	for name, c := range map[string]struct {
		before  []string
		then    func(*shard)
		lingers bool
	}{
		"a crowd":        {[]string{"a", "b"}, func(*shard) {}, true},
		"a lone client":  {[]string{"a"}, func(*shard) {}, false},
		"urgent":         {[]string{"a", "b"}, edited(func(s *order.Spec) { s.Priority = order.Urgent }), false},
		"a revision":     {[]string{"a", "b"}, edited(func(s *order.Spec) { s.Revision = 1 }), false},
		"plain":          {[]string{"a", "b"}, edited(func(s *order.Spec) { s.Call.To = common.Address{} }), false},
		"a cancellation": {[]string{"a", "b"}, func(s *shard) { s.request(wire.Request{Cancel: []string{"a"}}) }, false},
	} {
		t.Run(name, func(t *testing.T) {
			s := startedShard(t)
			s.rules = &policy.Rules{Guard: common.Address{9}, Allow: []policy.Allow{{}, {To: venue, Guarded: true}}}
			s.journaled(t)
			for _, key := range c.before {
				s.submitSpecs(guarded(key))
			}
			s.pass(t, 0)
			s.submitSpecs(guarded("c"))
			c.then(s)
			if s.pass(t, 3*time.Millisecond); (s.ledger.Order("c") == nil) != c.lingers {
				t.Errorf("after 3 ms the order is %+v", s.ledger.Order("c"))
			}
			if s.pass(t, 5*time.Millisecond); s.ledger.Order("c") == nil {
				t.Error("after 8 ms it is not saved")
			}
		})
	}
}
