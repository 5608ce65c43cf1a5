package ledger_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// runBeside gives a test shard 0 of two, and a ledger that stands for shard 1. Its keys must have the tag.
func runBeside(t *testing.T, test func(r, other *rig, tag string)) {
	tag := "{0}"
	for i := 0; order.ShardOf(tag, 2) != 0; i++ {
		tag = fmt.Sprintf("{%d}", i)
	}
	for _, restarts := range []bool{false, true} {
		test(newRigOf(t, 2, ledger.Format, restarts), newRig(t, ledger.Format, restarts), tag)
	}
}

// news is the rig's as shard 1 would tell it, from addresses of its own.
func (r *rig) news() *wire.OutsideNews {
	news := r.OutsideNews()
	news.Shard = 1
	for i := range news.Txs {
		news.Txs[i].Slot.Lane.Signer[1] = 1
	}
	return news
}

func (r *rig) hear(news *wire.OutsideNews) { r.step(wire.Recover{Neighbour: news}) }

func TestAnotherShardsTransactionHoldsAnOrderUntilItIsDismissed(t *testing.T) {
	runBeside(t, func(r, other *rig, tag string) {
		early := spec(tag + "early")
		r.submit(early, wire.Saved)
		none := other.news()
		hash := other.ranOutside(early)
		seen := other.news()
		r.hear(seen)
		r.hear(none) // A slow executor brings it.
		r.submit(spec(tag+"late", calling(early)), wire.Saved)
		for _, key := range []string{early.Key, tag + "late"} {
			r.journal(r.write(laneB, key, order.Original), ledger.ErrOrder)
		}
		r.cancel(tag+"late", wire.MayExecute)
		other.finalize()
		other.step(wire.Recover{Dismiss: []common.Hash{hash}})
		r.hear(other.news())
		r.hear(seen)
		r.expect(tag+"late", order.Failed, order.Cancelled)
		r.sign(laneB, early.Key, order.Original)
	})
}

func TestAKeyAdoptsAnotherShardsTransaction(t *testing.T) {
	runBeside(t, func(r, other *rig, tag string) {
		stop, twin := spec(tag+"stop"), tag+"twin"
		r.submit(stop, wire.Saved)
		r.submit(spec(twin, calling(stop)), wire.Saved)
		hash := other.ranOutside(stop)
		r.hear(other.news())
		if got := r.ListElsewhere(); len(got) != 1 || got[0].Hash != hash || !slices.Equal(got[0].Keys, []string{stop.Key, twin}) {
			r.Fatalf("it suggests %+v", got)
		}
		r.adopt(stop.Key, hash, "not final")
		if got := r.step(wire.Recover{Adopt: []wire.Adopt{{Key: stop.Key, Hash: hash, OwnOnly: true}}}).Resolutions[0]; !got.Hearsay {
			r.Fatalf("got %+v", got)
		}
		other.finalize()
		for range 2 { // The other shard has not heard of the first try.
			r.hear(other.news())
			if got := r.step(wire.Recover{Adopt: []wire.Adopt{{Key: stop.Key, Hash: hash}}}).Resolutions[0]; got != (wire.Resolution{Elsewhere: hash}) {
				r.Fatalf("got %+v", got)
			}
			other.mine()
		}
		r.expect(stop.Key, order.Confirmed, "")
		r.hear(other.news())
		r.adopt(twin, hash, "unknown")
		r.expect(twin, order.Queued, "")
		if other.step(wire.Recover{AdoptedElsewhere: []wire.Adopt{{Key: stop.Key, Hash: hash}}}); len(other.Outside(1)) > 0 {
			r.Error("its own shard still lists it")
		}
	})
}

func TestNoRecoveryEndsTheHoldOfAnotherShardsTransaction(t *testing.T) {
	runBeside(t, func(r, other *rig, tag string) {
		stop, restored := spec(tag+"stop"), newRig(t, ledger.Format, false)
		r.submit(stop, wire.Saved)
		other.ranOutside(stop)
		r.hear(other.news())
		restored.restore()
		r.hear(restored.news())
		r.restore()
		r.submit(stop, wire.AlreadySaved)
		r.fence()
		r.endRecovery("")
		r.expect(stop.Key, order.Waiting, "")
		restored.fence()
		restored.endRecovery("")
		r.hear(restored.news())
		r.expect(stop.Key, order.Queued, "")
	})
}

func TestEveryCallOfAnotherShardsAddressHoldsItsOrderHoweverMany(t *testing.T) {
	for count, othersWait := range map[int]bool{200: false, 5000: true} {
		runBeside(t, func(r, other *rig, tag string) {
			var receipts []wire.Receipt
			var hashes []common.Hash
			for i := range count {
				receipt := outsideTx(laneA, order.Nonce(i), spec(fmt.Sprint(tag, i)).Call)
				receipt.Hash[3] = byte(i >> 8)
				receipts, hashes = append(receipts, receipt), append(hashes, receipt.Hash)
			}
			oldest := spec(fmt.Sprint(tag, 0))
			r.submit(oldest, wire.Saved)
			other.mine(receipts[0])
			other.mine(receipts[1:]...)
			r.hear(other.news())
			r.expect(oldest.Key, order.Waiting, "")
			if r.submit(spec(tag+"sound"), wire.Saved); (r.Order(tag+"sound").Hold != 0) != othersWait {
				r.Errorf("beside %d transactions another order is %+v", count, r.Order(tag+"sound"))
			}
			other.finalize()
			other.step(wire.Recover{Dismiss: hashes[1:]})
			r.hear(other.news())
			r.expect(oldest.Key, order.Waiting, "")
			r.expect(tag+"sound", order.Queued, "")
		})
	}
}

func TestAShardThatLosesAnAdoptionIsToldOfItAgain(t *testing.T) {
	runBeside(t, func(r, other *rig, tag string) {
		kept, lost := spec(tag+"kept"), spec(tag+"lost")
		r.submit(kept, wire.Saved)
		given := []wire.Adopt{{Key: kept.Key, Hash: other.ranOutside(kept)}, {Key: lost.Key, Hash: other.ranOutside(lost)}}
		other.finalize()
		other.step(wire.Recover{AdoptedElsewhere: given})
		r.restore()
		r.hear(other.news())
		for _, s := range []*order.Spec{kept, lost} {
			r.submit(s, wire.AlreadySaved)
			r.expect(s.Key, order.Confirmed, "")
		}
	})
}

func TestARevisionOutlastsAHoldThatOutlastsTheRecovery(t *testing.T) {
	runBeside(t, func(r, other *rig, tag string) {
		stop := spec(tag+"stop", func(s *order.Spec) { s.ExpiresAt = r.now.Add(time.Minute) })
		revised := spec(stop.Key, revisedOnce, func(s *order.Spec) { s.ExpiresAt = r.now.Add(24 * time.Hour) })
		r.submit(stop, wire.Saved)
		r.restore()
		hash := other.ranOutside(stop)
		r.hear(other.news())
		r.submit(revised, wire.Recovering)
		r.fence()
		r.endRecovery("")
		r.pass(time.Hour)
		other.finalize()
		other.step(wire.Recover{Dismiss: []common.Hash{hash}})
		r.hear(other.news())
		r.submit(revised, wire.AlreadySaved)
		r.expect(stop.Key, order.Queued, "")
	})
}

func TestARestoredShardIsToldWhichOfItsTransactionsOthersHaveAdopted(t *testing.T) {
	runBeside(t, func(r, other *rig, tag string) {
		stop := spec(tag + "stop")
		r.submit(stop, wire.Saved)
		hash := other.ranOutside(stop)
		other.finalize()
		r.hear(other.news())
		r.adopt(stop.Key, hash, "")
		restored, news := newRigOf(t, 2, ledger.Format, r.restarts), r.OutsideNews()
		news.Shard = 1
		restored.restore()
		restored.hear(news)
		restored.ranOutside(stop)
		if restored.finalize(); len(restored.Outside(1)) > 0 {
			r.Error("another key could adopt it too")
		}
	})
}

func TestAnUnknownKeyTakesNoTransactionThatAnotherShardsKeyMayHaveSent(t *testing.T) {
	runBeside(t, func(r, other *rig, tag string) {
		other.ranOutside(spec("first")) // Both rigs number their hashes alike.
		theirs, ours := other.ranOutside(spec("theirs")), r.ranOutside(spec("by hand"))
		other.finalize()
		r.finalize()
		r.hear(other.news())
		r.adopt(tag+"slip", theirs, "--other-call")
		r.adoptAs(wire.Adopt{Key: tag + "slip", Hash: theirs, OtherCall: true}, "")
		if got := r.step(wire.Recover{Adopt: []wire.Adopt{{Key: tag + "new", Hash: ours, OwnOnly: true}}}).Resolutions[0]; !got.Hearsay {
			r.Fatalf("no other shard is asked for its keys: %+v", got)
		}
		r.adoptAs(wire.Adopt{Key: tag + "new", Hash: ours, Rival: "by hand"}, `"by hand"`)
		r.adopt(tag+"new", ours, "")
	})
}

func TestARecoveryDoesNotEndPastAdoptionsThatAreForgotten(t *testing.T) {
	runBeside(t, func(r, other *rig, tag string) {
		oldest := spec(tag + "oldest")
		r.submit(oldest, wire.Saved)
		given := []wire.Adopt{{Key: oldest.Key, Hash: other.ranOutside(oldest)}}
		var later []wire.Receipt
		for i := range order.Nonce(1024) {
			receipt := outsideTx(laneA, 1+i, spec("later").Call)
			receipt.Hash = common.Hash{0xad, byte(i), byte(i >> 8)}
			later, given = append(later, receipt), append(given, wire.Adopt{Key: tag + receipt.Hash.Hex(), Hash: receipt.Hash})
		}
		other.mine(later...)
		other.finalize()
		other.step(wire.Recover{AdoptedElsewhere: given})
		r.restore()
		r.hear(other.news())
		r.submit(oldest, wire.AlreadySaved)
		r.fence()
		r.endRecovery("only the last of those are remembered")
	})
}

func TestATransactionIsReservedForOneKeyOfAnotherShard(t *testing.T) {
	runBeside(t, func(r, _ *rig, tag string) {
		theirs := "{0}"
		for i := 0; order.ShardOf(theirs, 2) == 0; i++ {
			theirs = fmt.Sprintf("{%d}", i)
		}
		ours := spec(tag + "stop")
		r.submit(ours, wire.Saved)
		hash := r.ranOutside(ours)
		r.finalize()
		first, second := []wire.Adopt{{Key: theirs + "a", Hash: hash}}, []wire.Adopt{{Key: theirs + "b", Hash: hash}}
		r.step(wire.Recover{Reserve: first})
		r.step(wire.Recover{Reserve: second, Unreserve: second})
		if listed, _ := r.ListOutside(&wire.ListOutside{Limit: 1}); listed[0].For != first[0].Key {
			r.Errorf("it is kept for %q", listed[0].For)
		}
		r.adopt(ours.Key, hash, first[0].Key)
		r.step(wire.Recover{Unreserve: first})
		r.adopt(ours.Key, hash, "")
	})
}
