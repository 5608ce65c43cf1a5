package ledger_test

import (
	"slices"
	"testing"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// undo makes a receipt final, and has a fork undo it. It returns the last event before that.
func (r *rig) undo(receipt wire.Receipt) (cursor uint64) {
	r.mine(receipt)
	r.finalize()
	cursor = r.LastEvent()
	r.forkFinal(r.block(firstBlock + 1))
	return cursor
}

func TestAnOrderWhoseFinalBlockWasUndoneIsNotConfirmed(t *testing.T) {
	run(t, func(r *rig) {
		cursor := r.undo(r.sent(laneA, "k"))
		r.mine(r.sign(laneA, "k", order.Noop))
		if keys := r.Undone(laneA); !slices.Equal(keys, []string{"k"}) || !r.Order("k").Amends.Undone || r.LastEvent() != cursor {
			r.Fatalf("it names %q", keys)
		}
		r.finalize()
		r.expect("k", order.Failed, order.Unincludable)
		if r.LastEvent() != cursor+1 || r.Undone(laneA) != nil || r.Order("k").Amends != nil || r.Counts()[order.Confirmed] != 0 {
			r.Errorf("after %d events it is %+v", r.LastEvent()-cursor, r.Order("k"))
		}
	})
}

func TestAnUndoneOrderThatEndsAsBeforeOnlyShowsItsNewBlock(t *testing.T) {
	run(t, func(r *rig) {
		call := r.sent(laneA, "k")
		cursor := r.undo(call)
		r.mine(r.sign(laneA, "k", order.Noop))
		r.mineAt(firstBlock + 2) // The no-op is undone in its turn.
		r.mine(call)
		r.finalize()
		if r.expect("k", order.Confirmed, ""); r.LastEvent() != cursor || r.Order("k").Inclusion.Block != r.Chain(1).Cursor {
			r.Errorf("after %d events it is %+v", r.LastEvent()-cursor, r.Order("k"))
		}
	})
}

func TestAFailedOrderWhoseCallRunsInTheNewForkConfirms(t *testing.T) {
	run(t, func(r *rig) {
		r.submit(spec(stopKey, oco, rearms(1)), wire.Saved)
		r.submit(spec("{t}take", oco), wire.Saved)
		call, noop := r.giveUp(stopKey, order.FeeLimit)
		r.undo(noop)
		r.mine(call)
		r.finalize()
		r.expect(stopKey, order.Confirmed, "")
		r.expect("{t}take", order.Failed, order.Superseded)
		r.expect(order.SuccessorKey(stopKey), order.Failed, order.Superseded)
		r.cancel(stopKey, wire.Executed)
	})
}

func TestAnOrderFailsWithAPrerequisiteThatEndsAgainAsFailed(t *testing.T) {
	run(t, func(r *rig) {
		r.submit(spec("{t}sound", after("{t}other")), wire.Saved)
		r.mine(r.sent(laneB, "{t}other"))
		r.mine(r.follows())
		r.finalize()
		r.expect(exit, order.Queued, "")
		r.forkFinal(r.block(firstBlock + 2))
		r.mine(r.sign(laneA, entry, order.Noop))
		r.finalize()
		r.expect(exit, order.Failed, order.DependencyFailed)
		r.expect("{t}sound", order.Queued, "")
	})
}
