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

// runEarly runs a test on a chain whose orders go on as soon as their prerequisite is included.
func runEarly(t *testing.T, test func(*rig)) {
	run(t, func(r *rig) {
		r.afterIncluded(true)
		test(r)
	})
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
