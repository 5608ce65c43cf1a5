// Package keyindex finds the orders in a ledger's memory by their keys. Nothing in it is stored or replicated.
package keyindex

import (
	"hash/maphash"
	"iter"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/prefetch"
)

// The first tableBits of a hash choose one of the index's tables, so that no growth takes long.
const tableBits = 8

// Index finds the cached orders by their keys' hashes. Unlike a map, it needs one cache line for a lookup, which can be fetched
// ahead. It reads no key to grow or to drop one, and the collector need not scan it.
type Index [1 << tableBits]table

// table keeps each order in the first vacant cell from its hash's on. Its size is a power of two, and it is at most half full.
type table struct {
	cells []Cell
	used  int
}

// Cell is vacant if it has no ID.
type Cell struct {
	Hash uint64
	ID   order.ID
}

var seed = maphash.MakeSeed()

// Hash returns a key's hash, which differs from one process to the next.
func Hash(key string) uint64 { return maphash.String(seed, key) }

func (x *Index) table(hash uint64) *table { return &x[hash>>(64-tableBits)] }

func (t *table) wrap(i uint64) uint64 { return i & uint64(len(t.cells)-1) }

// Fetch brings the cells at which searches for some hashes begin into the processor's cache.
func (x *Index) Fetch(wanted []Cell) {
	sum := 0
	for _, cell := range wanted {
		if t := x.table(cell.Hash); t.used > 0 {
			sum += int(t.cells[t.wrap(cell.Hash)].ID)
		}
	}
	prefetch.Keep(sum)
}

// Find visits the orders whose keys have a hash.
func (x *Index) Find(hash uint64) iter.Seq[order.ID] {
	return func(yield func(order.ID) bool) {
		t := x.table(hash)
		for i := t.wrap(hash); t.used > 0 && t.cells[i].ID != 0; i = t.wrap(i + 1) {
			if t.cells[i].Hash == hash && !yield(t.cells[i].ID) {
				return
			}
		}
	}
}

// Add lists an order under its key's hash.
func (x *Index) Add(hash uint64, id order.ID) {
	t := x.table(hash)
	if t.used++; 2*t.used > len(t.cells) {
		old := t.cells
		t.cells = make([]Cell, max(2*len(old), 2))
		for _, cell := range old {
			if cell.ID != 0 {
				t.place(cell)
			}
		}
	}
	t.place(Cell{hash, id})
}

func (t *table) place(cell Cell) {
	i := t.wrap(cell.Hash)
	for t.cells[i].ID != 0 {
		i = t.wrap(i + 1)
	}
	t.cells[i] = cell
}

// Remove takes an order that is there. Later cells move back into the gap, unless their searches begin after it.
func (x *Index) Remove(hash uint64, id order.ID) {
	t := x.table(hash)
	gap := t.wrap(hash)
	for t.cells[gap].ID != id {
		gap = t.wrap(gap + 1)
	}
	for i := t.wrap(gap + 1); t.cells[i].ID != 0; i = t.wrap(i + 1) {
		if t.wrap(i-t.cells[i].Hash) >= t.wrap(i-gap) {
			t.cells[gap], gap = t.cells[i], i
		}
	}
	t.cells[gap] = Cell{}
	t.used--
}
