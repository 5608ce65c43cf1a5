package store

import (
	"sync"

	"github.com/kestrel-perps/kestrel/internal/store/dispatch"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/store/replica"
)

// The ledger's one thread limits a shard's rate, so a busy store does what it can beside it. So many changes, or bytes of
// an entry, are worth waking another.
const (
	changesPerHandover = 128
	bytesPerHandover   = 32 << 10
	// stepsAhead is how far a firing may run ahead of the dispatcher.
	stepsAhead = 64
)

// applyDecoded applies entries that this node did not propose. It decodes the large ones all at once, and proves each
// while the one before is applied.
func (s *store) applyDecoded(entries []replica.Entry) error {
	large := func(i int) bool { return i < len(entries) && len(entries[i].Data) >= bytesPerHandover }
	commands, errs := make([]*ledger.Command, len(entries)), make([]error, len(entries))
	var beside sync.WaitGroup
	for i, entry := range entries {
		if decode := func() { commands[i], errs[i] = ledger.Decode(entry.Data) }; len(entries) > 1 && large(i) {
			beside.Go(decode)
		} else {
			decode()
		}
	}
	for i, entry := range entries {
		beside.Wait()
		if errs[i] != nil {
			return errs[i]
		}
		if large(i+1) && errs[i+1] == nil {
			s.mu.Lock()
			prove := s.ledger.Prove(commands[i+1])
			s.mu.Unlock()
			beside.Go(prove)
		}
		s.apply(entry, commands[i])
	}
	return nil
}

// applyBeside applies a leader's command. If that is large, the dispatcher absorbs its changes on another goroutine
// while the ledger goes on. The result is the same as in turn, since neither touches what the other changes. Its events
// and its checksum are then written up on a third, while the dispatcher goes on.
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
			steps = make(chan step, len(command.Ops)+stepsAhead)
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
	if writeUp := state.WriteUp(); len(changes) >= changesPerHandover {
		go writeUp()
	} else {
		writeUp()
	}
	if steps != nil {
		close(steps)
		absorbing.Wait()
	}
	return outcomes, changes
}
