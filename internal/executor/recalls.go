package executor

import "github.com/kestrel-perps/kestrel/internal/wire"

// recall answers at once, and with no reading unless it follows the chain.
func (e *executor) recall(shard int, ask *wire.Recall) {
	e.mu.RLock()
	f := e.followers[followerID{shard, ask.ChainID}]
	e.mu.RUnlock()
	if f != nil {
		if core := f.core.Load(); core != nil {
			ask.Found = core.LastReading(ask.Watch, e.now())
		}
	}
	e.store.Shards[shard].Send(&wire.Message{Recall: ask})
}
