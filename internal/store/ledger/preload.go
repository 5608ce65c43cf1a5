package ledger

import (
	"encoding/binary"
	"errors"
	"sync"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// Preload lays out a past of ended orders as runs of sorted keys that do not overlap, so that a benchmark can
// start from a full store without going through the log. It is safe for concurrent use.
type Preload struct {
	shard, shards int

	mu   sync.Mutex
	meta meta
	// index holds each bucket's entries of the key table, unsorted: a length, a key and an ID, over and over.
	index [order.Buckets]struct {
		sync.Mutex
		entries []byte
	}
}

// NewPreload returns an empty past for one shard.
func NewPreload(shard, shards int) *Preload { return &Preload{shard: shard, shards: shards} }

// Orders writes count ended orders from one ID on, leaving out those of other shards. Their slots must be
// in lanes that no other call uses and that the cluster does not have.
func (p *Preload) Orders(first order.ID, count int, ended func(order.ID) *order.Order, records Batch, slots func(chainID uint64) Batch) {
	var buf []byte
	slotWrites := map[uint64][]write{}
	var counts [order.Failed + 1]uint64
	for id := first; id < first+order.ID(count); id++ {
		o := ended(id)
		if order.ShardOf(o.Spec.Key, p.shards) != p.shard {
			continue
		}
		counts[o.State]++
		buf = encode(buf[:0], o)
		records.Set(orderKey(id), buf)
		if o.HasSlot() {
			slotWrites[o.Spec.ChainID] = append(slotWrites[o.Spec.ChainID], write{slotKey(o.Slot()), encodeID(id)})
		}
		key, bucket := keyKey(o.Spec.Key), &p.index[order.Bucket(o.Spec.Key)]
		bucket.Lock()
		bucket.entries = append(append(binary.AppendUvarint(bucket.entries, uint64(len(key))), key...), encodeID(id)...)
		bucket.Unlock()
	}
	for chainID, writes := range slotWrites {
		writeSorted(slots(chainID), writes)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.meta.LastOrder = max(p.meta.LastOrder, first+order.ID(count)-1)
	for state, n := range counts {
		p.meta.Counts[state] += n
	}
}

// Keys writes one bucket of the key table, once every call of Orders has returned.
func (p *Preload) Keys(bucket int, to Batch) {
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
// new IDs would be taken.
func (p *Preload) Adopt(disk Disk, to Batch) error {
	l, err := Open(disk, p.shard, p.shards)
	if err != nil {
		return err
	}
	if l.meta.LastOrder != 0 {
		return errors.New("only a store that has never had an order can be filled in advance")
	}
	l.meta.LastOrder, l.meta.Counts = p.meta.LastOrder, p.meta.Counts
	to.Set([]byte{tableMeta}, encode([]byte{l.Version()}, &l.meta))
	return nil
}
