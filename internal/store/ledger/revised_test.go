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
		run(t, func(r *rig) {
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
			run(t, func(r *rig) {
				r.loseRevisionOutOfSet(false)
				end(r)
				r.expect(stopKey, order.Failed, order.Superseded)
				r.submit(spec(stopKey, revisedOnce), wire.TooLate)
			})
		})
	}
}

func TestADefaultDeadlineThatALostRevisionPutOffEndsNothing(t *testing.T) {
	run(t, func(r *rig) {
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
