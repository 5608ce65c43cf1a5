package bench

import (
	"context"
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain/quota"
	"github.com/kestrel-perps/kestrel/internal/lab/load"
	"github.com/kestrel-perps/kestrel/internal/lab/simchain"
	"github.com/kestrel-perps/kestrel/internal/node/config"
)

// opening is the part of a burst in which a quota is yet to be learnt.
const opening = 2 * time.Second

// countRefusals notes the share of calls that the providers refuse from now on, for an opening.
func (c *race) countRefusals(ctx context.Context) {
	count := func() (refused, all uint64) {
		status, _ := c.control.Status(ctx) // The run fails with its chain.
		for _, endpoint := range status.Endpoints {
			refused, all = refused+endpoint.Refused, all+endpoint.Refused
			for _, calls := range endpoint.Calls {
				all += calls
			}
		}
		return refused, all
	}
	refusedBefore, allBefore := count()
	if load.Sleep(ctx, opening) != nil {
		return
	}
	if refused, all := count(); all > allBefore {
		c.refusedAtFirst = new(ratio(refused-refusedBefore, all-allBefore))
	}
}

// quotasOf returns what an operator would copy from some providers' plans.
func quotasOf(providers []simchain.EndpointFaults) (quotas []config.QuotaFile) {
	for place, provider := range providers {
		weights := map[string]float64{quota.OtherMethods: float64(provider.Weight(quota.OtherMethods))}
		for _, method := range []string{"eth_call", "eth_simulateV1", "eth_sendRawTransaction", "eth_getBlockReceipts"} {
			weights[method] = float64(provider.Weight(method))
		}
		quotas = append(quotas, config.QuotaFile{Endpoint: &place, PerSecond: provider.WeightedLimit, Weights: weights})
	}
	return quotas
}
