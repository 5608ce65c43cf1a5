package check

import "github.com/kestrel-perps/kestrel/internal/contracts"

// joinRuns lets the runs of one carrier, which are the plan's queries from a place on, share a call. That call has more gas than
// a transaction may, so it cannot where the excess would pay for storage. The first guard's runs alone would not fit one.
func (p *Plan) joinRuns(terms *Carriage, from int) {
	for i := from + 1; i < len(p.Queries); i++ {
		q := &p.Queries[i]
		q.Joins = q.Carrier && terms.Manifest.Layout == contracts.Second && !terms.hasReservoir()
	}
}
