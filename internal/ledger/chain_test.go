package ledger_test

import (
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/ledger"
	"github.com/kestrel-perps/kestrel/internal/order"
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

func TestReorgOfAFinalBlockPausesTheChain(t *testing.T) {
	run(t, func(r *rig) {
		receipt := r.sent(laneA, "a")
		r.mine(receipt)
		r.finalize()
		r.mineAt(firstBlock + 1)
		r.expect("a", order.Confirmed, "")
		if r.Chain(1).Halt == "" || r.lane(laneA).Mined != 0 || r.At(order.Slot{Lane: laneA}) == nil {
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
		r.mineAt(firstBlock+1, r.sign(laneB, "{p}b", order.Original))
		if _, blockedBy := r.Item(r.Order("{p}c")); blockedBy == "" {
			r.Fatal("the tag is free while an earlier order's slot is open")
		}
		r.mine(a)
		if item, _ := r.Item(r.Order("{p}c")); !slices.Contains(item.After, order.Slot{Lane: laneA}) {
			r.Fatalf("a false check would count before that slot is final: %v", item.After)
		}
	})
}

func (r *rig) mineStranger(id order.LaneID, nonce order.Nonce, call order.Call) {
	hash := common.Hash{0xee, id.Signer[0], byte(nonce)}
	seen := wire.Observation{Blocks: []wire.Block{r.block(r.Chain(1).Cursor.Number+1, wire.Receipt{Signer: id.Signer, Hash: hash})}}
	if explain := r.observe(seen).Explain; !slices.Equal(explain, []common.Hash{hash}) {
		r.Fatalf("asked to explain %v", explain)
	}
	seen.Strangers = []wire.Stranger{{Hash: hash, Nonce: nonce, Call: call}}
	r.observe(seen)
}

func TestStrangerTakesASlotOnlyOnceFinal(t *testing.T) {
	run(t, func(r *rig) {
		receipt := r.sent(laneA, "a")
		r.mineStranger(laneA, 0, order.Call{})
		r.expect("a", order.Sent, "")
		r.mineAt(firstBlock+1, receipt)
		r.sent(laneB, "b")
		if r.lane(laneA).Halt == "" || r.Chain(1).Halt != "" {
			r.Fatal("one stranger halts its lane and no more")
		}
		r.mineStranger(laneB, 0, order.Call{})
		r.finalize()
		r.expect("a", order.Confirmed, "")
		r.expect("b", order.Failed, order.NonceTaken)
		if r.Chain(1).Halt == "" {
			r.Fatal("strangers on two lanes must pause the chain")
		}
	})
}

func TestStrangerWithAnOpenOrdersCallPausesTheChain(t *testing.T) {
	run(t, func(r *rig) {
		r.submit(spec("a"), wire.Saved)
		r.mineStranger(laneA, 0, spec("a").Call)
		r.journal(r.write(laneB, "a", order.Original), ledger.ErrMode)
	})
}

func TestResumedLaneSkipsAStrangersNonceOnlyOnceFinal(t *testing.T) {
	run(t, func(r *rig) {
		seen := wire.Observation{At: r.Chain(1).Cursor, Accounts: []wire.Account{{Signer: laneA.Signer, Nonce: 2}}}
		r.observe(seen)
		r.submit(spec("a"), wire.Saved)
		r.journal(r.write(laneA, "a", order.Original), ledger.ErrMode)
		r.do(ledger.Op{Configure: &wire.Configure{Lane: laneA, Mode: order.Active}})
		r.journal(r.write(laneA, "a", order.Original), ledger.ErrNonce)
		if r.NextNonceFree(laneA) || !r.NextNonceFree(laneB) {
			r.Fatal("a nonce that only the account shows as used must not count as free")
		}
		// One reading may be from a later block. The second halts nothing again.
		r.pass(3 * time.Second)
		r.observe(seen)
		r.journal(r.write(laneA, "a", order.Original), ledger.ErrNonce)
		if r.finalize(); !r.NextNonceFree(laneA) {
			r.Fatal("the nonce after the stranger's is not free")
		}
		r.sign(laneA, "a", order.Original)
		if nonce := r.Order("a").Nonce; nonce != 2 {
			r.Fatalf("it got nonce %d", nonce)
		}
	})
}

func TestNonceReadFromALaterBlockTakesNoSlot(t *testing.T) {
	run(t, func(r *rig) {
		report := func(nonce order.Nonce) {
			r.observe(wire.Observation{At: r.Chain(1).Cursor, Final: new(r.Chain(1).Cursor), Accounts: []wire.Account{{Signer: laneA.Signer, Nonce: nonce}}})
		}
		a, b := r.sent(laneA, "a"), r.sent(laneA, "b")
		r.sent(laneA, "c")
		report(1)
		report(1)
		r.pass(time.Minute)
		r.mine(a)
		report(2)
		r.mine(b)
		report(3)
		r.expect("a", order.Confirmed, "")
		r.expect("b", order.Confirmed, "")
		r.expect("c", order.Sent, "")
		if halt := r.lane(laneA).Halt; halt != "" {
			r.Fatal(halt)
		}
		// A nonce that no receipt ever accounts for was a stranger's after all.
		r.pass(time.Minute)
		report(3)
		r.expect("c", order.Failed, order.NonceTaken)
	})
}

func TestPendingNonceBeyondTheJournalHaltsTheLane(t *testing.T) {
	run(t, func(r *rig) {
		r.sent(laneA, "a")
		r.observe(wire.Observation{At: r.Chain(1).Cursor, Accounts: []wire.Account{{Signer: laneA.Signer, Pending: 1}, {Signer: laneB.Signer, Pending: 1}}})
		if r.lane(laneA).Halt != "" || r.lane(laneB).Halt == "" {
			r.Fatalf("%+v %+v", r.lane(laneA), r.lane(laneB))
		}
	})
}

func TestANonceFromABlockThatIsThenReorgedIsNotSkipped(t *testing.T) {
	run(t, func(r *rig) {
		for _, nonce := range []order.Nonce{1, 0} {
			r.observe(wire.Observation{At: r.Chain(1).Cursor, Accounts: []wire.Account{{Signer: laneA.Signer, Nonce: nonce}}})
			r.pass(time.Minute)
			r.mine()
			r.finalize()
		}
		if lane := r.lane(laneA); lane.Halt == "" || lane.Mined != 0 || lane.Next != 0 {
			r.Fatalf("%+v", lane)
		}
	})
}
