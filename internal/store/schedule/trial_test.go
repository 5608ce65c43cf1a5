package schedule

import (
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

const trueFloor = 20 * usualTip

// onFloor returns a chain whose miners want trueFloor, on which a trial has failed.
func onFloor() *stream {
	s := newStream(4, 0)
	s.floor, s.suggests = trueFloor, trueFloor
	s.queue.Suggest(s.suggests)
	s.run(6)
	return s
}

// submitCheap adds orders that lanes sign only at the usual tip, and returns the first.
func (s *stream) submitCheap(count int) order.ID {
	s.verdict = func(spec *order.Spec) *wire.Verdict {
		if most := uint64(baseFee/10 + usualTip); spec.Key != "brief" && baseFee/10+s.queue.Prices().Tip[order.Normal] > most {
			return &wire.Verdict{Needs: most}
		}
		return nil
	}
	first := order.ID(len(s.orders) + 1)
	s.flood("cheap", count, order.Spec{})
	return first
}

func TestOrdersThatCannotPayAProvenTipWaitThroughItsTrials(t *testing.T) {
	s := onFloor()
	cheap := s.submitCheap(1)
	for block := range 200 {
		if s.run(1); s.orders[cheap].State != order.Queued {
			t.Fatalf("it is signed after %d blocks, under the miners' floor", block)
		}
	}
	s.floor = 0
	if s.run(5*maxPauses + 10); s.orders[cheap].State == order.Queued {
		t.Error("it still waits, though miners want less")
	}
}

func TestANoOpTriesALowerTipForOrdersThatCannotPayTheProvenOne(t *testing.T) {
	s := onFloor()
	cheap := s.submitCheap(10)
	idle := func(blocks int) {
		for range blocks {
			if noop := s.sendTrial(); noop != 0 {
				s.mineOrRaise(noop, order.NoopMined, s.offered())
			}
			s.sign()
			s.block(wire.Load{BaseFee: baseFee / 10})
		}
	}
	if idle(200); s.orders[cheap].State != order.Queued || s.trials > 5 {
		t.Fatalf("under the miners' floor it is %s, after %d no-ops", s.orders[cheap].State, s.trials)
	}
	s.floor = 0
	if idle(5*maxPauses + 10); s.orders[cheap].State == order.Queued {
		t.Error("it still waits, though miners want less")
	}
}

func TestALessonKeepsOrdersThatCannotPayItUnsigned(t *testing.T) {
	s := newStream(2, 0)
	s.floor = 4 * usualTip
	id := s.submit(order.Spec{Key: "brief", Priority: order.Urgent})
	s.sign()
	s.mineOrRaise(id, order.CallSucceeded, s.floor)
	s.block(wire.Load{BaseFee: baseFee / 10})
	if cheap := s.submitCheap(10); len(s.sign()) != 0 {
		t.Errorf("it is signed with a tip of %d", s.orders[cheap].Attempts[0].Fees.Tip)
	}
}

func TestTheOfferFallsWhereEveryOrderIsUrgent(t *testing.T) {
	s := onFloor()
	s.priority = order.Urgent
	if s.run(200); s.offered() < s.floor || s.trials > 5 {
		t.Fatalf("the offer is %d, after %d no-ops", s.offered(), s.trials)
	}
	s.floor = 0
	if s.run(5*maxPauses + 10); s.offered() > offerStep*usualTip {
		t.Errorf("once miners want less, the offer is %d", s.offered())
	}
}

func TestAFarLowerSuggestionShortensThePause(t *testing.T) {
	s := newStream(4, 0)
	s.floor, s.suggests = 15*usualTip, usualTip
	id := s.submit(order.Spec{Key: "brief"})
	s.sign()
	s.mineOrRaise(id, order.CallSucceeded, s.floor)
	s.block(wire.Load{BaseFee: baseFee / 10})
	s.suggests = s.floor
	s.run(40)
	s.floor, s.suggests = 0, usualTip
	if offers := s.run(12); last(offers) > offerStep*usualTip {
		t.Errorf("the offers are %d", offers)
	}
}

func TestOnlyANoOpThatNeededARaiseLiftsTheOffer(t *testing.T) {
	for paid, want := range map[uint64]uint64{110 * usualTip: usualTip, 1000 * usualTip: maxLesson * usualTip} {
		s := newStream(2, 0)
		id := s.submit(order.Spec{Key: "brief", Priority: order.Urgent})
		s.sign()
		s.change(id, func(o *order.Order) {
			o.Attempts = append(o.Attempts,
				order.Attempt{Kind: order.FeeBump, Fees: order.Fees{Tip: 100 * usualTip, Cap: 4 * baseFee}},
				order.Attempt{Kind: order.Noop, Fees: order.Fees{Tip: 110 * usualTip, Cap: 5 * baseFee}},
				order.Attempt{Kind: order.Noop, Hash: common.Hash{1}, Fees: order.Fees{Tip: paid, Cap: 40 * baseFee}})
		})
		s.change(id, func(o *order.Order) {
			o.State, o.Inclusion = order.Included, &order.Inclusion{Hash: common.Hash{1}, Outcome: order.NoopMined, Block: order.BlockRef{Number: s.state.Cursor.Number + 1}}
		})
		if s.block(wire.Load{BaseFee: baseFee / 10}); s.offered() != want {
			t.Errorf("after a no-op that paid %d, the offer is %d, want %d", paid, s.offered(), want)
		}
	}
}
