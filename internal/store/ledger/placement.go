package ledger

import (
	"slices"

	"github.com/kestrel-perps/kestrel/internal/wire"
)

// Placement returns the keys whose shard is settled: those that have lanes here, and those that this
// shard has ceded. Neither ever changes.
func (l *Ledger) Placement() wire.Placement {
	keys := slices.Clone(l.meta.Ceded)
	for _, ln := range l.Lanes() {
		keys = append(keys, wire.KeyPlace{Address: ln.ID.Signer, Shard: l.shard})
	}
	slices.SortFunc(keys, func(a, b wire.KeyPlace) int { return a.Address.Cmp(b.Address) })
	return wire.Placement{Shard: l.shard, Shards: l.shards, Keys: slices.Compact(keys)}
}

// cede promises never to have lanes for keys. A shard takes a key only once every other has ceded
// it, so no key has two journals, whatever the nodes' files say.
func (l *Ledger) cede(keys []wire.KeyPlace) {
	placement := l.Placement()
	settled := placement.ShardOf()
	for _, key := range keys {
		if _, known := settled[key.Address]; !known && key.Shard != l.shard {
			l.meta.Ceded, settled[key.Address] = append(l.meta.Ceded, key), key.Shard
		}
	}
}
