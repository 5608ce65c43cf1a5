package ledger_test

import (
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

func (r *rig) part(b wire.Block, part int, more bool, receipts ...wire.Receipt) *ledger.Followed {
	b.Part, b.More, b.Receipts = part, more, receipts
	return r.observe(wire.Observation{Blocks: []wire.Block{b}})
}

func (r *rig) expectCursor(number uint64) {
	r.Helper()
	if c := r.Chain(1); c.Cursor.Number != number || c.Halt != "" || r.lane(laneA).Halt != "" || r.lane(laneB).Halt != "" {
		r.Fatalf("want the cursor at %d and no halt: %+v, %+v, %+v", number, c, r.lane(laneA), r.lane(laneB))
	}
}

func TestBlockThatLacksPartsIsNeitherFinalNorCompared(t *testing.T) {
	run(t, func(r *rig) {
		a, b, next := r.sent(laneA, "a"), r.sent(laneB, "b"), r.block(firstBlock+1)
		r.part(next, 0, true, a)
		r.expect("a", order.Included, "")
		for _, at := range []order.BlockRef{r.Chain(1).Cursor, next.Ref} {
			accounts := []wire.Account{{Signer: laneA.Signer}, {Signer: laneB.Signer, Nonce: 2}}
			if r.observe(wire.Observation{At: at, Accounts: accounts, Compared: true, Final: &next.Ref}).Compared {
				r.Fatalf("lanes were compared at block %d", at.Number)
			}
		}
		if got := r.mineAt(firstBlock + 2); !got.Stopped || got.Next != firstBlock+1 {
			r.Fatalf("the block after it got %+v", got)
		}
		r.expectCursor(firstBlock)
		r.expect("a", order.Included, "")
		r.part(next, 1, false, b)
		r.expectCursor(firstBlock + 1)
		r.finalize()
		r.expect("a", order.Confirmed, "")
		r.expect("b", order.Confirmed, "")
	})
}

func TestNewFollowerFinishesABlockWithoutRepeatingIt(t *testing.T) {
	run(t, func(r *rig) {
		a, b, next := r.sent(laneA, "a"), r.sent(laneB, "b"), r.block(firstBlock+1)
		r.part(next, 0, true, a)
		events := r.LastEvent()
		r.part(next, 0, false, b, a)
		r.expectCursor(firstBlock + 1)
		r.expect("b", order.Included, "")
		if made := r.LastEvent() - events; made != 1 {
			r.Fatalf("finishing the block made %d events", made)
		}
	})
}

func TestReorgUndoesThePartsThatCame(t *testing.T) {
	run(t, func(r *rig) {
		a, b, lost := r.sent(laneA, "a"), r.sent(laneB, "b"), r.block(firstBlock+1)
		r.part(lost, 0, true, a)
		r.mineAt(firstBlock + 1)
		r.expect("a", order.Sent, "")
		r.part(lost, 1, false, b)
		r.finalize()
		r.expect("a", order.Sent, "")
		r.expect("b", order.Sent, "")
	})
}

func TestNoPartFollowsOneThatFailed(t *testing.T) {
	run(t, func(r *rig) {
		a, next := r.sent(laneA, "a"), r.block(firstBlock+1)
		outside := wire.Receipt{Signer: laneB.Signer, Hash: common.Hash{0xff}}
		r.part(next, 0, true, a)
		if got := r.part(next, 0, true, a, outside); !slices.Equal(got.Explain, []common.Hash{outside.Hash}) {
			r.Fatalf("an outside transaction got %+v", got)
		}
		r.part(next, 1, false)
		r.expectCursor(firstBlock)
		outside.Tx = &wire.Transaction{}
		r.part(next, 0, false, a, outside)
		if r.Chain(1).Cursor != next.Ref || r.lane(laneA).Halt != "" || r.lane(laneB).Halt == "" {
			r.Fatalf("want only the second lane halted, at the new block: %+v, %+v", r.lane(laneA), r.lane(laneB))
		}
	})
}

func TestNewFollowerFinishesASignersReceiptsThatWereCutInTwo(t *testing.T) {
	run(t, func(r *rig) {
		a, b, c, next := r.sent(laneA, "a"), r.sent(laneA, "b"), r.sent(laneA, "c"), r.block(firstBlock+1)
		r.part(next, 0, true, a, b)
		events := r.LastEvent()
		r.part(next, 0, true, a)
		next.Skipped = 1
		r.part(next, 1, false, b, c)
		r.expectCursor(firstBlock + 1)
		if r.expect("c", order.Included, ""); r.LastEvent()-events != 1 {
			r.Fatalf("finishing the block made %d events", r.LastEvent()-events)
		}
	})
}
