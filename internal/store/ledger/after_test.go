package ledger_test

import (
	"cmp"
	"fmt"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

const entry, exit = "{t}entry", "{t}exit"

func after(key string) func(*order.Spec) { return func(s *order.Spec) { s.After = key } }

// follows submits an exit before its entry, which it signs.
func (r *rig) follows(edits ...func(*order.Spec)) wire.Receipt {
	r.Helper()
	r.submit(spec(exit, append(edits, after(entry))...), wire.Saved)
	receipt := r.sent(laneA, entry)
	r.expect(exit, order.Waiting, "")
	return receipt
}

func TestAnOrderFollowsAnotherInItsLaneUntilThatIsFinal(t *testing.T) {
	runEarly(t, func(r *rig) {
		r.mine(r.follows())
		r.expect(exit, order.Queued, "")
		if item, _ := r.Item(r.Order(exit)); len(item.After) != 1 || item.After[0] != r.Order(entry).Slot() {
			r.Fatalf("its item is %+v", item)
		}
		r.journal(r.write(laneB, exit, order.Original), ledger.ErrOrder)
		for _, checked := range []order.BlockRef{{Number: firstBlock, Hash: r.blocks[firstBlock]}, {Number: firstBlock + 1, Hash: common.Hash{0xff}}} {
			write := r.write(laneA, exit, order.Original)
			write.Checked = checked
			r.journal(write, ledger.ErrOrder)
		}
		r.finalize()
		r.sign(laneB, exit, order.Original)
		r.submit(spec("{t}late", after(entry)), wire.Saved)
		r.expect("{t}late", order.Queued, "")
	})
}

func TestAnOrderThatCannotShareTheLaneWaitsForFinality(t *testing.T) {
	for _, elsewhere := range []func(*order.Spec){func(s *order.Spec) { s.Signer = &laneB.Signer }, func(s *order.Spec) { s.ChainID = 2 }} {
		runEarly(t, func(r *rig) {
			r.mine(r.follows(elsewhere))
			r.expect(exit, order.Waiting, "")
			r.finalize()
			r.expect(exit, order.Queued, "")
		})
	}
}

func TestOneEndpointsWordReleasesNoOrder(t *testing.T) {
	runEarly(t, func(r *rig) {
		b := r.block(firstBlock+1, r.follows())
		r.showAlone(b, b.Digest)
		r.expect(exit, order.Waiting, "")
		r.agree(b)
		r.expect(exit, order.Queued, "")
	})
}

func TestATriggerIsArmedOnlyWhileItsEntryStands(t *testing.T) {
	runEarly(t, func(r *rig) {
		receipt := r.follows(stopAtFive)
		r.fall()
		r.expect(exit, order.Waiting, "")
		r.mine(receipt)
		r.fall()
		r.expect(exit, order.Queued, "")
		r.mineAt(r.Order(entry).Inclusion.Block.Number)
		r.fall()
		r.expect(exit, order.Waiting, "")
		r.mine(receipt)
		r.fall()
		r.expect(exit, order.Queued, "")
	})
}

func TestASignedOrderIsStoppedOnceItsUndoneEntryIsLost(t *testing.T) {
	for name, lose := range map[string]func(*rig, wire.Receipt){
		"cancelled": func(r *rig, _ wire.Receipt) { r.cancel(entry, wire.MayExecute) },
		"replaced":  func(r *rig, _ wire.Receipt) { r.sign(laneA, entry, order.Noop) },
		"reverted":  func(r *rig, receipt wire.Receipt) { receipt.Reverted = true; r.mine(receipt) },
	} {
		t.Run(name, func(t *testing.T) {
			runEarly(t, func(r *rig) {
				receipt := r.follows()
				r.mine(receipt)
				r.sign(laneA, exit, order.Original)
				r.mineAt(firstBlock + 1)
				r.expect(exit, order.Sent, "")
				lose(r, receipt)
				r.expect(exit, order.Sent, order.DependencyFailed)
			})
		})
	}
}

func TestAFailurePassesDownALongChainInBoundedSteps(t *testing.T) {
	run(t, func(r *rig) {
		const length = 6000
		chain := make([]ledger.Submission, length)
		for i := range chain {
			chain[i].Spec = spec(fmt.Sprint("{t}", i+1), after(fmt.Sprint("{t}", i)))
		}
		r.do(ledger.Op{Submit: chain})
		r.cancel("{t}0", wire.NeverExecutes)
		last := fmt.Sprint("{t}", length)
		if r.expect(last, order.Waiting, ""); !r.HasWork(r.now) {
			r.Fatal("nothing is left to do")
		}
		r.pass(0)
		r.expect(last, order.Failed, order.DependencyFailed)
		result := r.do(ledger.Op{Submit: []ledger.Submission{{Spec: spec("{t}late", after(last))}}}).Results[0]
		if o := result.Order.Order(); result.Status != wire.Saved || o.State != order.Failed {
			r.Fatalf("a late one is %+v", o)
		}
	})
}

func TestARevertFailsWhatFollowsOnlyOnceItIsFinal(t *testing.T) {
	run(t, func(r *rig) {
		receipt := r.follows()
		receipt.Reverted = true
		r.mine(receipt)
		r.expect(exit, order.Waiting, "")
		r.finalize()
		r.expect(exit, order.Failed, order.DependencyFailed)
	})
}

func TestAnOrderWaitsForItsEntrysNextTry(t *testing.T) {
	runEarly(t, func(r *rig) {
		r.submit(spec(entry, rearms(1)), wire.Saved)
		r.submit(spec(exit, after(entry)), wire.Saved)
		r.voidTry(entry, order.FeeLimit)
		r.expect(exit, order.Waiting, "")
		r.mine(r.sign(laneA, cmp.Or(r.Order(entry).Successor, entry), order.Original))
		r.sign(laneA, exit, order.Original)
	})
}

func TestAWaitingOrderKeepsItsTimesAndCanBeRevised(t *testing.T) {
	runEarly(t, func(r *rig) {
		at := func(d time.Duration) func(*order.Spec) { return func(s *order.Spec) { s.NotBefore = r.now.Add(d) } }
		r.submit(spec("{t}forgotten", after("{t}unknown"), at(time.Second)), wire.Saved)
		r.submit(spec("{t}revised", after("{t}unknown")), wire.Saved)
		r.submit(spec("{t}revised", after(entry), revisedOnce), wire.Saved)
		r.mine(r.follows(at(time.Minute)))
		r.expect("{t}revised", order.Queued, "")
		r.expect(exit, order.Waiting, "")
		r.pass(time.Minute)
		r.expect(exit, order.Queued, "")
		r.expect("{t}forgotten", order.Waiting, "")
		r.pass(time.Hour)
		r.expect("{t}forgotten", order.Failed, order.Expired)
		r.says(r.Order("{t}forgotten").Failure.Detail, "{t}unknown")
	})
}

func TestAnExclusiveOrderCannotFollowTwoLanes(t *testing.T) {
	runEarly(t, func(r *rig) {
		exclusive := func(s *order.Spec) { s.Exclusive = true }
		r.submit(spec("{t}earlier", exclusive), wire.Saved)
		r.mine(r.sign(laneB, "{t}earlier", order.Original), r.follows(exclusive))
		r.journal(r.write(laneA, exit, order.Original), ledger.ErrGroup)
		r.finalize()
		r.sign(laneA, exit, order.Original)
	})
}

func TestAnAdoptedEntryReleasesWhatFollowsAfterARecovery(t *testing.T) {
	run(t, func(r *rig) {
		r.submit(spec(exit, after(entry)), wire.Saved)
		r.restore()
		r.submit(spec(exit, after(entry)), wire.AlreadySaved)
		r.submit(spec(entry), wire.Recovering)
		hash := r.ranOutside(spec(entry))
		r.finalize()
		r.adopt(entry, hash, "")
		r.expect(exit, order.Waiting, "")
		r.fence()
		r.endRecovery("")
		r.sign(laneB, exit, order.Original)
	})
}

func TestAnAdoptedOrderSaysWhetherItRanWithoutItsEntry(t *testing.T) {
	for entryRan, want := range map[bool]order.Dependency{true: order.Met, false: order.OutOfTurn} {
		run(t, func(r *rig) {
			r.restore()
			r.submit(spec(exit, after(entry)), wire.Recovering)
			r.submit(spec(entry), wire.Recovering)
			if r.ranOutside(spec("another")); entryRan {
				r.ranOutside(spec(entry))
			}
			hash := r.ranOutside(spec(exit))
			r.finalize()
			if r.adopt(exit, hash, ""); r.Order(exit).Dependency != want {
				r.Errorf("when its entry ran=%t, its dependency is %d", entryRan, r.Order(exit).Dependency)
			}
			r.save()
			if found := ledger.Scan(r.disk, &wire.Request{Find: &hash}).Page(); len(found) != 1 || found[0].Spec.Key != exit {
				r.Errorf("its hash finds %v", found)
			}
		})
	}
}

func TestTokensAreRecordedFromVersion4(t *testing.T) {
	for version, want := range map[uint8]string{3: "/", 4: "desk/risk"} {
		runAt(t, version, func(r *rig) {
			for _, by := range []string{"desk", "other"} {
				r.do(ledger.Op{Submit: []ledger.Submission{{Spec: spec("a")}}, By: by})
			}
			r.sign(laneA, "a", order.Original)
			for _, by := range []string{"risk", "other"} {
				r.do(ledger.Op{Cancel: []string{"a"}, By: by})
			}
			if o := r.Order("a"); o.SubmittedBy+"/"+o.CancelledBy != want {
				r.Errorf("at version %d the order is %+v", version, o)
			}
		})
	}
}

func TestAnAttemptThatNoNodeNeedHoldIsFoundByItsHash(t *testing.T) {
	run(t, func(r *rig) {
		first := r.sent(laneA, "a")
		if r.Unmined(first.Hash) != r.Order("a") || r.Unmined(common.Hash{1}) != nil {
			r.Fatal("an unmined attempt is not found")
		}
		bump, noop := r.sign(laneA, "a", order.FeeBump), r.sign(laneA, "a", order.Noop)
		r.mine(bump)
		r.finalize()
		r.save()
		for _, hash := range []common.Hash{first.Hash, bump.Hash, noop.Hash} {
			if found := ledger.Scan(r.disk, &wire.Request{Find: &hash}).Page(); len(found) != 1 || found[0].State != order.Confirmed {
				r.Fatalf("%s leads to %+v", hash, found)
			}
		}
	})
}
