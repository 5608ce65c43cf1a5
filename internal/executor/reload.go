package executor

import (
	"cmp"
	"time"

	"github.com/kestrel-perps/kestrel/internal/node/config"
)

// reconfigure passes a reloaded configuration on to the chains' clients and to the lanes in hand.
func (e *executor) reconfigure(cluster *config.Cluster) {
	for id, link := range e.chains {
		link.Reconfigure(link.config.Profile, cluster.Chain(id).RPC)
		link.SetRelays(len(cluster.Chain(id).RPC), cluster.Chain(id).Relays)
		link.SetPlans(cluster.Chain(id).Quotas)
	}
	e.mu.RLock()
	defer e.mu.RUnlock()
	for id, held := range e.lanes {
		held.do(func(time.Duration) { held.core.SetPolicy(&cluster.Chain(id.ChainID).Policy) })
	}
}

// ready holds while any shard is reached. A balancer would otherwise keep clients from the sound shards, which go on trading.
func (e *executor) ready() error { return cmp.Or(e.node.Misplaced(), e.store.Useful()) }
