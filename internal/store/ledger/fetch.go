package ledger

import (
	"slices"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// Between two changes of an order so many others pass that it leaves the processor's cache, and may leave memory. Following its pointers
// then costs a dozen waits in a row. A run of orders that is fetched a level at a time waits for each level once. See journal/leader-lock.md.

// fetchedAtOnce keeps a run within the processor's cache.
const fetchedAtOnce = 128

// fetchSlots fetches the orders of up to count slots of a lane, from a nonce on.
func (l *Ledger) fetchSlots(ln *lane, from order.Nonce, count int) {
	if from >= ln.Base && from < ln.Next {
		ids := ln.ids[from-ln.Base:]
		l.fetch(ids[:min(len(ids), count)])
	}
}

// fetchSigned fetches the orders of a journal write.
func (l *Ledger) fetchSigned(txs []wire.Signed) {
	found := make([]*entry, 0, fetchedAtOnce)
	for i := range txs[:min(len(txs), fetchedAtOnce)] {
		if e := l.orders.byID.get(txs[i].Tx.Order); e != nil {
			found = append(found, e)
		}
	}
	l.orders.touch(found)
}

// Fetch makes submissions quick to judge, and their keys quick to look up. It has no effect but on speed.
func (l *Ledger) Fetch(submissions []Submission) {
	c, sum := &l.orders, 0
	for run := range slices.Chunk(submissions, fetchedAtOnce) {
		specs := make([]*order.Spec, 0, fetchedAtOnce)
		for _, s := range run {
			if s.Spec != nil {
				specs, sum = append(specs, s.Spec), sum+touchSpec(s.Spec)
			}
		}
		for _, spec := range specs {
			sum += touchParts(spec)
		}
		var hashes [fetchedAtOnce]uint64
		for i, spec := range specs {
			hashes[i] = hashKey(spec.Key)
		}
		for _, hash := range hashes[:len(specs)] {
			sum += int(c.byKey.first(hash).id)
		}
	}
	c.touched = sum
}

// fetch makes orders quick to change. It has no effect but on speed.
func (l *Ledger) fetch(ids []order.ID) {
	for run := range slices.Chunk(ids, fetchedAtOnce) {
		var missing []order.ID
		found := make([]*entry, 0, fetchedAtOnce)
		for _, id := range run {
			if e := l.orders.byID.get(id); e != nil {
				found = append(found, e)
			} else if id != 0 {
				missing = append(missing, id)
			}
		}
		l.orders.touch(found)
		if len(missing) > 0 {
			for _, o := range readOrders(l.disk, missing) {
				l.orders.measure(l.orders.add(o))
			}
			l.orders.saved = append(l.orders.saved, missing...)
		}
	}
}

// touch reads a word in each cache line that a change reads.
func (c *orderCache) touch(entries []*entry) {
	sum := 0
	for _, e := range entries {
		o := e.order
		sum += int(o.ID) + int(o.MinBlock) + len(o.Attempts) + len(o.Successor) + len(o.Appended) + len(o.CancelledBy)
		if int(e.version) < len(c.versions) {
			sum += int(c.versions[e.version].id)
		}
	}
	for _, e := range entries {
		o := e.order
		sum += touchSpec(o.Spec)
		if o.HasSlot() {
			sum += int(o.Attempts[0].Kind) + int(o.Attempts[0].Hash[31]) + int(o.Attempts[0].Checked.Number)
		}
		if in := o.Inclusion; in != nil {
			sum += int(in.Block.Number) + int(in.GasUsed) + len(in.RevertData)
		}
	}
	for _, e := range entries {
		if e.state < order.Included {
			sum += touchParts(e.order.Spec)
		} else {
			sum += touchText(e.order.Spec.Key)
		}
	}
	c.touched = sum
}

func touchSpec(spec *order.Spec) int {
	return len(spec.Key) + len(spec.Call.Data) + len(spec.Preconditions) + int(spec.Revision) + len(spec.After)
}

func touchParts(spec *order.Spec) int {
	sum := touchText(spec.Key)
	if len(spec.Call.Data) > 0 {
		sum += int(spec.Call.Data[0])
	}
	for i := range spec.Preconditions {
		sum += len(spec.Preconditions[i].Probe.Data) + int(spec.Preconditions[i].Op)
	}
	return sum
}

func touchText(s string) int {
	if s == "" {
		return 0
	}
	return int(s[0]) + int(s[len(s)-1])
}
