package ledger_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

func (r *rig) sent(id order.LaneID, key string) wire.Receipt {
	r.submit(spec(key), wire.Saved)
	return r.sign(id, key, order.Original)
}

func TestOnlyAFinalBlockEndsASignedOrder(t *testing.T) {
	run(t, func(r *rig) {
		call := r.sent(laneA, "a")
		r.cancel("a", wire.MayExecute)
		noop := r.sign(laneA, "a", order.Noop)
		r.pass(48 * time.Hour)
		r.do(ledger.Op{Rulings: []ledger.Ruling{{Order: 1, Failure: order.Failure{Reason: order.Policy}}}})
		r.expect("a", order.Sent, order.Cancelled)
		r.mine(noop)
		r.expect("a", order.Included, order.Cancelled)
		orphan := r.Chain(1).Cursor
		r.mineAt(firstBlock+1, call)
		r.observe(wire.Observation{Final: &orphan})
		r.expect("a", order.Included, order.Cancelled)
		r.finalize()
		r.expect("a", order.Confirmed, "")
		r.cancel("a", wire.Executed)
	})
}

func TestFencedFollowerChangesNothing(t *testing.T) {
	run(t, func(r *rig) {
		seen := wire.Observation{ChainID: 1, Epoch: r.Chain(1).Epoch, Blocks: []wire.Block{r.block(firstBlock+1, r.sent(laneA, "a"))}}
		r.do(ledger.Op{Grant: &ledger.Grant{Lane: order.LaneID{ChainID: 1}, Holder: "sibling"}})
		r.do(ledger.Op{Observation: &seen})
		r.expect("a", order.Sent, "")
	})
}

func TestFollowerIsLedBackToTheFork(t *testing.T) {
	run(t, func(r *rig) {
		for range 3 {
			r.mine()
		}
		r.mine(r.sent(laneA, "a"))
		for range 10 {
			r.mine()
		}
		fork := map[uint64]wire.Block{}
		for number := uint64(firstBlock); number < firstBlock+4; number++ {
			fork[number] = wire.Block{Ref: order.BlockRef{Number: number, Hash: r.blocks[number]}}
		}
		for number := uint64(firstBlock + 4); number <= firstBlock+15; number++ {
			fork[number] = r.block(number)
		}
		for next, steps := uint64(firstBlock+15), 0; next <= firstBlock+15; steps++ {
			if next = r.observe(wire.Observation{Blocks: []wire.Block{fork[next]}}).Next; steps > 25 {
				r.Fatal("the follower is being led in circles")
			}
		}
		r.expect("a", order.Sent, "")
		if chain := r.Chain(1); chain.Cursor != fork[firstBlock+15].Ref || chain.Halt != "" || r.lane(laneA).Mined != 0 {
			r.Fatalf("%+v", chain)
		}
	})
}

// The first block followed is not final, and the order may be mined again below it.
func TestReorgOfTheFirstBlock(t *testing.T) {
	run(t, func(r *rig) {
		receipt := r.sent(laneA, "a")
		r.mine(receipt)
		r.blocks[firstBlock] = common.Hash{0xff}
		if next := r.mineAt(firstBlock + 1).Next; next != firstBlock-8 {
			r.Fatalf("sent back to %d, not to the final block", next)
		}
		r.mineAt(firstBlock - 8)
		r.mine(receipt)
		r.finalize()
		r.expect("a", order.Confirmed, "")
		if halt := r.Chain(1).Halt; halt != "" {
			r.Fatal(halt)
		}
	})
}

func (r *rig) resume(id order.LaneID) {
	r.do(ledger.Op{Configure: &wire.Configure{Lane: id, Mode: order.Active}})
}

// forkFinal replaces a final block, which must halt the chain, and resumes it.
func (r *rig) forkFinal(b wire.Block) {
	r.Helper()
	if r.observe(wire.Observation{Blocks: []wire.Block{b}}); !strings.HasPrefix(r.Chain(1).Halt, "final block") {
		r.Fatalf("%+v", r.Chain(1))
	}
	r.resume(order.LaneID{ChainID: 1})
	r.observe(wire.Observation{Blocks: []wire.Block{b}})
}

func TestReorgOfAFinalBlockPausesTheChain(t *testing.T) {
	run(t, func(r *rig) {
		receipt := r.sent(laneA, "a")
		r.mine(receipt)
		r.finalize()
		r.forkFinal(r.block(firstBlock + 1))
		r.expect("a", order.Confirmed, "")
		if r.lane(laneA).Mined != 0 || r.At(order.Slot{Lane: laneA}) == nil {
			r.Fatalf("%+v %+v", r.Chain(1), r.lane(laneA))
		}
		r.mine(receipt)
		r.finalize()
		if lane := r.lane(laneA); lane.Final != 1 || lane.Halt != "" {
			r.Fatalf("%+v", lane)
		}
	})
}

func TestATagWaitsAgainForAnOrderWhoseFinalBlockIsReorged(t *testing.T) {
	run(t, func(r *rig) {
		for _, key := range []string{"{p}a", "{p}b", "{p}c"} {
			exclusive := spec(key)
			exclusive.Exclusive = true
			r.submit(exclusive, wire.Saved)
		}
		a := r.sign(laneA, "{p}a", order.Original)
		r.mine(a)
		r.finalize()
		r.forkFinal(r.block(firstBlock+1, r.sign(laneB, "{p}b", order.Original)))
		if _, blockedBy := r.Item(r.Order("{p}c")); blockedBy == "" {
			r.Fatal("the tag is free while an earlier order's slot is open")
		}
		r.mine(a)
		if item, _ := r.Item(r.Order("{p}c")); !slices.Contains(item.After, order.Slot{Lane: laneA}) {
			r.Fatalf("a false check would count before that slot is final: %v", item.After)
		}
	})
}

// outsideTx returns the explained receipt of an outside transaction.
func outsideTx(id order.LaneID, nonce order.Nonce, call order.Call) wire.Receipt {
	tx := wire.OutsideTx{Hash: common.Hash{0xee, id.Signer[0], byte(nonce)}, Nonce: nonce, Call: call}
	return wire.Receipt{Signer: id.Signer, Hash: tx.Hash, Tx: tx.Summary(id.Signer)}
}

// noopOutside is an outside no-op, which may take the place of another outside transaction.
func noopOutside(id order.LaneID, nonce order.Nonce) wire.Receipt {
	receipt := outsideTx(id, nonce, order.Call{To: id.Signer})
	receipt.Hash[31] = 1
	return receipt
}

func (r *rig) mineOutsideTx(id order.LaneID, call order.Call) {
	hash := outsideTx(id, 0, call).Hash
	seen := wire.Observation{Blocks: []wire.Block{r.block(r.Chain(1).Cursor.Number+1, wire.Receipt{Signer: id.Signer, Hash: hash})}}
	if explain := r.observe(seen).Explain; !slices.Equal(explain, []common.Hash{hash}) {
		r.Fatalf("asked to explain %v", explain)
	}
	seen.Blocks[0].Receipts[0] = outsideTx(id, 0, call)
	r.observe(seen)
}

func TestOutsideTxTakesASlotOnlyOnceFinal(t *testing.T) {
	run(t, func(r *rig) {
		receipt := r.sent(laneA, "a")
		r.mineOutsideTx(laneA, order.Call{})
		r.expect("a", order.Sent, "")
		r.mineAt(firstBlock+1, receipt)
		r.sent(laneB, "b")
		if r.lane(laneA).Halt == "" || r.Chain(1).Halt != "" {
			r.Fatal("one stranger halts its lane and no more")
		}
		r.mineOutsideTx(laneB, order.Call{})
		r.finalize()
		r.expect("a", order.Confirmed, "")
		r.expect("b", order.Failed, order.NonceTaken)
	})
}

func TestOutsideTxsOnTwoLanesAtOnceHaltEveryChain(t *testing.T) {
	run(t, func(r *rig) {
		r.do(ledger.Op{AddLanes: []order.LaneID{{ChainID: 2, Signer: laneA.Signer}}})
		r.mineOutsideTx(laneA, order.Call{})
		r.mineOutsideTx(laneB, order.Call{})
		if r.finalize(); r.Chain(1).Halt == "" || r.Chain(2).Halt == "" {
			r.Fatalf("%+v %+v", r.Chain(1), r.Chain(2))
		}
	})
}

func TestALaneLeftHaltedDoesNotMakeALaterHaltTheChains(t *testing.T) {
	run(t, func(r *rig) {
		r.mineOutsideTx(laneA, order.Call{})
		r.finalize()
		r.mineOutsideTx(laneB, order.Call{})
		if r.lane(laneA).Halt == "" || r.lane(laneB).Halt == "" || r.Chain(1).Halt != "" {
			r.Fatalf("%+v", r.Chain(1))
		}
	})
}

func TestTheFirstOutsideTxWithAnOpenOrdersCallIsNamed(t *testing.T) {
	run(t, func(r *rig) {
		var receipts []wire.Receipt
		for i, key := range []string{"none", "b", "a", "b"} {
			receipts = append(receipts, outsideTx(laneA, order.Nonce(i), spec(key).Call))
		}
		r.submit(spec("a"), wire.Saved)
		r.submit(spec("b"), wire.Saved)
		r.observe(wire.Observation{Blocks: []wire.Block{r.block(firstBlock+1, receipts...), r.block(firstBlock + 2)}})
		if c := r.Chain(1); c.Cursor.Number != firstBlock+2 || !strings.Contains(c.Halt, receipts[1].Hash.Hex()) {
			r.Fatalf("%+v", c)
		}
	})
}

func TestAnOrderThatAWalletSpedUpEndsByThatTransaction(t *testing.T) {
	run(t, func(r *rig) {
		r.sent(laneA, "a")
		r.sent(laneA, "b")
		r.submit(spec("twin", func(s *order.Spec) { s.Call = spec("a").Call }), wire.Saved)
		ran, reverted := outsideTx(laneA, 0, spec("a").Call), outsideTx(laneA, 1, spec("b").Call)
		reverted.Reverted = true
		r.mine(ran, reverted)
		r.finalize()
		r.expect("a", order.Confirmed, "")
		r.expect("b", order.Failed, order.Reverted)
		if r.Order("a").Inclusion.Hash != ran.Hash || r.lane(laneA).Halt == "" || r.Chain(1).Halt != "" || len(r.Outside(1)) > 0 {
			r.Fatalf("%+v %+v %+v", r.Order("a").Inclusion, r.lane(laneA), r.Chain(1))
		}
	})
}

func TestOutsideTransactionsAreRecordedUntilTheyCanNoLongerBeMined(t *testing.T) {
	run(t, func(r *rig) {
		call := spec("forgotten").Call
		r.mine(outsideTx(laneA, 0, call), outsideTx(laneA, 1, order.Call{To: laneA.Signer}))
		r.mine(outsideTx(laneA, 2, call))
		if got := r.Outside(1); len(got) != 2 || got[1].Slot.Nonce != 2 || got[1].Call != call.Digest() || got[1].Inclusion.Block != r.Chain(1).Cursor {
			r.Fatalf("%+v", got)
		}
		r.mineAt(firstBlock + 2)
		if got := r.Outside(1); len(got) != 2 || got[0].Undone || !got[1].Undone {
			r.Fatalf("%+v", got)
		}
		r.mine(noopOutside(laneA, 2))
		r.finalize()
		if got := r.Outside(1); len(got) != 1 || got[0].Slot.Nonce != 0 {
			r.Fatalf("%+v", got)
		}
	})
}

func TestOutsideTxWithAnOpenOrdersCallPausesTheChain(t *testing.T) {
	run(t, func(r *rig) {
		r.submit(spec("a"), wire.Saved)
		r.mineOutsideTx(laneA, spec("a").Call)
		r.journal(r.write(laneB, "a", order.Original), ledger.ErrMode)
	})
}
