package ledger_test

import (
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// refuseRevision leaves an order unsigned, after a try for which a revision came too late.
func (r *rig) refuseRevision(key string, number uint64) {
	r.submit(spec(key), wire.Saved)
	_, noop := r.giveUp(key, order.FeeLimit)
	r.submit(spec(key, revision(number)), wire.TooLate)
	r.mine(noop)
	r.finalize()
	r.expect(key, order.Queued, "")
}

func TestARevisionThatWasTooLateStaysSo(t *testing.T) {
	run(t, func(r *rig) {
		r.refuseRevision("a", 2)
		r.submit(spec("a", revision(2)), wire.TooLate)
		r.submit(spec("a", revision(1)), wire.TooLate)
		r.submit(spec("a"), wire.AlreadySaved)
		r.submit(spec("a", revision(3)), wire.Saved)
		r.submit(spec("a", revision(2)), wire.StaleRevision)
	})
	runAt(t, 6, func(r *rig) {
		r.refuseRevision("a", 2)
		r.submit(spec("a", revision(2)), wire.Saved)
	})
}

func TestAForbiddenRevisionBarsNoOther(t *testing.T) {
	run(t, func(r *rig) {
		forbidden := func(number uint64, want wire.Status) {
			op := ledger.Op{Submit: []ledger.Submission{{Spec: spec("a", revision(number)), Refusal: wire.Forbidden}}}
			if got := r.do(op).Results[0].Status; got != want {
				r.Errorf("revision %d: status %d, want %d", number, got, want)
			}
		}
		r.submit(spec("a"), wire.Saved)
		_, noop := r.giveUp("a", order.FeeLimit)
		r.submit(spec("a", revision(1)), wire.TooLate)
		forbidden(1, wire.TooLate)
		forbidden(9, wire.Forbidden)
		r.mine(noop)
		r.finalize()
		r.submit(spec("a", revision(2)), wire.Saved)
	})
}

// Its client never heard the refusal, and so replays it.
func TestARecoveryAwaitsNoRevisionThatWasTooLate(t *testing.T) {
	run(t, func(r *rig) {
		r.refuseRevision("a", 1)
		r.restore()
		r.submit(spec("a", revision(1)), wire.Recovering)
		r.submit(spec("a"), wire.AlreadySaved)
		r.fenceAndResume()
		r.expect("a", order.Queued, "")
		r.submit(spec("a", revision(1)), wire.TooLate)
	})
}

func TestARevisionThatHadExpiredStaysSoWhileTheTimeIsDisputed(t *testing.T) {
	run(t, func(r *rig) {
		r.submit(spec("stop", stopAtFive), wire.Saved)
		late := spec("stop", stopAtFive, revision(2), func(s *order.Spec) { s.ExpiresAt = r.now.Add(-time.Second) })
		r.submit(late, wire.AlreadyExpired)
		r.submit(spec("stop", stopAtFive, revision(1)), wire.Saved)
		delayed := ledger.Op{Submit: []ledger.Submission{{Spec: late}}}
		r.Apply(r.Applied()+1, &ledger.Command{Time: r.now, Margin: order.Margin{Disputed: true}, Ops: []ledger.Op{delayed}})
		r.pass(time.Second)
		r.expect("stop", order.Waiting, "")
		r.submit(spec("stop", stopAtFive, revision(2)), wire.Saved)
	})
}

// Bug 440.
func TestARevisionHasNoVerdictWhileATryOutlastsARecovery(t *testing.T) {
	r := newRig(t, ledger.Format, false)
	r.submit(spec("a"), wire.Saved)
	_, noop := r.giveUp("a", order.FeeLimit)
	r.restore()
	r.finalize()
	r.step(wire.Recover{Fence: true})
	for r.lane(laneA).Next < r.lane(laneA).Fence {
		write := r.fenceWrite(laneA)
		receipt := r.withMark(write, order.Name{}, order.Call{})
		r.journal(write, nil)
		r.mine(receipt)
	}
	r.finalize()
	r.says(r.step(wire.Recover{Resume: true, Lanes: fencedLanes[:1], AcceptUnwatched: true}).Refused, "")
	r.submit(spec("a", revisedOnce), wire.Recovering)
	r.mine(noop)
	r.finalize()
	r.expect("a", order.Waiting, "")
	r.submit(spec("a", revisedOnce), wire.Saved)
	r.expect("a", order.Queued, "")
}
