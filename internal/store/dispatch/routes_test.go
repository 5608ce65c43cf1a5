package dispatch_test

import (
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/node/pki"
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

func TestAnOutvotedLeaderTakesTheUpdateCallsOfMostNodes(t *testing.T) {
	venue, guard, feed := common.Address{7}, common.Address{9}, order.Feed{Source: "prices"}
	type file struct{ guarded, updated bool }
	whole, bare, plain := file{true, true}, file{true, false}, file{}
	for name, files := range map[string][]file{ // The first is that of the leader, whose name is empty, and the last is most nodes'.
		"it lacks the call":                        {bare, whole, whole},
		"it alone has the call":                    {whole, bare, bare},
		"it lacks the guard, and another the call": {plain, bare, whole, whole, whole},
	} {
		s := startedShard(t)
		s.rules = &policy.Rules{Guard: guard, Allow: []policy.Allow{{To: venue, Guarded: files[0].guarded}}}
		if files[0].updated {
			s.rules.Updates = []policy.Update{{Feed: feed}}
		}
		for i, f := range files {
			chain := wire.ChainRules{ID: 1, Guard: guard}
			routes, source := wire.Part{Name: wire.PartGuard, ChainID: 1, Digest: 1}, wire.Part{Name: wire.PartSource + feed.Source, Digest: 1}
			if f.guarded {
				chain.Guarded, routes.Digest = []wire.GuardedEntry{{To: venue}}, 2
			}
			if f.updated {
				chain.Updated, source.Digest = []order.Feed{feed}, 2
			}
			n := s.join(pki.Identity{Name: strings.Repeat("s", i), Role: pki.Executor})
			n.file = &wire.Configuration{Placement: n.file.Placement, Parts: []wire.Part{routes, source}, Chains: []wire.ChainRules{chain}}
			s.report(n)
		}
		meaning := wire.Meaning{Guarded: true}
		if files[len(files)-1].updated {
			meaning.Updated = &order.FeedSet{Has: []bool{true}}
		}
		spec := &order.Spec{Key: "a", ChainID: 1, Call: order.Call{To: venue, Data: []byte("fill")}, Append: &order.Feed{Source: feed.Source, ID: "ETH"}}
		s.request(wire.Request{Submit: []wire.Submission{{Spec: spec, Meaning: &meaning}}})
		s.pass(t, 10*time.Millisecond)
		if o := s.ledger.Order("a"); o == nil || !meaning.IsOf(o.Spec) {
			t.Errorf("%s: the order is %+v", name, o)
		}
	}
}
