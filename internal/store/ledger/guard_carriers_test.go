package ledger_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/internal/contracts"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

type outcomes = map[string]contracts.Outcome

func TestEachMemberEndsByItsOwnOutcome(t *testing.T) {
	runGuarded(t, func(r *guardRig) {
		keys := []string{"first", "sound", "behind", "skipped", "starved", "unreached"}
		for _, key := range keys {
			r.accept(spec(key))
		}
		r.carry(laneA, keys...)
		r.fates(outcomes{"first": contracts.Reverted, "behind": contracts.Reverted, "skipped": contracts.ConditionFalse, "starved": contracts.NotReached})
		r.include(laneA)
		r.expect("sound", order.Included, "")
		for _, key := range keys[2:] {
			r.expect(key, order.Queued, "")
			if item, _ := r.ItemThrough(r.Order(key), guardA); item.Leads != (key == "behind") {
				r.Fatalf("%s must lead: %v", key, item.Leads)
			}
		}
		r.finalize()
		r.expect("first", order.Failed, order.Reverted)
		r.expect("sound", order.Confirmed, "")
		r.expect("behind", order.Queued, "")
	})
}

func TestClientsSeeNoCarrier(t *testing.T) {
	runGuarded(t, func(r *guardRig) {
		listed := func(request wire.Request) (keys []string) {
			r.save()
			for _, o := range ledger.Scan(r.disk, &request).Orders {
				keys = append(keys, o.Order().Spec.Key)
			}
			return keys
		}
		r.accept(spec("a"))
		slot := r.carry(laneA, "a")
		shown := listed(wire.Request{List: &wire.List{Limit: 9}})
		r.include(laneA)
		r.finalize()
		shown = append(shown, listed(wire.Request{List: &wire.List{Limit: 9, State: order.Confirmed, Before: 9}})...)
		for _, event := range r.eventsAfter(0) {
			shown = append(shown, event.Key)
		}
		if !slices.Equal(shown, slices.Repeat([]string{"a"}, 6)) {
			r.Fatalf("two listings and four events show %v", shown)
		}
		carrier := r.At(slot)
		found := append(listed(wire.Request{Slots: &wire.Slots{From: slot, Limit: 9}}), listed(wire.Request{Find: &carrier.Newest().Hash})...)
		if !slices.Equal(found, []string{carrier.Spec.Key, carrier.Spec.Key}) {
			r.Fatalf("the slot and the hash lead to %v", found)
		}
	})
}

func TestACarrierIsRefusedWholeForAnyMember(t *testing.T) {
	for name, c := range map[string]struct {
		spoil func(*guardRig, *order.Manifest, []*order.Spec)
		want  error
	}{
		"cancelled":   {func(r *guardRig, _ *order.Manifest, _ []*order.Spec) { r.cancel("b", wire.NeverExecutes) }, ledger.ErrOrder},
		"revised":     {func(r *guardRig, _ *order.Manifest, _ []*order.Spec) { r.accept(spec("b", revisedOnce)) }, ledger.ErrOrder},
		"carried":     {func(r *guardRig, _ *order.Manifest, _ []*order.Spec) { r.carry(laneB, "b") }, ledger.ErrOrder},
		"twice":       {func(_ *guardRig, m *order.Manifest, _ []*order.Spec) { m.Members[1].Order = m.Members[0].Order }, ledger.ErrGroup},
		"one ticket":  {func(_ *guardRig, m *order.Manifest, _ []*order.Spec) { m.Members[1].Tickets = m.Members[0].Tickets }, ledger.ErrTicket},
		"a false set": {func(_ *guardRig, m *order.Manifest, _ []*order.Spec) { m.Members[1].Tickets.Set.Series = 1 }, ledger.ErrTicket},
		"other bytes": {func(_ *guardRig, _ *order.Manifest, specs []*order.Spec) { specs[1] = spec("b", calling(spec("c"))) }, ledger.ErrCall},
	} {
		t.Run(name, func(t *testing.T) {
			runGuarded(t, func(r *guardRig) {
				r.accept(spec("a"), spec("b"))
				m, specs := r.manifest(laneA, guardA, "a", "b")
				c.spoil(r, m, specs)
				out := r.offerCarrier(laneA, m, specs)
				r.refuses(out.Refusal, c.want)
				if name != "other bytes" && *out.Member != 1 {
					r.Fatalf("it blames member %d", *out.Member)
				}
				r.expect("a", order.Queued, "")
				if slot := r.carry(laneA, "a"); slot.Nonce != 0 {
					r.Fatal("the refused carrier took a nonce")
				}
			})
		})
	}
}

func TestAHistoryThatWentBackGivesOtherTickets(t *testing.T) {
	given := map[order.Ticket]bool{}
	for term := range uint64(2) {
		r := newGuardRig(newRig(t, ledger.Format, false))
		r.do(ledger.Op{Raise: ledger.Format, MarkSecret: lostSecret})
		r.accept(spec("a"), spec("b"))
		m, specs := r.manifest(laneA, guardA, "a")
		r.do(ledger.Op{Term: 1 + term})
		r.refuses(r.offerCarrier(laneA, m, specs).Refusal, ledger.ErrTicket)
		r.carry(laneA, "a")
		r.carry(laneB, "b")
		given[r.Order("a").Ticket], given[r.Order("b").Ticket] = true, true
	}
	if len(given) != 4 {
		t.Fatalf("four orders got %v", given)
	}
}

func TestACancelledMemberCostsTheOthersOnlyANewCarrier(t *testing.T) {
	runGuarded(t, func(r *guardRig) {
		r.accept(spec("a"), spec("b", func(s *order.Spec) { s.NoRearm = true }))
		slot := r.carry(laneA, "a", "b")
		r.cancel("a", wire.MayExecute)
		r.refuses(r.replace(slot, order.FeeBump), ledger.ErrStopped)
		r.refuses(r.replace(slot, order.Noop), nil)
		r.include(laneA)
		r.carry(laneB, "b")
		r.include(laneB)
		r.finalize()
		r.expect("a", order.Failed, order.Cancelled)
		r.expect("b", order.Confirmed, "")
	})
}

func TestACarrierIsStoppedOnlyByItsLastExpiry(t *testing.T) {
	runGuarded(t, func(r *guardRig) {
		within := func(d time.Duration) func(*order.Spec) { return func(s *order.Spec) { s.ExpiresAt = r.now.Add(d) } }
		r.accept(spec("a", within(time.Second)), spec("b", within(3*time.Second)))
		slot := r.carry(laneA, "a", "b")
		r.pass(2 * time.Second)
		r.refuses(r.replace(slot, order.FeeBump), nil)
		r.pass(2 * time.Second)
		r.refuses(r.replace(slot, order.FeeBump), ledger.ErrStopped)
	})
}

func TestAStuckCarriersMembersGoOnOnlyThroughItsGuard(t *testing.T) {
	runGuarded(t, func(r *guardRig) {
		r.accept(spec("a"), spec("single", once))
		r.do(ledger.Op{Stuck: []order.ID{r.At(r.carry(laneA, "a", "single")).ID}})
		r.expect("single", order.Sent, "")
		r.refuses(r.try(laneB, noGuard, "a"), ledger.ErrGroup)
		r.refuses(r.try(laneB, guardB, "a"), ledger.ErrGroup)
		r.do(ledger.Op{Stuck: []order.ID{r.At(r.carry(laneB, "a")).ID}})
		r.expect("a", order.Sent, "")
		r.include(laneB)
		r.finalize()
		r.expect("a", order.Confirmed, "")
		r.include(laneA)
		r.finalize()
		r.expect("single", order.Confirmed, "")
		r.says(r.Chain(1).Halt, "")
	})
}

func TestNoopsOfItsCarriersEndAnOrder(t *testing.T) {
	runGuarded(t, func(r *guardRig) {
		r.accept(spec("a"))
		for range order.DefaultRearm + 1 {
			r.refuses(r.replace(r.carry(laneA, "a"), order.Noop), nil)
			r.include(laneA)
		}
		r.expect("a", order.Included, "")
		r.finalize()
		r.expect("a", order.Failed, order.Unincludable)
	})
}

func TestASkippedStopTrailsAtOnceAndReportsTheRevisionThatRan(t *testing.T) {
	runGuarded(t, func(r *guardRig) {
		refused, newer := spec("stop", stopAtFive, revisedOnce), spec("stop", stopAtFive, revision(2))
		r.accept(spec("stop", stopAtFive))
		r.fall()
		slot := r.carry(laneA, "stop")
		r.submit(refused, wire.TooLate)
		r.fates(outcomes{"stop": contracts.ConditionFalse})
		r.include(laneA)
		r.expect("stop", order.Waiting, "")
		r.submit(refused, wire.TooLate)
		r.accept(newer)
		r.cancel("stop", wire.MayExecute)
		r.submit(spec("stop", revision(3)), wire.TooLate)
		r.reorg(1)
		r.fates(nil)
		r.include(laneA)
		r.submit(newer, wire.AlreadySaved)
		r.finalize()
		r.expectRan("stop", 0, r.At(slot).Newest().Hash)
	})
}

func TestSkipsCostNoTryAndTheirRecordIsBounded(t *testing.T) {
	runGuarded(t, func(r *guardRig) {
		const skips = 50
		r.accept(spec("a", r.lastsADay))
		r.fates(outcomes{"a": contracts.ConditionFalse})
		for range skips {
			r.carry(laneA, "a")
			r.include(laneA)
			r.finalize()
			r.pass(10 * time.Minute)
		}
		if o := r.Order("a"); len(o.Tries) >= 40 || o.TriesBefore() != skips || o.PaidBefore() != *uint256.NewInt(skips * guardedFee) {
			r.Fatalf("it lists %d tries of %d, which paid %v", len(o.Tries), o.TriesBefore(), o.PaidBefore())
		}
		for range 100 {
			_ = r.try(laneA, guardA, "a") // It is refused while the order rests.
			r.include(laneA)
			r.pass(200 * time.Millisecond)
		}
		if carriers := r.lane(laneA).Next - skips; carriers < 8 || carriers > 10 {
			r.Fatalf("it paid for %d carriers in 100 blocks", carriers)
		}
	})
}

func TestSharesFollowGasAndPassNoMaxFee(t *testing.T) {
	runGuarded(t, func(r *guardRig) {
		r.accept(spec("a"), spec("a much longer call"), spec("c", func(s *order.Spec) { s.MaxFee.SetUint64(500) }))
		slot := r.carry(laneA, "a", "a much longer call", "c")
		r.include(laneA)
		fee := func(key string) uint64 { return r.Order(key).Inclusion.Fee.Uint64() }
		small, large, unshared := fee("a"), fee("a much longer call"), r.At(slot).Inclusion.Unshared.Uint64()
		if small >= large || fee("c") != 500 || small+large+500+unshared != guardedFee {
			r.Fatalf("the shares are %d, %d and %d, and the carrier's own is %d", small, large, fee("c"), unshared)
		}
	})
}

func acceptedGuarded(s *order.Spec) { s.Guarded = true }

func TestAGuardedBracketWaitsForNoFinality(t *testing.T) {
	runGuarded(t, func(r *guardRig) {
		r.accept(spec("{t}entry"), spec("{t}stop", after("{t}entry"), oco, acceptedGuarded), spec("{t}profit", after("{t}entry"), oco, acceptedGuarded))
		r.carry(laneA, "{t}entry")
		r.include(laneA)
		r.refuses(r.try(laneA, noGuard, "{t}stop"), ledger.ErrGroup)
		r.refuses(r.try(laneB, guardB, "{t}stop"), ledger.ErrGroup)
		r.carry(laneB, "{t}stop")
		r.refuses(r.try(laneA, guardA, "{t}profit"), ledger.ErrGroup)
		r.fates(outcomes{"{t}stop": contracts.Reverted})
		r.include(laneB)
		r.carry(laneB, "{t}profit")
		r.reorg(2)
		r.fates(nil)
		r.include(laneB, laneA, laneB)
		r.finalize()
		r.expect("{t}profit", order.Confirmed, "")
		r.expect("{t}stop", order.Failed, order.Superseded)
	})
}

func TestGuardedExclusiveOrdersKeepTheirTurnsThroughAReorg(t *testing.T) {
	runGuarded(t, func(r *guardRig) {
		keys := []string{"{t}a", "{t}b", "{t}c"}
		r.accept(spec(keys[0], exclusive), spec(keys[1], exclusive), spec(keys[2], exclusive))
		r.carry(laneA, keys[0])
		r.refuses(r.try(laneB, guardA, keys[1]), ledger.ErrGroup)
		r.include(laneA)
		r.refuses(r.try(laneA, noGuard, keys[1]), ledger.ErrGroup)
		r.carry(laneB, keys[1])
		r.reorg(1)
		r.fates(outcomes{keys[0]: contracts.ConditionFalse})
		r.include(laneB, laneA)
		r.fates(nil)
		for i, key := range keys {
			for _, later := range keys[i+1:] {
				r.refuses(r.try(laneB, guardA, later), ledger.ErrGroup)
			}
			r.carry(laneB, key)
			r.include(laneB)
		}
		if !slices.Equal(r.head().ran, keys) {
			r.Fatalf("they ran as %v", r.head().ran)
		}
	})
}

func TestATicketThatNoSuccessOfOursHasUsedHaltsTheChain(t *testing.T) {
	runGuarded(t, func(r *guardRig) {
		r.accept(spec("a", once))
		r.carry(laneA, "a")
		r.include()
		r.head().used[usedTicket{guardA, contracts.Ticket(r.Order("a").Ticket)}] = true
		r.include(laneA)
		r.finalize()
		r.says(r.Chain(1).Halt, "ticket of order a")
		r.cancel("a", wire.MayExecute)
	})
}

func TestAReceiptWithoutRecordsIsNotFollowed(t *testing.T) {
	runGuarded(t, func(r *guardRig) {
		r.accept(spec("a"))
		r.carry(laneA, "a")
		r.mine(wire.Receipt{Signer: laneA.Signer, Hash: r.Order("a").Newest().Hash})
		r.expect("a", order.Sent, "")
		r.says(r.Chain(1).Halt, "lacks the guard's logs")
		r.include(laneA)
		r.expect("a", order.Included, "")
	})
}

func TestARecoveryFindsLostMembersByTheirMarks(t *testing.T) {
	runGuarded(t, func(r *guardRig) {
		lost := newGuardRig(newRig(t, ledger.Format, false))
		lost.do(ledger.Op{Raise: ledger.Format, MarkSecret: lostSecret})
		for _, history := range []*guardRig{r, lost} {
			history.accept(spec("kept"))
			history.carry(laneA, "kept")
		}
		lost.do(ledger.Op{Stuck: []order.ID{lost.Order("kept").Seat.Carrier}})
		lost.accept(spec("first"), spec("{t}ran", oco), spec("behind"), spec("skipped"))
		slot := lost.carry(laneB, "first", "kept", "{t}ran", "behind", "skipped")
		r.signed[slot] = lost.signed[slot]
		r.restore()
		r.cancel("kept", wire.MayExecute)
		r.fates(outcomes{"first": contracts.Reverted, "behind": contracts.Reverted, "skipped": contracts.ConditionFalse})
		r.include(laneB, laneA)
		r.fenceAndResume()
		r.submit(spec("first"), wire.AlreadySaved)
		r.accept(spec("behind"), spec("skipped"), spec("{t}rival", oco))
		r.submit(spec("{t}ran", oco), wire.AlreadySaved)
		r.expectRan("kept", 0, r.signed[slot][0].hash)
		r.expectRan("{t}ran", 0, r.signed[slot][0].hash)
		r.expect("first", order.Failed, order.Reverted)
		r.expect("{t}rival", order.Failed, order.Superseded)
		r.expect("behind", order.Queued, "")
		r.says(r.Chain(1).Halt, "")
	})
}

func TestALaterTryDoesNotCountAgainstAnEarlierNoop(t *testing.T) {
	runGuarded(t, func(r *guardRig) {
		r.accept(spec("a", rearms(1)))
		r.refuses(r.replace(r.carry(laneA, "a"), order.Noop), nil)
		r.include(laneA)
		r.carry(laneA, "a")
		r.finalize()
		r.fates(outcomes{"a": contracts.ConditionFalse})
		r.include(laneA)
		r.expect("a", order.Queued, "")
	})
}

func TestAMemberThatAReorgSkipsWaitsForTheCallsThatItsCheckSaw(t *testing.T) {
	runGuarded(t, func(r *guardRig) {
		r.accept(spec("{t}open"), spec("{t}close"))
		r.carry(laneA, "{t}open")
		r.include(laneA)
		r.carry(laneB, "{t}close")
		r.reorg(1)
		r.include()
		r.fates(outcomes{"{t}close": contracts.ConditionFalse})
		r.include(laneB)
		if awaited := r.Forerunners(r.Order("{t}close"), r.Chain(1).Cursor.Number); len(awaited) != 1 || awaited[0].Order != r.Order("{t}open").ID {
			r.Fatalf("a false check would wait for %v", awaited)
		}
	})
}

func TestTheReorgOfAFinalBlockCorrectsAMembersEnd(t *testing.T) {
	runGuarded(t, func(r *guardRig) {
		r.accept(spec("ran"), spec("skipped"))
		r.carry(laneA, "ran", "skipped")
		r.fates(outcomes{"skipped": contracts.ConditionFalse})
		r.include(laneA)
		r.finalize()
		r.reorg(1)
		r.fates(outcomes{"ran": contracts.Reverted})
		r.forkFinal(r.block(firstBlock+1, r.grow(func(txs []signedTx) signedTx { return txs[0] }, laneA)...))
		r.finalize()
		r.expect("ran", order.Failed, order.Reverted)
		r.expect("skipped", order.Confirmed, "")
		r.says(r.Chain(1).Halt, "")
	})
}

func TestACallThatAPostconditionUndoesCountsAsARevert(t *testing.T) {
	runGuarded(t, func(r *guardRig) {
		r.accept(spec("first"), spec("behind"))
		r.fates(outcomes{"first": contracts.PostconditionFalse, "behind": contracts.PostconditionUnread})
		r.carry(laneA, "first", "behind")
		r.include(laneA)
		if item, _ := r.ItemThrough(r.Order("behind"), guardA); !item.Leads {
			r.Fatal("it could be undone behind others for ever")
		}
		r.carry(laneA, "behind")
		r.include(laneA)
		r.finalize()
		r.expect("first", order.Failed, order.PreconditionFailed)
		r.expect("behind", order.Failed, order.PreconditionFailed)
	})
}

func TestAnOpenerWaitsForVersion8AndNoStatedLimitIsRaised(t *testing.T) {
	for _, c := range []struct {
		version  uint8
		opened   bool
		gasLimit uint64
		raise    uint64
		want     error
	}{
		{7, false, 0, 0, nil},
		{7, false, 0, 1, ledger.ErrCall},
		{7, true, 0, 0, ledger.ErrOrder},
		{8, true, 0, 1, nil},
		{8, true, 0, 1 << 40, ledger.ErrCall},
		{8, true, 100, 0, nil},
		{8, true, 100, 1, ledger.ErrCall},
	} {
		r := newGuardRig(newRig(t, c.version, false))
		r.do(ledger.Op{Raise: c.version, MarkSecret: lostSecret})
		r.do(ledger.Op{Term: 1})
		r.accept(spec("a", func(s *order.Spec) { s.GasLimit = c.gasLimit }))
		m, specs := r.manifest(laneA, guardA, "a")
		m.Opened, m.Members[0].Raise = c.opened, c.raise
		if refusal := r.offerCarrier(laneA, m, specs).Refusal; !errors.Is(refusal, c.want) {
			t.Errorf("%+v is answered %v", c, refusal)
		}
	}
}
