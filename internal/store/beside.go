package store

import (
	"sync"

	"github.com/kestrel-perps/kestrel/internal/store/dispatch"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
)

// changesPerHandover are worth waking a second thread.
const changesPerHandover = 128

// applyBeside applies a leader's command. If that is large, the dispatcher absorbs its changes on another goroutine
// while the ledger goes on. The result is the same as in turn, since neither touches what the other changes.
func applyBeside(state *ledger.Ledger, leader *dispatch.Leader, index uint64, command *ledger.Command, clock func() dispatch.Clock) ([]ledger.Outcome, []ledger.Change) {
	type step struct {
		outcomes []ledger.Outcome
		changes  []ledger.Change
	}
	var steps chan step
	var absorbing sync.WaitGroup
	handed := 0
	outcomes, changes := state.ApplyInSteps(index, command, func(outcomes []ledger.Outcome, changes []ledger.Change) {
		if len(changes) < handed+changesPerHandover {
			return
		}
		if steps == nil {
			steps = make(chan step, len(command.Ops))
			now := clock()
			absorbing.Go(func() {
				for next := range steps {
					leader.Absorb(next.outcomes, next.changes, now)
				}
			})
		}
		handed = len(changes)
		steps <- step{outcomes, changes}
	})
	if steps != nil {
		close(steps)
		absorbing.Wait()
	}
	return outcomes, changes
}
