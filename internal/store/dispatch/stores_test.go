package dispatch_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/node/pki"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/dispatch"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// withVoters returns a shard whose other voters all answer heartbeats.
func withVoters(t *testing.T, names ...string) *shard {
	s := &shard{now: dispatch.Clock{Monotonic: time.Second, Wall: 1}, lease: 400 * time.Millisecond}
	for _, name := range names {
		s.stores = append(s.stores, wire.StoreView{Member: wire.Member{Name: name}, Healthy: true})
	}
	s.restart(t)
	return s
}

// replicate commits entries for a while, which all but the first few voters store.
func (s *shard) replicate(t *testing.T, period time.Duration, stuck int) {
	for end := s.now.Monotonic + period; s.now.Monotonic < end; {
		s.request(wire.Request{Overview: true})
		s.pass(t, 20*time.Millisecond)
		for i := range s.stores {
			if i >= stuck {
				s.stores[i].Match = s.ledger.Applied() - 1
			}
			s.Reported(pki.Identity{Name: s.stores[i].Member.Name, Role: pki.Store}, &wire.Report{Wall: s.now.Wall}, s.now)
		}
	}
}

func TestALeaderHandsOverOnlyToAVoterThatKeepsUp(t *testing.T) {
	for stuck, want := range []string{"a", "b", ""} {
		s := withVoters(t, "a", "b")
		s.replicate(t, 3*time.Second, stuck)
		if heir, _ := s.Heir(wire.LowDisk, s.now); heir != want {
			t.Errorf("with %d voters stuck the heir is %q, want %q", stuck, heir, want)
		}
	}
}

func TestAVoterThatStoresNothingIsNotHealthy(t *testing.T) {
	s := withVoters(t, "a", "b")
	for _, step := range []struct {
		period time.Duration
		stuck  int
		want   string
	}{{10 * time.Second, 0, "true true"}, {time.Second, 1, "true true"}, {5 * time.Second, 1, "false true"}, {time.Second, 0, "true true"}} {
		s.replicate(t, step.period, step.stuck)
		if stores := s.Overview().Stores; fmt.Sprint(stores[0].Healthy, stores[1].Healthy) != step.want {
			t.Errorf("after %+v the stores are %+v", step, stores)
		}
	}
}

func TestLowDisksAreWarnedOf(t *testing.T) {
	s := withVoters(t, "a")
	warned := func(handicap wire.Handicap) (kinds []string) {
		s.Reported(pki.Identity{Name: "a", Role: pki.Store}, &wire.Report{Wall: s.now.Wall, Handicap: handicap}, s.now)
		s.pass(t, time.Second)
		for _, w := range s.Warnings() {
			kinds = append(kinds, fmt.Sprint(w.Kind, " ", w.Node))
		}
		return kinds
	}
	s.diskFull = true
	if got := fmt.Sprint(warned(wire.LowDisk)); got != "[disk_full  disk_low a]" {
		t.Errorf("the warnings are %s", got)
	}
	if s.diskFull = false; warned(wire.NoHandicap) != nil {
		t.Errorf("with room again the warnings are %v", s.Warnings())
	}
}

func TestAnElectionKeepsTheWarningOfLostOrders(t *testing.T) {
	s := startedShard(t)
	warns := func() bool {
		s.pass(t, 2*time.Second)
		s.pass(t, 2*time.Second)
		return slices.ContainsFunc(s.Warnings(), func(w wire.Warning) bool { return w.Kind == wire.OrdersLost })
	}
	s.submitSpecs(&order.Spec{Key: "k", ChainID: 1, ExpiresAt: s.now.Wall.Add(time.Second)})
	if s.pass(t, 0); !warns() {
		t.Fatal("the first leader does not warn")
	}
	s.save()
	if s.restart(t); !warns() {
		t.Error("the next leader does not warn")
	}
}
