package endpoint

import (
	"slices"
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain"
)

// A carrier's check is left to two endpoints. The first answer shows how long it takes to run, and so both when the other is overdue,
// and how late a third can begin and still be of use. See journal/a-mark-for-each-batch.md.

// An endpoint is overdue once it has taken overdueTimes as long as another, beside its distance.
const overdueTimes = 3

// hastenThird follows the end of a try. If the other endpoint could not have answered by the time that a third must begin, it brings in none.
func (p *Part) hastenThird(first *Try) {
	if len(p.spared) == 0 || !slices.ContainsFunc(p.reading.queries, func(q chain.Query) bool { return q.Carrier }) {
		return
	}
	prompt := first.ended.Sub(p.began) <= p.limit/3
	if !prompt && p.ran > near/2 { // The providers are busy, and it would add much to that.
		return
	}
	var awaited time.Duration // When the other should have answered.
	for _, t := range p.tries {
		switch {
		case !t.running || t.sample:
		case prompt:
			awaited = max(awaited, t.roundTrip()+p.ran)
		default:
			awaited = max(awaited, t.roundTrip()+p.ran, t.pace(Queries))
		}
	}
	third := p.limit
	for _, e := range p.spared {
		third = min(third, e.roundTrip())
	}
	if latest := p.limit - third - p.ran; latest >= awaited+near {
		p.sparedFor = min(p.sparedFor, latest, awaited+(overdueTimes-1)*p.ran+near)
	}
}
