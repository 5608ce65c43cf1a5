package ledger

import (
	"slices"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger/keyindex"
	"github.com/kestrel-perps/kestrel/internal/store/prefetch"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// Orders that are about to change are fetched in runs, from memory or from the disk. That has no effect but on speed.

// fetchSlots fetches the orders of up to count slots of a lane, from a nonce on.
func (l *Ledger) fetchSlots(ln *lane, from order.Nonce, count int) {
	if from >= ln.Base && from < ln.Next {
		ids := ln.ids[from-ln.Base:]
		for run := range slices.Chunk(ids[:min(len(ids), count)], prefetch.Run) {
			l.fetch(run)
		}
	}
}

// fetchSigned fetches a run of a journal write's orders.
func (l *Ledger) fetchSigned(txs []wire.Signed) {
	ids := make([]order.ID, 0, prefetch.Run)
	for i := range min(len(txs), prefetch.Run) {
		if tx := &txs[i].Tx; tx.Kind == order.Original {
			ids = append(ids, tx.Order)
		}
	}
	l.fetch(ids)
}

func (l *Ledger) fetch(run []order.ID) {
	c, sum := &l.orders, 0
	found, missing := make([]*order.Order, 0, prefetch.Run), []order.ID(nil)
	for _, id := range run {
		if e := c.byID.get(id); e != nil {
			found = append(found, e.order)
			if e.checkpoint > l.checkpoints {
				sum += int(c.versions[e.version].id)
			}
		} else if id != 0 && id <= l.meta.LastOrder && !slices.Contains(missing, id) {
			missing = append(missing, id)
		}
	}
	prefetch.Keep(sum + prefetch.Orders(found))
	if len(missing) > 0 {
		for _, o := range readOrders(l.disk, missing) {
			c.measure(c.add(o))
		}
		c.saved = append(c.saved, missing...)
	}
}

// Fetch makes a run of submissions quick to judge, and their keys quick to look up.
func (l *Ledger) Fetch(submissions []Submission) {
	specs := make([]*order.Spec, 0, prefetch.Run)
	for _, s := range submissions[:min(len(submissions), prefetch.Run)] {
		if s.Spec != nil {
			specs = append(specs, s.Spec)
		}
	}
	prefetch.Specs(specs)
	cells := make([]keyindex.Cell, 0, prefetch.Run)
	for _, spec := range specs {
		cells = append(cells, keyindex.Cell{Hash: keyindex.Hash(spec.Key)})
	}
	l.orders.byKey.Fetch(cells)
}
