package dispatch_test

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/node/pki"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/policy"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

var venue = common.Address{0xe}

func allowing(selectors ...[4]byte) *policy.Rules {
	return &policy.Rules{Allow: []policy.Allow{{To: venue, Selectors: selectors}}}
}

func restingStop(key string, function byte) *order.Spec {
	return &order.Spec{Key: key, ChainID: 1, Call: order.Call{To: venue, Data: []byte{function, 0, 0, 0, 7}}, Trigger: &order.Condition{Op: order.Eq}}
}

// answer returns the reply to a request.
func (s *shard) answer(t testing.TB, r wire.Request) *wire.Reply {
	s.executor.heard = nil
	s.receive(t, &wire.Message{Request: &r})
	for _, m := range s.executor.heard {
		if m.Reply != nil {
			return m.Reply
		}
	}
	t.Fatal("there is no reply")
	return nil
}

func (s *shard) rest(t testing.TB, count int, function byte) {
	var r wire.Request
	for i := range count {
		if r.Submit = append(r.Submit, wire.Submission{Spec: restingStop(fmt.Sprint(function, "-", i), function)}); len(r.Submit) == 1000 || i == count-1 {
			s.answer(t, r)
			r.Submit = nil
		}
	}
}

func (s *shard) expectForbidden(t *testing.T, want string) {
	t.Helper()
	s.receive(t, &wire.Message{})
	var got string
	for _, w := range s.Overview().Warnings {
		if w.Kind == wire.OrdersForbidden {
			got = w.Detail
		}
	}
	if !strings.Contains(got, want) || want == "" && got != "" {
		t.Fatalf("the warning is %q, want %q", got, want)
	}
}

func TestAReloadThatForbidsRestingOrdersIsWarnedOfAtOnce(t *testing.T) {
	s := startedShard(t)
	s.rules = allowing([4]byte{1}, [4]byte{2})
	s.rest(t, 40_000, 1)
	s.rest(t, 5, 2)
	s.expectForbidden(t, "")

	// These changes land while the count is under way: one behind it and one ahead.
	s.rules = allowing([4]byte{3})
	s.pass(t, time.Second)
	s.request(wire.Request{Cancel: []string{"1-0", "1-39999"}})
	s.pass(t, 5*time.Millisecond)
	s.expectForbidden(t, "forbids 40003 of shard 0's accepted orders, of which 39998 call function 0x01000000 of "+venue.Hex())

	revised := restingStop("1-1", 3)
	revised.Revision = 1
	s.answer(t, wire.Request{Submit: []wire.Submission{{Spec: revised}}})
	s.save()
	s.expectForbidden(t, "forbids 40002 ")
	s.restart(t)
	s.expectForbidden(t, "forbids 40002 ")
	for _, read := range []wire.Request{{Get: &wire.Get{Key: "2-0"}}, {List: &wire.List{Prefix: "2-", Limit: 1}}} {
		if check := s.answer(t, read).Page()[0].LastCheck; check == nil || !strings.Contains(check.Failure.Detail, "selector") {
			t.Errorf("a forbidden order's last check is %+v", check)
		}
	}

	s.rules = allowing([4]byte{1}, [4]byte{2}, [4]byte{3})
	s.expectForbidden(t, "")
	if check := s.answer(t, wire.Request{Get: &wire.Get{Key: "2-0"}}).Page()[0].LastCheck; check != nil {
		t.Errorf("an order that is allowed again has the last check %+v", check)
	}
}

// Bug 271.
func TestAnOutvotedLeaderJudgesOrdersByThePolicyOfMostNodes(t *testing.T) {
	s := startedShard(t)
	s.rules = allowing([4]byte{1})
	s.rest(t, 1, 1)
	var most []node
	for _, name := range []string{"executor-1", "executor-2"} {
		most = append(most, s.join(pki.Identity{Name: name, Role: pki.Executor}, wire.Part{Name: wire.PartAllow, ChainID: 1, Digest: 1}))
	}
	s.rules = allowing([4]byte{2})
	s.Reported(pki.Identity{Role: pki.Store}, &wire.Report{Wall: s.now.Wall, Config: &wire.Configuration{
		Placement: wire.Placement{Shards: 1, Keys: []wire.KeyPlace{{Address: lane.Signer}}}, Chains: []wire.ChainRules{{ID: 1}},
		Parts: []wire.Part{{Name: wire.PartAllow, ChainID: 1, Digest: 2}},
	}}, s.now)
	s.receive(t, &wire.Message{})
	if odd := s.warned(wire.ConfigDiffers); !slices.Contains(odd, "") { // This leader has no name.
		t.Fatalf("the odd ones are %q", odd)
	}
	s.expectForbidden(t, "")

	s.rest(t, 2, 2) // Only the leader's file allows these.
	told, _ := json.Marshal(allowing([4]byte{1}))
	for _, n := range most {
		n.file = new(*n.file)
		n.file.Chains = []wire.ChainRules{{ID: 1, Policy: told}}
		s.report(n)
	}
	s.expectForbidden(t, "forbids 2 of shard 0's accepted orders, of which 2 call function 0x02000000")
}

// BenchmarkCensus times the ticks that follow a reload, with a million resting orders.
func BenchmarkCensus(b *testing.B) {
	s := &shard{}
	s.now.Wall = 1
	s.restart(b)
	const resting, ticks = 1_000_000, 62
	s.rest(b, resting, 1)
	for b.Loop() {
		s.rules = allowing([4]byte{2})
		for range ticks {
			s.pass(b, 20*time.Millisecond)
		}
	}
	b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*ticks), "µs/tick")
}

func TestAStopWithoutASignerIsForbiddenOnceEveryKeyIsNamedOnly(t *testing.T) {
	s := startedShard(t)
	named := restingStop("named", 1)
	named.Signer = &lane.Signer
	s.answer(t, wire.Request{Submit: []wire.Submission{{Spec: named}}})
	s.rest(t, 2, 1)
	s.expectForbidden(t, "")
	executor := pki.Identity{Name: "executor-2", Role: pki.Executor}
	s.join(executor, wire.Part{Name: wire.PartNamedOnly + lane.Signer.Hex(), Digest: 1})
	s.pass(t, time.Millisecond)
	s.expectForbidden(t, "forbids 2 ")
	if check := s.answer(t, wire.Request{Get: &wire.Get{Key: "1-0"}}).Page()[0].LastCheck; check == nil || !strings.Contains(check.Failure.Detail, "named_only") {
		t.Errorf("its last check is %+v", check)
	}
	s.join(executor)
	s.pass(t, time.Millisecond)
	s.expectForbidden(t, "")
}
