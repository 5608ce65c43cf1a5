package preload

import (
	"encoding/binary"
	"errors"
	"sync"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
)

// Writer takes keys and values, and copies them.
type Writer interface{ Set(key, value []byte) }

// Past lays out ended orders as runs of sorted keys that do not overlap. It is safe for concurrent use.
type Past struct {
	shard, shards int

	mu     sync.Mutex
	last   order.ID
	counts [order.Failed + 1]uint64
	// index holds each bucket's entries of the key table, unsorted: a length, a key and an ID, over and over.
	index [order.Buckets]struct {
		sync.Mutex
		entries []byte
	}
}

// NewPast returns an empty past for one shard.
func NewPast(shard, shards int) *Past { return &Past{shard: shard, shards: shards} }

// Orders writes count ended orders from one ID on, leaving out those of other shards. Their slots must be
// in lanes that no other call uses and that the cluster does not have.
func (p *Past) Orders(first order.ID, count int, ended func(order.ID) *order.Order, records Writer, slots func(chainID uint64) Writer) {
	var buf []byte
	slotWrites := map[uint64][]write{}
	var counts [order.Failed + 1]uint64
	for id := first; id < first+order.ID(count); id++ {
		o := ended(id)
		if order.ShardOf(o.Spec.Key, p.shards) != p.shard {
			continue
		}
		counts[o.State]++
		buf, _ = o.MarshalMsg(buf[:0]) // Encoding to memory cannot fail.
		records.Set(orderKey(id), buf)
		if o.HasSlot() {
			slotWrites[o.Spec.ChainID] = append(slotWrites[o.Spec.ChainID], write{slotKey(o.Slot()), encodeID(id)})
		}
		key, bucket := indexKey(o.Spec.Key), &p.index[order.Bucket(o.Spec.Key)]
		bucket.Lock()
		bucket.entries = append(append(binary.AppendUvarint(bucket.entries, uint64(len(key))), key...), encodeID(id)...)
		bucket.Unlock()
	}
	for chainID, writes := range slotWrites {
		writeSorted(slots(chainID), writes)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.last = max(p.last, first+order.ID(count)-1)
	for state, n := range counts {
		p.counts[state] += n
	}
}

// Keys writes one bucket of the key table, once every call of Orders has returned.
func (p *Past) Keys(bucket int, to Writer) {
	var writes []write
	for rest := p.index[bucket].entries; len(rest) > 0; {
		length, n := binary.Uvarint(rest)
		key, value := rest[n:n+int(length)], rest[n+int(length):]
		_, n = binary.Uvarint(value)
		writes, rest = append(writes, write{key, value[:n]}), value[n:]
	}
	p.index[bucket].entries = nil
	writeSorted(to, writes)
}

// Adopt writes what makes a disk count the past as its own. The shard must never have had an order, or the
// new IDs would be taken. It returns the log index of the disk's state.
func (p *Past) Adopt(disk ledger.Disk, to Writer) (applied uint64, _ error) {
	l, err := ledger.Open(disk, p.shard, p.shards)
	if err != nil {
		return 0, err
	}
	if l.Keys() != 0 {
		return 0, errors.New("only a store that has never had an order can be filled in advance")
	}
	meta, err := withOrders(disk.Get(metaKey), p.last, p.counts[:])
	if err == nil {
		to.Set(metaKey, meta)
	}
	return l.Applied(), err
}
