package store

import "github.com/cockroachdb/pebble/v2"

const (
	// cacheBytes is the most that Pebble's blocks and memtables take together.
	cacheBytes = 512 << 20
	// Blocks get one part in cacheShare of the state's size, which holds its indexes and filters several times over, and minCacheBytes at least.
	cacheShare    = 16
	minCacheBytes = 48 << 20
)

// blockCache grows with the state, and not with a burst of reads. The end of a stall of finality reads every order that has waited,
// once, and would fill it with them. See journal/end-of-a-stall.md.
type blockCache struct {
	*pebble.Cache
	release func()
}

func newBlockCache() blockCache { return blockCache{pebble.NewCache(cacheBytes), func() {}} }

// fit holds back the room that a state does not need.
func (c *blockCache) fit(m *pebble.Metrics) {
	wanted := int64(m.MemTable.Size+m.MemTable.ZombieSize) + max(minCacheBytes, m.Total().TablesSize/cacheShare)
	c.release()
	c.release = c.Reserve(int(max(0, cacheBytes-wanted)))
}
