package follow

import (
	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/policy"
)

// AddUpdates gives the reads of guarded orders their sources' update calls, and drops the supplies that have none. A Source does so as it reads, since its rules may change.
func AddUpdates(queries []chain.Query, rules *policy.Rules) {
	for i := range queries {
		q := &queries[i]
		wanted := q.Supplies
		q.Supplies = nil
		for _, supply := range wanted {
			if supply.Update = rules.UpdateWith(supply.Feed, restingGas); supply.Update != nil && rules.HasGuard() {
				q.Supplies, q.Guard = append(q.Supplies, supply), rules.Guard
			}
		}
	}
}
