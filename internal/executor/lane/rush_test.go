package lane

import (
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/policy"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

func headAt(number, baseFee uint64) chain.Head {
	return chain.Head{BlockRef: order.BlockRef{Number: number}, BaseFee: baseFee}
}

func TestTipsFollowAClimbingBaseFeeAndThenFallBack(t *testing.T) {
	l := New(Config{}, nil)
	l.market.tip = 10
	for i, c := range []struct{ base, want uint64 }{
		{1000, 15}, {1000, 15}, {1120, 135}, {3000, 750}, {3000, 750}, {3000, 485}, {2000, 250}, {2000, 132},
	} {
		l.head = headAt(uint64(i+1), c.base)
		l.market.see(l.head)
		l.market.see(l.head)
		if got := l.prices().ampleTip(); got != c.want {
			t.Errorf("block %d: tips %d, want %d", i+1, got, c.want)
		}
	}
}

// sendLog is a world whose sends never come back by themselves.
type sendLog struct {
	World
	lastID uint64
	sizes  []int
}

func (w *sendLog) Send(id uint64, raws [][]byte, _ bool) {
	w.lastID, w.sizes = id, append(w.sizes, len(raws))
}

func (w *sendLog) lastSize() int { return w.sizes[len(w.sizes)-1] }

// laneWith returns a lane with so many open slots of one kind, which a node is thought to hold.
func laneWith(slots order.Nonce, kind order.Kind) (*Lane, *sendLog) {
	world := &sendLog{}
	rules := &policy.Rules{Ceilings: order.Ceilings{Call: 100_000, Noop: 200_000}}
	l := New(Config{Profile: chain.Profile{PendingNonce: true, Replacement: true, MaxBatch: 100, FeeHeadroom: 8}, Policy: rules}, world)
	l.now, l.broadcast.probed = time.Second, true
	l.State(&wire.LaneState{Lane: order.Lane{Started: true, Next: slots}})
	for nonce := range slots {
		l.learn(&order.Order{Nonce: nonce, Spec: &order.Spec{}, Attempts: []order.Attempt{{Kind: kind, Fees: order.Fees{Gas: plainGas, Tip: 15, Cap: 8000}}}})
		l.slots[nonce].due = false
	}
	return l, world
}

func TestAThinTipIsBumpedEarlyButNeverIntoANoop(t *testing.T) {
	for name, c := range map[string]struct {
		rise, cursor, ceiling uint64
		want                  bool
	}{
		"in a rush":              {100, 1, 100_000, true},
		"not at a steady fee":    {0, 1, 100_000, false},
		"not before its block":   {100, 0, 100_000, false},
		"not close to a ceiling": {100, 1, 9000, false},
	} {
		l, _ := laneWith(1, order.Original)
		l.head, l.market.tip, l.market.rise = headAt(1, 1000), 12, c.rise
		l.chain.Cursor.Number, l.cfg.Policy.Ceilings.Call = c.cursor, c.ceiling
		if got := l.wantsBump(l.slots[0]); got != c.want {
			t.Errorf("%s: wants a bump: %v", name, got)
		}
	}
}

func TestASendThatASequencerHoldsDoesNotHideTheGapBeforeIt(t *testing.T) {
	l, world := laneWith(3, order.Noop)
	l.resendFrom(2)
	for range 3 {
		l.now += maxResend
		l.stepBroadcast()
	}
	if world.lastSize() != 0 {
		t.Fatalf("sends of %v transactions, and none that could be answered", world.sizes)
	}
	l.Sent(world.lastID, chain.Sent{HasPending: true}, l.now)
	l.stepBroadcast()
	if world.lastSize() != 3 {
		t.Fatalf("sends of %v transactions do not fill the gap", world.sizes)
	}
}

func TestAReplacementDoesNotWaitOutTheRefusalsOfItsPredecessor(t *testing.T) {
	l, world := laneWith(1, order.Noop)
	l.resendFrom(0)
	for range 10 {
		l.now += maxResend
		l.stepBroadcast()
		l.Sent(world.lastID, chain.Sent{Classes: []chain.Class{chain.Cheap}, HasPending: true}, l.now)
	}
	refused, replaced := len(world.sizes), *l.slots[0].order
	replaced.Attempts = append(replaced.Attempts, order.Attempt{Kind: order.Noop, Hash: common.Hash{1}})
	l.learn(&replaced)
	if l.stepBroadcast(); len(world.sizes) == refused {
		t.Fatal("the replacement was not sent at once")
	}
}
