package dispatch

import "iter"

// Holdups yields each chain's ID and what its queue waits for, for a benchmark's trace.
func (l *Leader) Holdups() iter.Seq2[uint64, string] {
	return func(yield func(uint64, string) bool) {
		for _, c := range l.chains {
			holdup := "a new leader's look at the chain"
			if l.trusted() && l.covered(c) && c.compared {
				holdup = l.schedule.Holdup(c.queue)
			}
			if !yield(c.state.ID, holdup) {
				return
			}
		}
	}
}
