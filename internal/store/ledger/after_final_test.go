package ledger_test

import (
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

func TestByDefaultAnOrderWaitsUntilItsPrerequisiteIsFinal(t *testing.T) {
	run(t, func(r *rig) {
		r.mine(r.follows())
		r.expect(exit, order.Waiting, "")
		r.journal(r.write(laneA, exit, order.Original), ledger.ErrOrder)
		r.finalize()
		r.sign(laneB, exit, order.Original)
	})
}

func TestWaitingForFinalityUsesUpNoDefaultDeadline(t *testing.T) {
	run(t, func(r *rig) {
		r.submit(spec("{t}timed", after(entry), func(s *order.Spec) { s.ExpiresAt = r.now.Add(time.Hour) }), wire.Saved)
		receipt := r.follows()
		r.mine(receipt)
		r.submit(spec("{t}late", after(entry)), wire.Saved)
		r.pass(3 * time.Hour)
		r.expect("{t}timed", order.Failed, order.Expired)
		r.says(r.Order("{t}timed").Failure.Detail, entry)
		r.finalize()
		r.pass(0)
		r.pass(59 * time.Minute)
		r.expect(exit, order.Queued, "")
		r.expect("{t}late", order.Queued, "")
		r.pass(2 * time.Minute)
		r.expect(exit, order.Failed, order.Expired)
	})
}

func TestTheDefaultDeadlineRunsAgainIfThePrerequisiteIsUndone(t *testing.T) {
	run(t, func(r *rig) {
		r.mine(r.follows())
		r.mineAt(firstBlock + 1)
		r.pass(0)
		r.pass(61 * time.Minute)
		r.expect(exit, order.Failed, order.Expired)
	})
}

func TestARaiseStopsOnlyTheDependentsThatAreUnsigned(t *testing.T) {
	runAt(t, 4, func(r *rig) {
		r.submit(spec("{t}unsigned", after(entry)), wire.Saved)
		r.mine(r.follows())
		receipt := r.sign(laneA, exit, order.Original)
		r.expect("{t}unsigned", order.Queued, "")
		r.do(ledger.Op{Raise: 5})
		r.expect("{t}unsigned", order.Waiting, "")
		r.expect(exit, order.Sent, "")
		r.sign(laneA, exit, order.FeeBump)
		r.mine(receipt)
		r.finalize()
		r.expect(exit, order.Confirmed, "")
		r.expect("{t}unsigned", order.Queued, "")
	})
}

func (r *rig) afterIncluded(on bool) {
	r.do(ledger.Op{AfterRule: &ledger.AfterRule{ChainID: 1, Included: on}})
}

// runEarly runs a test on a chain whose orders go on as soon as their prerequisite is included, and at version 4, where all do.
func runEarly(t *testing.T, test func(*rig)) {
	run(t, func(r *rig) {
		r.afterIncluded(true)
		test(r)
	})
	runAt(t, 4, test)
}

func TestAChangeOfTheRuleReachesOrdersThatAreOpen(t *testing.T) {
	run(t, func(r *rig) {
		r.mine(r.follows())
		r.afterIncluded(true)
		r.expect(exit, order.Queued, "")
		r.afterIncluded(false)
		r.expect(exit, order.Waiting, "")
	})
}

func TestWaitingForFinalityUsesUpNoDeadlineFurtherDownALine(t *testing.T) {
	run(t, func(r *rig) {
		r.submit(spec("{t}last", after("{t}third")), wire.Saved)
		r.submit(spec("{t}third", after(exit)), wire.Saved)
		r.mine(r.follows())
		r.pass(3 * time.Hour)
		r.expect("{t}last", order.Waiting, "")
		r.mineAt(firstBlock + 1)
		r.pass(0)
		r.pass(61 * time.Minute)
		r.says(r.Order(exit).Failure.Detail, entry)
		if !r.Order("{t}last").Ended() {
			r.Error("with the entry undone, the last still has no deadline")
		}
	})
}

func TestOrdersThatARevisionTiesInARingStillExpire(t *testing.T) {
	run(t, func(r *rig) {
		r.submit(spec("{t}third", after(exit)), wire.Saved)
		r.mine(r.follows())
		r.submit(spec(exit, after("{t}third"), revisedOnce), wire.Saved)
		r.pass(0)
		if r.pass(61 * time.Minute); !r.Order(exit).Ended() || !r.Order("{t}third").Ended() {
			r.Error("they wait for each other for ever")
		}
	})
}

func TestVersion4KnowsNoSettling(t *testing.T) {
	runAt(t, 4, func(r *rig) {
		r.submit(spec("{t}third", after(exit)), wire.Saved)
		r.mine(r.follows(func(s *order.Spec) { s.Signer = &laneB.Signer }))
		for _, key := range []string{exit, "{t}third"} {
			if o := r.Order(key); o.Dependency != order.Unmet || o.Deadline == 0 {
				r.Errorf("a store of version 4 would have another %+v", o)
			}
		}
	})
}
