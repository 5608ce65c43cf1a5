package follow

import (
	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/policy"
)

// AddUpdates gives the reads of guarded orders' triggers their sources' update calls. A Source does so as it reads, since its rules may change.
func AddUpdates(queries []chain.Query, rules *policy.Rules) {
	for i := range queries {
		q := &queries[i]
		if !q.Updated || !rules.HasGuard() {
			continue
		}
		if update := rules.UpdateWith(*q.Append, restingGas); update != nil {
			q.Update, q.Guard = update, rules.Guard
		}
	}
}
