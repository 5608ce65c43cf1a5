package dispatch_test

import (
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/memdisk"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/node/pki"
	"github.com/kestrel-perps/kestrel/internal/node/witness"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/dispatch"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/version"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// runWith restarts the store with a window in its file. The signer testifies, and its new memory is returned.
func (s *shard) runWith(t *testing.T, window int, memory wire.Commit) wire.Commit {
	s.window, s.witnesses = window, &witness.Panel{Expected: []string{"signer"}, Nonce: uint64(s.now.Monotonic), Finish: func(*wire.Commit) {}}
	s.witnesses.Hear(pki.Identity{Name: "signer", Role: pki.Signer}, memory, s.now.Monotonic)
	s.restart(t)
	s.save()
	for _, m := range s.signer.heard {
		if m.Commit != nil {
			memory = *m.Commit
		}
	}
	return memory
}

func (s *shard) fenceLength(t *testing.T) uint64 {
	s.receive(t, &wire.Message{Request: &wire.Request{Recover: &wire.Recover{Begin: &wire.Rollback{}}}})
	for _, m := range s.executor.heard {
		if m.Reply != nil && m.Reply.Recovery != nil {
			return m.Reply.Recovery.Lanes[0].Window
		}
	}
	t.Fatal("the recovery's step got no answer")
	return 0
}

// atVersion3 gives the shard the state that a build of that version would have left.
func (s *shard) atVersion3() {
	s.ledger = must.Get(ledger.Open(&s.disk, 0, 1))
	s.ledger.Apply(1, &ledger.Command{Ops: []ledger.Op{{AddLanes: []order.LaneID{lane}}}})
	s.save()
}

func TestAFenceCoversEveryWindowOfTheLostHistory(t *testing.T) {
	for name, c := range map[string]struct {
		// saved is the window of the state that is left, or zero if that is of version 3. lost are those that followed.
		saved         int
		lost          []int
		witnessesLost bool
	}{
		"raised":                      {20, []int{100}, true},
		"lowered":                     {100, []int{20}, true},
		"raised and lowered":          {20, []int{100, 20}, false},
		"upgraded":                    {0, []int{100}, true},
		"upgraded, and then narrowed": {0, []int{100, 20}, false},
	} {
		s := &shard{now: dispatch.Clock{Monotonic: time.Second, Wall: 1}}
		var memory wire.Commit
		if c.saved == 0 {
			s.atVersion3()
		} else {
			memory = s.runWith(t, c.saved, memory)
		}
		if got := s.ledger.Chain(lane.ChainID).Window; got != uint64(c.saved) {
			t.Fatalf("%s: the ledger's window is %d", name, got)
		}
		var snapshot memdisk.Disk
		for key, value := range s.disk.Scan(nil, []byte{0xff}) {
			snapshot.Set(key, value)
		}
		s.ledger.Apply(s.ledger.Applied()+1, &ledger.Command{Ops: []ledger.Op{{Raise: 4}}})
		s.save()
		for _, window := range c.lost {
			memory = s.runWith(t, window, memory)
		}
		if s.disk = snapshot; c.witnessesLost {
			memory = wire.Commit{}
		}
		for range 2 { // The second leader hears only what the first has shown.
			memory = s.runWith(t, s.window, memory)
		}
		if got := s.fenceLength(t); got != 200 {
			t.Errorf("%s: the fence is %d nonces long, want twice 100", name, got)
		}
	}
}

func TestAShardRaisesItselfAsFarAsItsSecretAllows(t *testing.T) {
	at := func(version uint8) func(*shard) {
		return func(s *shard) {
			s.atVersion3()
			s.ledger.Apply(2, &ledger.Command{Ops: []ledger.Op{{Raise: version, MarkSecret: &order.MarkSecret{1}}}})
			s.save()
		}
	}
	for name, c := range map[string]struct {
		prepare func(*shard)
		want    uint8
	}{"blank": {func(*shard) {}, ledger.Format}, "3": {at(3), 5}, "5": {at(5), 5}, "6": {at(6), version.Oldest}, "7": {at(7), 7}} {
		s := &shard{now: dispatch.Clock{Monotonic: time.Second, Wall: 1}}
		c.prepare(s)
		if s.restart(t); s.ledger.Version() != c.want {
			t.Errorf("%s: the shard runs at version %d, want %d", name, s.ledger.Version(), c.want)
		}
	}
}
