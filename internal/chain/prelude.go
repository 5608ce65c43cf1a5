package chain

import (
	"slices"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// Prelude is unmined calls that might make a failed check pass. The call that failed is run before them, and again after each,
// since only some of them may be mined.
type Prelude struct {
	Calls []Query
	// Condition is the one that the failed call reads, or nil if that is the order's own.
	Condition *order.Condition
	// Start is the next block's timestamp.
	Start uint64
}

// Outcome is how one call ended.
type Outcome struct {
	Succeeded bool
	// Result is what it returned, and Error what the node says of its failure.
	Result, Error string
}

// Sequence returns what to run for a query that has a Prelude.
func (q *Query) Sequence() []Query {
	failed := Query{From: q.From, Call: q.Call, Gas: q.Gas}
	calls := []Query{failed}
	for _, call := range q.Prelude.Calls {
		calls = append(calls, call, failed)
	}
	return calls
}

// MayMend takes the outcomes of a Sequence. It is false only if every call of the prelude ran, and the failure was there throughout
// without the least change. One that does not run shows nothing of what it would do.
func (p *Prelude) MayMend(outcomes []Outcome) bool {
	if len(outcomes) != 2*len(p.Calls)+1 || !p.fails(outcomes[0]) {
		return true
	}
	for pair := range slices.Chunk(outcomes[1:], 2) {
		if !pair[0].Succeeded || pair[1] != outcomes[0] {
			return true
		}
	}
	return false
}

func (p *Prelude) fails(o Outcome) bool {
	if !o.Succeeded || p.Condition == nil {
		return !o.Succeeded
	}
	word, long := p.Condition.Probe.Read([]byte(o.Result))
	return long && !p.Condition.Holds(&word)
}
