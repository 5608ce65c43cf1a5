package store

import (
	"bytes"
	"hash/maphash"
	"sync/atomic"

	bloomfilter "github.com/holiman/bloomfilter/v2"

	"github.com/kestrel-perps/kestrel/internal/store/ledger"
)

const (
	// A filter has room for twice the keys that there are, at a byte each. It then wrongly passes
	// 0.2% of new keys, and 2.4% when it is full. Beyond maxFilterKeys it only passes more.
	minFilterKeys = 1 << 20
	maxFilterKeys = 1 << 30
	filterProbes  = 4
	// keysPerFill bounds how long one step of filling holds up checkpoints and range reads.
	keysPerFill = 1 << 20
)

// keyFilter rules new order keys, tags and oco sets out from memory. Nearly every key that is looked up is new, and
// Pebble would have to ask a table in each of its levels.
//
// It is never saved. Only lacks may be called without the saver's lock.
type keyFilter struct {
	// whole has every key on the disk. It is nil until the first filter has been filled.
	whole atomic.Pointer[bloomfilter.Filter]
	// filling has every key below next, and every key written since it was begun.
	filling *bloomfilter.Filter
	next    []byte
	room    uint64
}

var filterSeed = maphash.MakeSeed()

func isName(key []byte) bool { return key[0] >= ledger.NamesFrom && key[0] < ledger.NamesTo }

// lacks reports whether key is certainly not on the disk.
func (f *keyFilter) lacks(key []byte) bool {
	whole := f.whole.Load()
	return whole != nil && isName(key) && !whole.ContainsHash(maphash.Bytes(filterSeed, key))
}

// add must see each key before the disk does.
func (f *keyFilter) add(key []byte) {
	if !isName(key) {
		return
	}
	for _, filter := range [...]*bloomfilter.Filter{f.whole.Load(), f.filling} {
		if filter != nil {
			filter.AddHash(maphash.Bytes(filterSeed, key))
		}
	}
}

// fill takes one step, of up to limit keys, towards a filter that has room for a disk's count of them.
func (f *keyFilter) fill(disk ledger.Disk, count uint64, limit int) (err error) {
	if f.filling == nil {
		if f.room > count || f.room == maxFilterKeys {
			return nil
		}
		f.room, f.next = min(max(2*count, minFilterKeys), maxFilterKeys), []byte{ledger.NamesFrom}
		if f.filling, err = bloomfilter.New(8*f.room, filterProbes); err != nil {
			return err
		}
	}
	for key := range disk.Scan(f.next, []byte{ledger.NamesTo}) {
		if limit--; limit < 0 {
			f.next = bytes.Clone(key)
			return nil
		}
		f.filling.AddHash(maphash.Bytes(filterSeed, key))
	}
	f.whole.Store(f.filling)
	f.filling = nil
	return nil
}

// filtered is a ledger.Batch whose keys a filter sees first.
type filtered struct {
	ledger.Batch
	filter *keyFilter
}

func (b filtered) Set(key, value []byte) {
	b.filter.add(key)
	b.Batch.Set(key, value)
}
