package soak

import (
	"encoding/json"

	"github.com/kestrel-perps/kestrel/internal/lab/simchain"
	"github.com/kestrel-perps/kestrel/internal/node/config"
)

// provider is how an endpoint of each chain behaves under some faults. With a quota, those come on top of an
// ordinary provider's delays and limits, which are no fault and so excuse nothing.
func (o Options) provider(endpoint int, faults simchain.EndpointFaults) simchain.EndpointFaults {
	if o.Quota == 0 {
		return faults
	}
	provider := simchain.OrdinaryProviders()[endpoint]
	provider.WeightedLimit = float64(o.Quota)
	faults.Delay += provider.Delay
	_ = json.Unmarshal(describe(faults), &provider) // It sets only the fields that the faults do.
	return provider
}

func (r *run) setEndpoint(chainID uint64, endpoint int, faults simchain.EndpointFaults) error {
	return r.chains[chainID].SetEndpointFaults(r.ctx, endpoint, r.provider(endpoint, faults))
}

// stateQuotas tells Kestrel the quotas of every chain but the first, where it has to learn them.
func (o Options) stateQuotas(file *config.File) {
	if o.Quota == 0 {
		return
	}
	for i := 1; i < len(file.Chains); i++ {
		chain := &file.Chains[i]
		for endpoint := range chain.RPC {
			provider, weights := o.provider(endpoint, simchain.EndpointFaults{}), map[string]float64{}
			for _, method := range []string{"eth_call", "eth_simulateV1", "eth_sendRawTransaction", "eth_getBlockReceipts", "other"} {
				weights[method] = float64(provider.Weight(method))
			}
			chain.Quota = append(chain.Quota, config.QuotaFile{Endpoint: new(endpoint), PerSecond: provider.WeightedLimit, Weights: weights})
		}
	}
}
