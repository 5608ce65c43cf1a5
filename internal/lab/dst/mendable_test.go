package dst

import (
	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/chain"
)

// mendable answers such a query as a node's eth_simulateV1 would.
func (b *block) mendable(q *chain.Query) uint64 {
	seen := b.market
	var outcomes []chain.Outcome
	for _, call := range q.Sequence() {
		if call.From != (common.Address{}) && b.denies(call.From) {
			outcomes = append(outcomes, chain.Outcome{})
			continue
		}
		result, ok := seen.execute(call.Call, call.Gas, true)
		outcomes = append(outcomes, chain.Outcome{Succeeded: ok, Result: string(new(word(result)).PaddedBytes(common.HashLength))})
	}
	if q.Prelude.MayMend(outcomes) {
		return 1
	}
	return 0
}
