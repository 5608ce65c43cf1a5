package ledger_test

import (
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

const stopKey = "{t}stop"

// loseRevisionOutOfSet brings a recovery to its end, where the set is won that a lost revision took the stop out of.
func (r *rig) loseRevisionOutOfSet(ownSlot bool) {
	take := spec("{t}take", oco)
	r.submit(spec(stopKey, oco), wire.Saved)
	r.submit(take, wire.Saved)
	if ownSlot { // It wins before anybody has replayed.
		receipt := r.sign(laneA, take.Key, order.Original)
		r.restore()
		r.mine(receipt)
		r.fence()
	} else {
		r.restore()
		hash := r.ranOutside(take)
		r.fence()
		r.adopt(take.Key, hash, "")
	}
	r.submit(spec(stopKey, revisedOnce), wire.Recovering)
	r.endRecovery(stopKey)
}

func (r *rig) endRecoveryWith(choice wire.Revised) {
	r.Helper()
	r.says(r.step(wire.Recover{Resume: true, Revised: choice}).Refused, "")
}

func TestAStopThatALostRevisionTookOutOfItsSetIsNotSuperseded(t *testing.T) {
	for _, ownSlot := range []bool{false, true} {
		runAt(t, 5, func(r *rig) {
			r.loseRevisionOutOfSet(ownSlot)
			r.endRecoveryWith(wire.KeepRevised)
			r.submit(spec(stopKey, revisedOnce), wire.Saved)
			r.sign(laneA, stopKey, order.Original)
		})
	}
}

func TestOnlyItsRevisionTakesAStopOutOfASetThatIsWon(t *testing.T) {
	for name, end := range map[string]func(*rig){
		"it came too late": func(r *rig) { r.endRecoveryWith(wire.FailRevised) },
		"cancelled":        func(r *rig) { r.cancel(stopKey, wire.MayExecute); r.endRecoveryWith(wire.KeepRevised) },
		"released":         func(r *rig) { r.endRecoveryWith(wire.KeepRevised); r.step(wire.Recover{Release: new("")}) },
	} {
		t.Run(name, func(t *testing.T) {
			runAt(t, 5, func(r *rig) {
				r.loseRevisionOutOfSet(false)
				end(r)
				r.expect(stopKey, order.Failed, order.Superseded)
				r.submit(spec(stopKey, revisedOnce), wire.TooLate)
			})
		})
	}
}

func TestADefaultDeadlineThatALostRevisionPutOffEndsNothing(t *testing.T) {
	runAt(t, 5, func(r *rig) {
		longer := func(s *order.Spec) { s.Revision, s.ExpiresAt = 1, r.now.Add(24*time.Hour) }
		revised := spec("revised", longer)
		r.submit(spec("revised"), wire.Saved)
		r.submit(spec("released"), wire.Saved)
		r.restore()
		r.submit(revised, wire.Recovering)
		r.submit(spec("released", longer), wire.Recovering)
		r.pass(2 * time.Hour)
		r.fence()
		r.endRecovery("")
		r.submit(revised, wire.Saved)
		r.expect("revised", order.Queued, "")
		r.step(wire.Recover{Release: new("")})
		r.expect("released", order.Failed, order.Expired)
	})
}

func TestAnExpiryThatALostRevisionPutOffEndsNothing(t *testing.T) {
	for _, then := range []string{"the revision", "the old terms", "nothing"} {
		runAt(t, 5, func(r *rig) {
			kept := spec("stop", func(s *order.Spec) { s.ExpiresAt = r.now.Add(9 * time.Second) })
			revised := spec("stop", revisedOnce, func(s *order.Spec) { s.ExpiresAt = r.now.Add(24 * time.Hour) })
			r.submit(kept, wire.Saved)
			r.restore()
			r.submit(revised, wire.Recovering)
			r.pass(time.Minute)
			r.fence()
			r.endRecovery("")
			switch r.pass(time.Second); then {
			case "the revision":
				r.submit(revised, wire.Saved)
				r.pass(time.Hour)
				r.expect("stop", order.Queued, "")
				return
			case "the old terms":
				r.submit(kept, wire.AlreadySaved)
			default:
				r.pass(11 * time.Minute)
			}
			r.expect("stop", order.Failed, order.Expired)
		})
	}
}

func TestTheOperatorSaysWhichRevisionsSetIsWon(t *testing.T) {
	for name, c := range map[string]struct {
		adoption wire.Adopt
		won      [2]bool
	}{
		"the first":  {wire.Adopt{Revision: new(uint64(0))}, [2]bool{true, false}},
		"the second": {wire.Adopt{Revision: new(uint64(1))}, [2]bool{false, true}},
		"either":     {wire.Adopt{AnyRevision: true}, [2]bool{true, true}},
	} {
		t.Run(name, func(t *testing.T) {
			runAt(t, 5, func(r *rig) {
				sets := []string{"old", "new"}
				for _, set := range sets {
					r.submit(spec("{a}"+set, inSet(set)), wire.Saved)
				}
				r.restore()
				hash := r.ranOutside(spec("{a}stop"))
				r.submit(spec("{a}stop", inSet("old")), wire.Recovering)
				r.submit(spec("{a}stop", inSet("new"), revisedOnce), wire.Recovering)
				r.fence()
				r.adopt("{a}stop", hash, "--revision")
				r.adoptAs(wire.Adopt{Key: "{a}stop", Hash: hash, Revision: new(uint64(2))}, "no revision 2")
				c.adoption.Key, c.adoption.Hash = "{a}stop", hash
				r.adoptAs(c.adoption, "")
				r.endRecovery("")
				for i, set := range sets {
					if o := r.Order("{a}" + set); (o.State == order.Failed) != c.won[i] {
						r.Errorf("the member of %s is %s", set, o.State)
					}
				}
			})
		})
	}
}

// The disks held a signature that the lost history never committed. That history ran the key on another lane.
func TestAKeyThatRanInAnotherSlotCanBeAdopted(t *testing.T) {
	for _, failedFirst := range []bool{false, true} {
		runAt(t, 5, func(r *rig) {
			s := spec("moved")
			r.submit(s, wire.Saved)
			r.sign(laneB, "moved", order.Original)
			loseSlot := func() {
				r.mine(outsideTx(laneB, 0, spec("other").Call))
				r.finalize()
				r.expect("moved", order.Failed, order.NonceTaken)
			}
			if failedFirst {
				loseSlot()
			}
			r.restore()
			hash := r.ranOutside(s)
			if failedFirst {
				r.submit(s, wire.AlreadySaved)
			} else {
				loseSlot()
			}
			r.fence()
			r.adopt("moved", hash, "")
			r.expect("moved", order.Confirmed, "")
		})
	}
}

// Kestrel signs a no-op only for a slot that it has opened, and the witnesses know how far it had come.
func TestASelfSendPastTheLostJournalKeepsItsLaneHalted(t *testing.T) {
	for reached, halted := range map[order.Nonce]bool{0: true, 1: false} {
		runAt(t, 5, func(r *rig) {
			r.restore()
			r.step(wire.Recover{Lost: &wire.Commit{Index: 900, Starts: []order.Slot{{Lane: laneA}}, Reached: []order.Slot{{Lane: laneA, Nonce: reached}}}})
			r.mine(outsideTx(laneA, 0, order.Call{To: laneA.Signer}))
			r.fence()
			if r.endRecovery(""); (r.lane(laneA).Halt != "") != halted {
				r.Errorf("the lost journal reached nonce %d, and the lane's halt is %q", reached, r.lane(laneA).Halt)
			}
		})
	}
}
