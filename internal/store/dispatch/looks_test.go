package dispatch_test

import (
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/dispatch"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

var theirLane = order.LaneID{ChainID: 1, Signer: common.Address{0xee}}

// laggingShard has followed up to block 2, and its follower then falls silent. Its journal has nonce 0, which is unmined.
func laggingShard(t *testing.T, shards int) *shard {
	s := &shard{now: dispatch.Clock{Monotonic: time.Second, Wall: 1}, shards: shards, ahead: 1, nonces: map[common.Address]order.Nonce{}}
	s.restart(t)
	s.ledger.Apply(s.ledger.Applied()+1, &ledger.Command{Ops: []ledger.Op{{AddLanes: []order.LaneID{lane}}}})
	s.save()
	s.restart(t)
	s.receive(t, story()[0])
	if shards > 1 {
		s.ledger.Apply(s.ledger.Applied()+1, &ledger.Command{Ops: []ledger.Op{{Cede: []wire.KeyPlace{{Address: theirLane.Signer, Shard: 1}}}}})
		s.receive(t, &wire.Message{OutsideNews: &wire.OutsideNews{Shard: 1, Whole: true}})
		s.receive(t, story()[0])
	}
	s.report(node{s.executor, &wire.Configuration{Placement: wire.Placement{Shards: shards}}})
	s.submitOwn("first")
	s.receive(t, story()[2])
	write := story()[3]
	write.Journal.Txs[0] = original(secret, 1, s.ledger.Queued()[0].Spec, 0)
	s.receive(t, write)
	s.receive(t, &wire.Message{Ready: &wire.Ready{Lane: lane, Epoch: 1, Batch: 1, Room: 10, Health: wire.Healthy}})
	if s.ledger.At(order.Slot{Lane: lane}) == nil {
		t.Fatal("the first order is not signed")
	}
	return s
}

// submitOwn gives the key a tag that shard 0 of two owns.
func (s *shard) submitOwn(key string) {
	for order.ShardOf("{"+key+"}0", 2) != 0 {
		key += "x"
	}
	s.submit("{"+key+"}", 1)
}

// lag lets time pass, in which the other shard says that it has signed so many transactions, if any, and followed none.
func (s *shard) lag(t *testing.T, d time.Duration, signed order.Nonce) {
	for end := s.now.Monotonic + d; s.now.Monotonic < end; s.pass(t, 100*time.Millisecond) {
		if signed > 0 {
			s.Receive(s.executor, &wire.Message{Vouch: &wire.Vouch{
				Cover:  wire.Cover{ChainID: 1, Shard: 1, Through: block(2).Ref, Next: []order.Slot{{Lane: theirLane}}},
				Signed: []order.Slot{{Lane: theirLane, Nonce: signed}},
			}}, s.now)
		}
	}
}

func (s *shard) handsOut(t *testing.T) bool {
	s.executor.heard = nil
	s.submitOwn("second")
	s.lag(t, 200*time.Millisecond, 0)
	return slices.ContainsFunc(s.executor.heard, func(m *wire.Message) bool { return m.Work != nil })
}

func TestOrdersPassAFollowerThatLagsOnlyIfTheNoncesAreExplained(t *testing.T) {
	for name, c := range map[string]struct {
		shards               int
		outage               bool
		ours, theirs, signed order.Nonce
		goes                 bool
	}{
		"a lone shard's own order":                 {shards: 1, ours: 1, goes: true},
		"a call past a lone shard's journal":       {shards: 1, ours: 2},
		"an outage in which nothing was mined":     {shards: 2, outage: true, goes: true},
		"our journal's nonce used in an outage":    {shards: 1, outage: true, ours: 1},
		"their journal's nonce used in an outage":  {shards: 2, outage: true, theirs: 1, signed: 1},
		"both shards' own orders":                  {shards: 2, ours: 1, theirs: 5, signed: 5, goes: true},
		"a call past their journal":                {shards: 2, theirs: 6, signed: 5},
		"a silent shard whose address is not used": {shards: 2, goes: true},
		"a silent shard whose address is used":     {shards: 2, theirs: 1},
	} {
		s := laggingShard(t, c.shards)
		s.lag(t, 3*time.Second, 0)
		s.blind, s.nonces[lane.Signer], s.nonces[theirLane.Signer] = c.outage, c.ours, c.theirs
		s.lag(t, 5*time.Second, c.signed)
		s.blind = false
		if s.lag(t, 5*time.Second, c.signed); s.handsOut(t) != c.goes {
			t.Errorf("%s: going out is not %v", name, c.goes)
		}
	}
}

func TestOrdersWaitWhileTheHeadIsUnseen(t *testing.T) {
	s := laggingShard(t, 1)
	s.blind = true
	if s.lag(t, 4*time.Second, 0); s.handsOut(t) {
		t.Error("an order goes out")
	}
}

// The limit of bug 105.
func TestACallByHandStopsOrdersWithinThreeSecondsThoughItsBlockIsUnread(t *testing.T) {
	for shards, sender := range map[int]common.Address{1: lane.Signer, 2: theirLane.Signer} {
		for phase := time.Duration(0); phase < 2*time.Second; phase += 300 * time.Millisecond {
			s := laggingShard(t, shards)
			s.lag(t, 3*time.Second+phase, 0)
			s.nonces[sender] = 2
			if s.lag(t, 3*time.Second, 0); s.handsOut(t) {
				t.Errorf("with %d shards, an order goes out 3 s after a call at %s", shards, phase)
			}
		}
	}
}
