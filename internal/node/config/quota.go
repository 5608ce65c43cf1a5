package config

import (
	"maps"
	"regexp"
	"slices"

	"github.com/kestrel-perps/kestrel/internal/chain/quota"
)

// mostUnits is far above any provider's plan.
const mostUnits = 1e9

// QuotaFile is a [[chain.quota]] table.
type QuotaFile struct {
	// Endpoint is the endpoint's place in `rpc`, counted from 0, and is required. The count goes on through `relays`.
	Endpoint *int `toml:"endpoint"`
	// PerSecond is the units that Kestrel may use in a second, and is required.
	PerSecond float64 `toml:"per_second"`
	// Weights gives each method's units, as in `{ eth_call = 26, other = 20 }`. The default is 1 for each call.
	Weights map[string]float64 `toml:"weights,omitempty,inline"`
}

var methodName = regexp.MustCompile(`^(eth|web3)_[a-z]\w+$`)

func (c *checker) quotas(chainPlace string, f *ChainFile) (plans map[int]quota.Plan) {
	for i, q := range f.Quota {
		place := chainPlace + ": " + table("chain.quota", i, "")
		listed := q.Endpoint != nil && *q.Endpoint >= 0 && *q.Endpoint < len(f.RPC)+len(f.Relays)
		if !c.require(listed, place, "endpoint: expected a place in rpc, from 0 to %d", len(f.RPC)+len(f.Relays)-1) {
			continue
		}
		_, repeated := plans[*q.Endpoint]
		c.require(!repeated, place, "endpoint: %d has a quota already", *q.Endpoint)
		for _, method := range slices.Sorted(maps.Keys(q.Weights)) {
			c.require(method == quota.OtherMethods || methodName.MatchString(method), place, "weights: expected a method such as eth_call, or %q, and not %q", quota.OtherMethods, method)
			c.require(q.Weights[method] > 0 && q.Weights[method] <= mostUnits, place, "weights: %s must be above zero", method)
		}
		plan := quota.Plan{PerSecond: q.PerSecond, Weights: q.Weights}
		c.require(q.PerSecond >= plan.Weight("eth_call") && q.PerSecond <= mostUnits, place, "per_second: expected at least the units of one eth_call, and at most %.0f", mostUnits)
		if plans == nil {
			plans = map[int]quota.Plan{}
		}
		plans[*q.Endpoint] = plan
	}
	return plans
}
