package ledger_test

import (
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

func inSet(name string) func(*order.Spec) { return func(s *order.Spec) { s.OCO = name } }

func from(lane order.LaneID) func(*order.Spec) {
	return func(s *order.Spec) { s.Signer = &lane.Signer }
}

func (r *rig) adoptAs(a wire.Adopt, refusal string) {
	r.Helper()
	result := r.step(wire.Recover{Adopt: []wire.Adopt{a}}).Resolutions[0]
	if result.Unknown {
		result.Refused = "unknown"
	}
	r.says(result.Refused, refusal)
}

// The revision that ran is lost. Its set is known from the kept order, from a replay, or from a replay that comes late.
func TestAKeyThatRanWithAnotherCallWinsItsSet(t *testing.T) {
	for _, knownFrom := range []string{"kept", "replayed", "late"} {
		t.Run(knownFrom, func(t *testing.T) {
			run(t, func(r *rig) {
				stop := spec("{a}stop", inSet("exit"))
				submitIf := func(when string, want wire.Status) {
					if when == knownFrom {
						r.submit(stop, want)
					}
				}
				r.submit(spec("{a}profit", inSet("exit")), wire.Saved)
				submitIf("kept", wire.Saved)
				r.restore()
				hash := r.ranOutside(spec("a lost revision"))
				submitIf("replayed", wire.Recovering)
				r.fence()
				r.adoptAs(wire.Adopt{Key: stop.Key, Hash: hash, OtherCall: true}, "")
				submitIf("late", wire.Conflict)
				r.endRecovery("")
				r.submit(spec("{a}profit", inSet("exit")), wire.AlreadySaved)
				r.expect("{a}profit", order.Failed, order.Superseded)
			})
		})
	}
}

// deskCalls has one call succeed from lane B, and then revert from lane A.
func (r *rig) deskCalls(specs ...*order.Spec) (reverted, succeeded common.Hash) {
	r.restore()
	first, second := outsideTx(laneB, 0, spec("trade").Call), outsideTx(laneA, 0, spec("trade").Call)
	second.Reverted = true
	r.mine(first)
	r.mine(second)
	r.finalize()
	for _, s := range specs {
		s.Call = spec("trade").Call
		r.submit(s, wire.Recovering)
	}
	return second.Hash, first.Hash
}

func TestAKeyGetsOnlyATransactionFromItsSigner(t *testing.T) {
	run(t, func(r *rig) {
		reverted, succeeded := r.deskCalls(spec("desk-a", from(laneA)), spec("desk-b", from(laneB)))
		r.adopt("desk-a", succeeded, "another address")
		r.adopt("desk-a", reverted, "")
		r.adopt("desk-b", succeeded, "")
		r.expect("desk-a", order.Failed, order.Reverted)
		r.expect("desk-b", order.Confirmed, "")
	})
}

func TestACallSentByHandFromAnotherAddressCanBeAdopted(t *testing.T) {
	run(t, func(r *rig) {
		pinned := spec("pinned", from(laneB))
		r.submit(pinned, wire.Saved)
		hash := r.ranOutside(pinned)
		r.finalize()
		r.expect("pinned", order.Waiting, "")
		r.holds(hash, "pinned")
		r.adopt("pinned", hash, "another address")
		r.adoptAs(wire.Adopt{Key: "pinned", Hash: hash, OtherCall: true}, "")
		r.submit(pinned, wire.AlreadySaved)
	})
}

// The kept revision has no set. The one that comes after the adoption has, and makes the same call.
func TestARevisionThatIsReplayedAfterTheAdoptionWinsItsSetUnlessAnotherWasNamed(t *testing.T) {
	for named, profit := range map[*uint64]order.State{nil: order.Failed, new(uint64): order.Queued} {
		run(t, func(r *rig) {
			r.submit(spec("{a}stop"), wire.Saved)
			r.restore()
			hash := r.ranOutside(spec("{a}stop"))
			r.fence()
			r.adoptAs(wire.Adopt{Key: "{a}stop", Hash: hash, Revision: named}, "")
			r.submit(spec("{a}stop", revisedOnce, inSet("exit")), wire.AlreadySaved)
			r.endRecovery("")
			if r.submit(spec("{a}profit", inSet("exit")), wire.Saved); r.Order("{a}profit").State != profit {
				r.Errorf("the other member is %s", r.Order("{a}profit").State)
			}
		})
	}
}

func TestATransactionWithoutAMarkWinsTheSetOfEachRevision(t *testing.T) {
	run(t, func(r *rig) {
		r.submit(spec("{a}profit", inSet("exit")), wire.Saved)
		r.restore()
		hash := r.ranOutside(spec("{a}stop"))
		r.submit(spec("{a}stop", inSet("exit")), wire.Recovering)
		r.submit(spec("{a}stop", revisedOnce), wire.Recovering)
		r.fence()
		r.adopt("{a}stop", hash, "")
		r.endRecovery("")
		r.submit(spec("{a}profit", inSet("exit")), wire.AlreadySaved)
		r.expect("{a}profit", order.Failed, order.Superseded)
	})
}

func TestAMistypedKeyTakesNoTransactionWithoutAFlag(t *testing.T) {
	run(t, func(r *rig) {
		r.submit(spec("kept"), wire.Saved)
		r.restore()
		kept, replayed, twin, unheard := r.ranOutside(spec("kept")), r.ranOutside(spec("replayed")), r.ranOutside(spec("replayed")), r.ranOutside(spec("unheard"))
		r.submit(spec("replayed"), wire.Recovering)
		r.finalize()
		r.adopt("kpet", kept, `"kept"`)
		r.adopt("replayed ", replayed, `"replayed"`)
		r.adopt("unheard ", unheard, "space")
		r.adopt("unheard", unheard, "")
		both := r.step(wire.Recover{Adopt: []wire.Adopt{{Key: "replayed", Hash: replayed}, {Key: "its twin", Hash: twin}, {Key: "kpet", Hash: kept, OtherCall: true}}})
		for _, got := range both.Resolutions {
			r.says(got.Refused, "")
		}
	})
}
