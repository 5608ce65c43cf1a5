package dispatch_test

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/node/config"
	"github.com/kestrel-perps/kestrel/internal/node/pki"
	"github.com/kestrel-perps/kestrel/internal/order"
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

func TestLeasesStayWhenEveryExecutorFallsSilent(t *testing.T) {
	const step = 20 * time.Millisecond
	s, other := &shard{now: dispatch.Clock{Monotonic: time.Second, Wall: 1}, lease: 20 * step}, &peer{}
	s.restart(t)
	beat := &wire.Message{Heartbeat: &wire.Heartbeat{Chains: []uint64{lane.ChainID}, CanSign: true}}
	s.Receive(s.executor, beat, s.now)
	s.Connect(other, pki.Identity{Name: "other", Role: pki.Executor})
	for i := range 50 {
		if s.pass(t, step); i == 4 { // Their last heartbeats are a period apart.
			s.Receive(other, beat, s.now)
		}
	}
	if got := s.ledger.Lanes()[0].Holder; got != "executor" {
		t.Errorf("the holder is %q", got)
	}
}

func TestAHolderThatFallsSilentWithABatchIsAskedAndThenReplaced(t *testing.T) {
	const step = 20 * time.Millisecond
	for _, c := range []struct {
		name                        string
		batch, answers, othersHeard bool
		// echo is how long its first answer took.
		echo time.Duration
		want string
	}{
		{"it does not answer", true, false, true, 0, "other"},
		{"it answers", true, true, true, 0, "executor"},
		{"it has no batch", false, false, true, 0, "executor"},
		{"nobody is heard", true, false, false, 0, "executor"},
		{"answers have been slow", true, false, true, 100 * time.Millisecond, "executor"},
	} {
		s, other := startedShard(t), &peer{}
		beat := func(from *peer) {
			s.Receive(from, &wire.Message{Heartbeat: &wire.Heartbeat{Chains: []uint64{lane.ChainID}, CanSign: true}}, s.now)
		}
		s.Connect(other, pki.Identity{Name: "other", Role: pki.Executor})
		beat(other)
		for range c.echo / step {
			s.pass(t, step)
		}
		if beat(other); c.batch {
			s.submit("a", 1)
		}
		for range 10 {
			s.executor.heard = nil
			if s.pass(t, step); c.othersHeard {
				beat(other)
			}
			if c.answers && slices.ContainsFunc(s.executor.heard, func(m *wire.Message) bool { return m.Ask }) {
				beat(s.executor)
			}
		}
		if got := s.ledger.Lanes()[0].Holder; got != c.want {
			t.Errorf("%s: the holder is %q, want %q", c.name, got, c.want)
		}
	}
}

func TestAnExecutorGetsNoLaneWhileItHasManySlotsToRead(t *testing.T) {
	const slots = 512
	s := &shard{now: dispatch.Clock{Monotonic: time.Second, Wall: 1}, window: slots, otherLanes: []order.LaneID{{ChainID: 1, Signer: common.Address{2}}}}
	s.restart(t)
	start := story()[0]
	start.Observation.Accounts = append(start.Observation.Accounts, wire.Account{Signer: s.otherLanes[0].Signer, Quiet: true})
	s.receive(t, start)
	deep, other := s.ledger.Lanes()[0], s.ledger.Lanes()[1]
	work := &wire.Work{Epoch: deep.Epoch, Batch: 1, Stamp: wire.Stamp{Term: 1}}
	for i := range slots {
		work.Items = append(work.Items, wire.Item{Order: order.ID(i + 1), Spec: &order.Spec{Key: fmt.Sprint("a", i)}})
	}
	s.submit("a", slots)
	s.pass(t, time.Second)
	s.sign(work)
	if s.pass(t, time.Second); deep.Unmined() != slots {
		t.Fatalf("%d slots are open", deep.Unmined())
	}
	s.Disconnect(s.executor, s.now)
	s.pass(t, time.Second)
	first := &peer{}
	s.Connect(first, pki.Identity{Name: "first", Role: pki.Executor})
	s.Receive(first, &wire.Message{Heartbeat: &wire.Heartbeat{Chains: []uint64{lane.ChainID}, CanSign: true}}, s.now)
	if s.pass(t, time.Second); deep.Holder != "first" || other.Holder != "" {
		t.Fatalf("before it has answered, the holders are %q and %q", deep.Holder, other.Holder)
	}
	s.Receive(first, &wire.Message{Ready: &wire.Ready{Lane: deep.ID, Epoch: deep.Epoch}}, s.now)
	if s.pass(t, time.Millisecond); other.Holder != "first" {
		t.Errorf("once it has, the other lane's is %q", other.Holder)
	}
}

func TestALeaderThatHearsNoneOfItsExecutorsHandsOver(t *testing.T) {
	for _, c := range []struct {
		name      string
		executors int
		oneSpeaks bool
		follower  wire.Handicap
		want      string
	}{
		{"all are silent", 2, false, wire.NoHandicap, "fitter"}, {"one is heard", 2, true, wire.NoHandicap, ""},
		{"the only one is at fault", 1, false, wire.Unreached, ""}, {"the only one reaches another", 1, false, wire.NoHandicap, "fitter"},
	} {
		fitter := wire.StoreView{Member: wire.Member{Name: "fitter"}, Healthy: true, Match: math.MaxUint64}
		s := &shard{now: dispatch.Clock{Monotonic: time.Second, Wall: 1}, lease: 400 * time.Millisecond, stores: []wire.StoreView{fitter}}
		s.restart(t)
		beat := &wire.Message{Heartbeat: &wire.Heartbeat{Chains: []uint64{lane.ChainID}, CanSign: true}}
		if other := new(peer); c.executors > 1 {
			s.Connect(other, pki.Identity{Name: "other", Role: pki.Executor})
			s.Receive(other, beat, s.now)
		}
		for range 100 {
			if s.pass(t, 20*time.Millisecond); c.oneSpeaks {
				s.Receive(s.executor, beat, s.now)
			}
		}
		s.Reported(pki.Identity{Name: "fitter", Role: pki.Store}, &wire.Report{Wall: s.now.Wall, Handicap: c.follower}, s.now)
		if heir, _ := s.Heir(wire.NoHandicap, s.now); heir != c.want {
			t.Errorf("%s: the heir is %q, want %q", c.name, heir, c.want)
		}
	}
}

func TestALeaderThatIsCutFromItsSignersHandsOver(t *testing.T) {
	const step = 20 * time.Millisecond
	heard, deaf := &wire.Heartbeat{}, &wire.Heartbeat{Deaf: true}
	for _, c := range []struct {
		name string
		// beats are what each signer keeps sending after its first.
		beats [2]*wire.Heartbeat
		last  time.Duration
		want  string
	}{
		{"both are silent", [2]*wire.Heartbeat{}, step, "fitter"},
		{"neither hears it", [2]*wire.Heartbeat{deaf, deaf}, step, "fitter"},
		{"one is sound", [2]*wire.Heartbeat{nil, heard}, step, ""},
		{"it has just stood still", [2]*wire.Heartbeat{deaf, deaf}, time.Second, ""},
	} {
		fitter := wire.StoreView{Member: wire.Member{Name: "fitter"}, Healthy: true, Match: math.MaxUint64}
		s := &shard{now: dispatch.Clock{Monotonic: time.Second, Wall: 1}, lease: 400 * time.Millisecond, stores: []wire.StoreView{fitter}}
		s.restart(t)
		signers := [2]*peer{{}, {}}
		for i, name := range []string{"a", "b"} {
			s.Connect(signers[i], pki.Identity{Name: name, Role: pki.Signer})
			s.Receive(signers[i], &wire.Message{Heartbeat: heard}, s.now)
		}
		for range 110 {
			s.pass(t, step)
			for i, beat := range c.beats {
				if beat != nil {
					s.Receive(signers[i], &wire.Message{Heartbeat: beat}, s.now)
				}
			}
		}
		s.pass(t, c.last)
		s.Receive(s.executor, &wire.Message{Heartbeat: heard}, s.now)
		s.Reported(pki.Identity{Name: "fitter", Role: pki.Store}, &wire.Report{Wall: s.now.Wall}, s.now)
		if heir, _ := s.Heir(wire.NoHandicap, s.now); heir != c.want {
			t.Errorf("%s: the heir is %q, want %q", c.name, heir, c.want)
		}
	}
}

func TestANewLeaderWaitsLessForAChainsLastFollowerThanForALanesHolder(t *testing.T) {
	const step = 20 * time.Millisecond
	s, other := &shard{now: dispatch.Clock{Monotonic: time.Second, Wall: 1}}, &peer{}
	s.restart(t)
	profile, _, _ := chain.DefaultProfile(lane.ChainID)
	cfg := dispatch.Config{Shards: 1, Lanes: []order.LaneID{lane}, Chains: map[uint64]chain.Profile{lane.ChainID: profile}, Tuning: config.DefaultTuning()}
	s.Leader, s.executor = dispatch.New(cfg, s.ledger, s, 2, s.now), other
	s.Connect(other, pki.Identity{Name: "other", Role: pki.Executor})
	s.Receive(other, &wire.Message{Heartbeat: &wire.Heartbeat{Chains: []uint64{lane.ChainID}, CanSign: true}}, s.now)
	for range cfg.Tuning.Lease / 4 / step {
		s.pass(t, step)
	}
	if follower, holder := s.ledger.Chain(lane.ChainID).Follower, s.ledger.Lanes()[0].Holder; follower != "other" || holder != "executor" {
		t.Errorf("%q follows, and %q holds the lane", follower, holder)
	}
}
