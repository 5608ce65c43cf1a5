package ledger

import (
	"hash/maphash"
	"iter"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/prefetch"
)

// The first keyTableBits of a hash choose one of the index's tables, so that no growth takes long.
const keyTableBits = 8

// keyIndex finds the cached orders by their keys' hashes. Unlike a map, it needs one cache line for a lookup, which can be fetched
// ahead. It reads no key to grow or to drop one, and the collector need not scan it.
type keyIndex [1 << keyTableBits]keyTable

// keyTable keeps each order in the first vacant cell from its hash's on. Its size is a power of two, and it is at most half full.
type keyTable struct {
	cells []keyCell
	used  int
}

// keyCell is vacant if it has no ID.
type keyCell struct {
	hash uint64
	id   order.ID
}

var keySeed = maphash.MakeSeed()

func hashKey(key string) uint64 { return maphash.String(keySeed, key) }

func (x *keyIndex) table(hash uint64) *keyTable { return &x[hash>>(64-keyTableBits)] }

func (t *keyTable) wrap(i uint64) uint64 { return i & uint64(len(t.cells)-1) }

// fetch brings the cells at which searches for some hashes begin into the processor's cache.
func (x *keyIndex) fetch(wanted []keyCell) {
	sum := 0
	for _, cell := range wanted {
		if t := x.table(cell.hash); t.used > 0 {
			sum += int(t.cells[t.wrap(cell.hash)].id)
		}
	}
	prefetch.Keep(sum)
}

// find visits the orders whose keys have a hash.
func (x *keyIndex) find(hash uint64) iter.Seq[order.ID] {
	return func(yield func(order.ID) bool) {
		t := x.table(hash)
		for i := t.wrap(hash); t.used > 0 && t.cells[i].id != 0; i = t.wrap(i + 1) {
			if t.cells[i].hash == hash && !yield(t.cells[i].id) {
				return
			}
		}
	}
}

func (x *keyIndex) add(hash uint64, id order.ID) {
	t := x.table(hash)
	if t.used++; 2*t.used > len(t.cells) {
		old := t.cells
		t.cells = make([]keyCell, max(2*len(old), 2))
		for _, cell := range old {
			if cell.id != 0 {
				t.place(cell)
			}
		}
	}
	t.place(keyCell{hash, id})
}

func (t *keyTable) place(cell keyCell) {
	i := t.wrap(cell.hash)
	for t.cells[i].id != 0 {
		i = t.wrap(i + 1)
	}
	t.cells[i] = cell
}

// remove takes an order that is there. Later cells move back into the gap, unless their searches begin after it.
func (x *keyIndex) remove(hash uint64, id order.ID) {
	t := x.table(hash)
	gap := t.wrap(hash)
	for t.cells[gap].id != id {
		gap = t.wrap(gap + 1)
	}
	for i := t.wrap(gap + 1); t.cells[i].id != 0; i = t.wrap(i + 1) {
		if t.wrap(i-t.cells[i].hash) >= t.wrap(i-gap) {
			t.cells[gap], gap = t.cells[i], i
		}
	}
	t.cells[gap] = keyCell{}
	t.used--
}
