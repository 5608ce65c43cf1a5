// Package memdisk is a ledger's disk in memory, for tests and simulations.
package memdisk

import (
	"bytes"
	"fmt"
	"iter"

	"github.com/tidwall/btree"
)

// Disk is a ledger.Disk, and a ledger.Batch that writes to it at once. A checkpoint goes through Table.
type Disk struct{ tree btree.Map[string, []byte] }

// Clone returns an independent copy, cheaply.
func (d *Disk) Clone() *Disk { return &Disk{*d.tree.Copy()} }

// Get implements ledger.Disk.
func (d *Disk) Get(key []byte) []byte {
	value, _ := d.tree.Get(string(key))
	return value
}

// GetAll implements ledger.Disk.
func (d *Disk) GetAll(keys [][]byte) [][]byte {
	values := make([][]byte, len(keys))
	for i, key := range keys {
		values[i] = d.Get(key)
	}
	return values
}

// Scan implements ledger.Disk.
func (d *Disk) Scan(lo, hi []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		d.tree.Copy().Ascend(string(lo), func(key string, value []byte) bool {
			return key < string(hi) && yield([]byte(key), value)
		})
	}
}

// Set implements ledger.Batch.
func (d *Disk) Set(key, value []byte) { d.tree.Set(string(key), bytes.Clone(value)) }

// Delete implements ledger.Batch.
func (d *Disk) Delete(key []byte) { d.tree.Delete(string(key)) }

// Table is a ledger.Batch as strict as the table files to which a store writes a checkpoint: it panics unless the keys rise.
type Table struct {
	disk *Disk
	last []byte
}

// Table returns a batch for one checkpoint.
func (d *Disk) Table() *Table { return &Table{disk: d} }

func (t *Table) next(key []byte) *Disk {
	if bytes.Compare(key, t.last) <= 0 {
		panic(fmt.Sprintf("a checkpoint writes key %q after %q", key, t.last))
	}
	t.last = append(t.last[:0], key...)
	return t.disk
}

// Set implements ledger.Batch.
func (t *Table) Set(key, value []byte) { t.next(key).Set(key, value) }

// Delete implements ledger.Batch.
func (t *Table) Delete(key []byte) { t.next(key).Delete(key) }
