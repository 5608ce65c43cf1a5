package ledger_test

import (
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

var wrongDigest = common.Hash{0xbd}

func (r *rig) show(b wire.Block) *ledger.Followed {
	return r.observe(wire.Observation{Blocks: []wire.Block{b}})
}

// showAlone follows a block on one endpoint's word.
func (r *rig) showAlone(b wire.Block, digest common.Hash) {
	b.Tentative, b.Digest = true, digest
	r.show(b)
}

func (r *rig) agree(b wire.Block) *ledger.Followed {
	return r.observe(wire.Observation{Agreed: []wire.AgreedBlock{{Ref: b.Ref, Digest: b.Digest}}})
}

func TestAnOrderEndsOnlyOnAgreedReceipts(t *testing.T) {
	run(t, func(r *rig) {
		truth := r.block(firstBlock+1, r.sent(laneA, "a"))
		lie := truth
		lie.Receipts = []wire.Receipt{{Signer: laneA.Signer, Hash: truth.Receipts[0].Hash, Reverted: true}}
		r.showAlone(lie, wrongDigest)
		r.mine()
		r.finalize()
		r.expect("a", order.Included, "")
		if got := r.agree(truth); got.Next != firstBlock+1 || r.Wanted(1).Confirm != got.Next {
			r.Fatalf("%+v", got)
		}
		r.showAlone(truth, truth.Digest)
		r.agree(truth)
		r.finalize()
		r.expect("a", order.Confirmed, "")
	})
}

func TestAReceiptThatOneEndpointHidHaltsNothingForGood(t *testing.T) {
	run(t, func(r *rig) {
		first, second := r.block(firstBlock+1, r.sent(laneA, "a")), r.block(firstBlock+2, r.sent(laneA, "b"))
		r.showAlone(wire.Block{Ref: first.Ref, Parent: first.Parent}, wrongDigest)
		r.showAlone(second, second.Digest)
		r.sight(laneA, 2, many)
		r.finalize()
		r.show(first)
		r.show(first)
		r.show(second)
		r.finalize()
		r.expect("a", order.Confirmed, "")
		r.expectHalt(r.lane(laneA).Halt, false)
	})
}

func TestAnAgreedBlockProvesNoGapWhileTheOneBeforeIsNotAgreed(t *testing.T) {
	run(t, func(r *rig) {
		first, second := r.block(firstBlock+1, r.sent(laneA, "a")), r.block(firstBlock+2, r.sent(laneA, "b"))
		r.showAlone(wire.Block{Ref: first.Ref, Parent: first.Parent}, wrongDigest)
		r.show(second)
		r.show(first)
		r.show(first)
		r.show(second)
		r.finalize()
		r.expect("a", order.Confirmed, "")
		r.expectHalt(r.lane(laneA).Halt, false)
	})
}

func TestOutsideTxsThatOneEndpointShowsHaltUntilTheyAreRefutedOrAgreed(t *testing.T) {
	run(t, func(r *rig) {
		r.submit(spec("a"), wire.Saved)
		b := r.block(firstBlock+1, outsideTx(laneA, 0, spec("a").Call))
		r.showAlone(b, wrongDigest)
		r.expectHalt(r.lane(laneA).Halt, true)
		r.expectHalt(r.Chain(1).Halt, true)
		r.agree(b)
		r.expectHalt(r.lane(laneA).Halt+r.Chain(1).Halt, false)
		r.showAlone(b, b.Digest)
		r.agree(b)
		r.mineAt(firstBlock + 1)
		r.expectHalt(r.lane(laneA).Halt, true)
		r.expectHalt(r.Chain(1).Halt, true)
	})
}

func TestDepthCountsOnlyAgreedBlocks(t *testing.T) {
	run(t, func(r *rig) {
		byDepth := func() {
			r.observe(wire.Observation{At: r.Chain(1).Cursor, Final: &order.BlockRef{Number: r.Chain(1).Cursor.Number}, Depth: 2})
		}
		r.mine(r.sent(laneA, "a"))
		r.mine()
		top := r.block(firstBlock + 3)
		r.showAlone(top, top.Digest)
		byDepth()
		r.expect("a", order.Included, "")
		r.agree(top)
		byDepth()
		r.expect("a", order.Confirmed, "")
	})
}

func TestAForkThatLostToAFinalBlockUndoesNothing(t *testing.T) {
	run(t, func(r *rig) {
		truth := r.block(firstBlock+1, r.sent(laneA, "a"))
		r.show(truth)
		r.finalize()
		lost := r.block(firstBlock + 1)
		r.showAlone(lost, lost.Digest)
		r.expectHalt(r.Chain(1).Halt, false)
		r.show(lost) // The chain has only this endpoint.
		r.expectHalt(r.Chain(1).Halt, true)
		r.show(truth)
		if r.expectHalt(r.Chain(1).Halt, false); r.Chain(1).Cursor != truth.Ref || r.lane(laneA).Final != 1 {
			r.Fatalf("%+v %+v", r.Chain(1), r.lane(laneA))
		}
	})
}

func TestASoleEndpointComesBackFromAForkOnWhichNoOrderEnded(t *testing.T) {
	run(t, func(r *rig) {
		a := r.sent(laneA, "a")
		r.mine()
		r.finalize()
		truth := r.block(firstBlock+1, a)
		truth.Sole = true
		r.show(truth)
		r.finalize()
		r.expect("a", order.Confirmed, "")
		r.expectHalt(r.Chain(1).Halt, false)
		other := r.block(firstBlock + 1)
		other.Sole = true
		r.forkFinal(other)
	})
}

func TestResumingFromAnotherHaltDoesNotAcceptAFork(t *testing.T) {
	run(t, func(r *rig) {
		r.mine()
		r.finalize()
		r.do(ledger.Op{HaltAll: "recovered"})
		fork := r.block(firstBlock + 1)
		r.show(fork)
		r.resume(order.LaneID{ChainID: 1})
		if r.forkFinal(fork); r.Chain(1).Cursor != fork.Ref {
			r.Fatalf("%+v", r.Chain(1))
		}
	})
}

func TestAForkIsShownAndAcceptedDuringARecovery(t *testing.T) {
	run(t, func(r *rig) {
		r.mine()
		r.finalize()
		r.restore()
		fork := r.block(firstBlock + 1)
		if r.forkFinal(fork); r.Chain(1).Cursor != fork.Ref {
			r.Fatalf("%+v", r.Chain(1))
		}
		r.says(r.Chain(1).Halt, "kestrel recover")
	})
}

func TestAForkBelowEveryRememberedBlockIsFollowedFromANewBase(t *testing.T) {
	run(t, func(r *rig) {
		long := func(number uint64, fork byte, receipts ...wire.Receipt) wire.Block {
			hash := func(n uint64) common.Hash { return common.Hash{0, fork, byte(n >> 8), byte(n)} }
			return wire.Block{Ref: order.BlockRef{Number: number, Hash: hash(number)}, Parent: hash(number - 1), Receipts: receipts}
		}
		a := r.sent(laneA, "a")
		first := long(firstBlock+1, 1, a)
		first.Parent = r.Chain(1).Cursor.Hash
		blocks := []wire.Block{first}
		for number := uint64(firstBlock + 2); number < firstBlock+300; number++ {
			blocks = append(blocks, long(number, 1))
		}
		r.observe(wire.Observation{Blocks: blocks, Final: &blocks[len(blocks)-1].Ref})
		b := r.sent(laneA, "b")
		for next := uint64(firstBlock + 300); r.Chain(1).Halt == ""; {
			next = r.show(long(next, 2)).Next
		}
		base := func(number uint64, nonce order.Nonce) {
			r.observe(wire.Observation{Base: &wire.Nonces{At: long(number, 2).Ref, Slots: []order.Slot{{Lane: laneA, Nonce: nonce}, {Lane: laneB}}}})
		}
		before := r.Chain(1).Cursor
		base(firstBlock+5, 0)
		r.resume(order.LaneID{ChainID: 1})
		if base(firstBlock+6, 2); r.Chain(1).Cursor != before {
			r.Fatal("it took a base before it was resumed, or one that hides an open order's receipt")
		}
		base(firstBlock+5, 0)
		r.show(long(firstBlock+6, 2, a, b))
		r.finalize()
		r.expect("b", order.Confirmed, "")
		if r.expectHalt(r.lane(laneA).Halt+r.Chain(1).Halt, false); r.lane(laneA).Final != 2 {
			r.Fatalf("%+v", r.lane(laneA))
		}
	})
}
