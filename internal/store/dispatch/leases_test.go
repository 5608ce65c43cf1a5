package dispatch_test

import (
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/node/pki"
	"github.com/kestrel-perps/kestrel/internal/store/dispatch"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

func TestASilentHolderKeepsItsLeaseUntilAnotherCanServe(t *testing.T) {
	s := &shard{now: dispatch.Clock{Monotonic: time.Second, Wall: 1}, lease: 400 * time.Millisecond}
	s.restart(t)
	expectHolder := func(want string) {
		t.Helper()
		for range 100 {
			s.pass(t, 20*time.Millisecond)
		}
		if got := s.ledger.Lanes()[0].Holder; got != want {
			t.Fatalf("the holder is %q, want %q", got, want)
		}
	}
	expectHolder("executor")
	other := &peer{}
	s.Connect(other, pki.Identity{Name: "other", Role: pki.Executor})
	s.Receive(other, &wire.Message{Heartbeat: &wire.Heartbeat{Chains: []uint64{lane.ChainID}, CanSign: true}}, s.now)
	expectHolder("other")
	s.Disconnect(other, s.now)
	expectHolder("")
}
