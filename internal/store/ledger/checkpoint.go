package ledger

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"iter"
	"maps"
	"math"
	"slices"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/prefetch"
)

// Checkpoint is everything that changed since the one before. Taking it is quick; writing it may
// be done on another goroutine while the ledger goes on.
type Checkpoint struct {
	// Applied is the log index whose state the disk holds once this is written.
	Applied uint64
	// Time has surely come, even if every clock has leapt since. It may be zero.
	Time order.Time

	number uint64
	// tables holds all writes but the orders' records, by the first byte of their keys.
	tables [tableSlot + 1][]write
	// lastWrites is how many each table had in the checkpoint before.
	lastWrites [tableSlot + 1]int
	orders     []version
	// ids are those of orders, sorted. Write lists them.
	ids       []order.ID
	lastEvent uint64
}

// version is an order as it is, and as the disk has it.
type version struct {
	id             order.ID
	written, order *order.Order
}

// write deletes its key if it has no value.
type write struct {
	key, value []byte
	// piece is the part of the key by which it is being sorted.
	piece uint64
}

// Unsaved returns how many orders have changed since the last checkpoint was taken.
func (l *Ledger) Unsaved() int { return len(l.orders.versions) }

// Checkpoint takes a checkpoint. Each must be written, and passed to Saved, before the next is taken.
func (l *Ledger) Checkpoint() *Checkpoint {
	l.writeUp()
	l.checkpoints++
	cp := &Checkpoint{Applied: l.meta.Applied, Time: l.sureTime, number: l.checkpoints, lastEvent: l.meta.LastEvent, orders: l.orders.versions, lastWrites: l.orders.lastWrites}
	for _, page := range l.events.pages[l.events.after(l.events.taken):] {
		cp.set(numberKey(tableEvents, page.last), page.data)
	}
	l.orders.versions = make([]version, 0, len(cp.orders)*9/8)
	l.events.taken = l.meta.LastEvent
	cp.set([]byte{tableFence}, []byte{})
	cp.set([]byte{tableMeta}, encode([]byte{l.Version()}, &l.meta))
	cp.set(lineageKey, encode(nil, &l.lineage))
	for _, key := range l.unlisted {
		cp.set(key, nil)
	}
	l.unlisted = nil
	cp.takeRecovery(&l.recovery)
	cp.takeLostCalls(l.ran)
	cp.takeNeighbours(&l.neighbours)
	cp.takeWatches(&l.watches)
	for name, g := range l.groups {
		cp.set(groupKey(name), encode(nil, &g.group))
	}
	for _, c := range l.chains {
		cp.takeChain(c)
	}
	return cp
}

func (cp *Checkpoint) set(key, value []byte) {
	cp.tables[key[0]] = append(cp.tables[key[0]], write{key: key, value: value})
}

func (cp *Checkpoint) takeChain(c *chain) {
	cp.set(numberKey(tableChain, c.ID), encode(nil, &c.Chain))
	cp.takeFollowing(c)
	for _, ln := range c.lanes {
		cp.set(laneKey(tableLane, ln.ID), encode(nil, &ln.laneRecord))
	}
	if len(c.blocks) == 0 {
		return
	}
	from, to := c.blocks[0].Ref.Number, c.newest().Ref.Number+1
	for number := c.savedFrom; number < c.savedTo; number++ {
		if number < from || number >= to {
			cp.set(numberKey(tableBlock, c.ID, number), nil)
		}
	}
	for number := max(c.unsavedFrom, from); number < to; number++ {
		cp.set(numberKey(tableBlock, c.ID, number), encode(nil, &c.blocks[number-from]))
	}
	c.savedFrom, c.savedTo, c.unsavedFrom = from, to, math.MaxUint64
}

// Exceeds reports whether its orders may take more than so many bytes.
func (cp *Checkpoint) Exceeds(bytes int) bool {
	for _, v := range cp.orders {
		if bytes -= v.order.Msgsize(); bytes < 0 {
			return true
		}
	}
	return false
}

// Write adds the checkpoint to a batch, in the order of its keys.
func (cp *Checkpoint) Write(batch Batch) {
	slices.SortFunc(cp.orders, func(a, b version) int { return cmp.Compare(a.id, b.id) })
	cp.ids = make([]order.ID, 0, len(cp.orders))
	for _, table := range []byte{tableAttempt, tableKey, tableOpen, tableSlot} {
		cp.tables[table] = slices.Grow(cp.tables[table], min(cp.lastWrites[table]*9/8, len(cp.orders)))
	}
	for v := range fetched(cp.orders) {
		cp.ids = append(cp.ids, v.id)
		cp.index(v.written, v.order)
	}
	for table, writes := range &cp.tables {
		writeSorted(batch, writes)
		if table != tableOrder {
			continue
		}
		var buf []byte
		for v := range fetched(cp.orders) {
			if v.order.Shrunk != nil {
				batch.Delete(orderKey(v.id))
				continue
			}
			buf = encode(buf[:0], v.order)
			batch.Set(orderKey(v.id), buf)
		}
	}
}

// fetched visits versions, which it brings into the processor's cache in runs.
func fetched(versions []version) iter.Seq[version] {
	return func(yield func(version) bool) {
		orders := make([]*order.Order, 0, prefetch.Run)
		for i, v := range versions {
			if i%prefetch.Run == 0 {
				orders = orders[:0]
				for _, next := range versions[i:min(i+prefetch.Run, len(versions))] {
					orders = append(orders, next.order)
				}
				prefetch.Orders(orders)
			}
			if !yield(v) {
				return
			}
		}
	}
}

// writeSorted writes each key once, as a table file needs. An order's attempts may share a hash.
func writeSorted(to Batch, writes []write) {
	sortFrom(writes, 0)
	writes = slices.CompactFunc(writes, func(a, b write) bool { return a.piece == b.piece && bytes.Equal(a.key, b.key) })
	for run := range slices.Chunk(writes, prefetch.Run) {
		sum := 0
		for _, w := range run {
			sum += int(w.key[0]) + int(w.key[len(w.key)-1])
			if len(w.value) > 0 {
				sum += int(w.value[0])
			}
		}
		prefetch.Keep(sum)
		for _, w := range run {
			if w.value == nil {
				to.Delete(w.key)
			} else {
				to.Set(w.key, w.value)
			}
		}
	}
}

// sortFrom sorts writes whose keys agree up to a depth. It compares seven bytes at a time, which it keeps beside each write, since
// a comparison that visited the keys would miss the processor's cache twice. The eighth says how many are left, or that more are.
func sortFrom(writes []write, depth int) {
	for i := range writes {
		var piece [8]byte
		rest := writes[i].key[depth:]
		copy(piece[:7], rest)
		piece[7] = byte(min(len(rest), 8))
		writes[i].piece = binary.BigEndian.Uint64(piece[:])
	}
	slices.SortFunc(writes, func(a, b write) int { return cmp.Compare(a.piece, b.piece) })
	for len(writes) > 0 {
		tied := 1
		for tied < len(writes) && writes[tied].piece == writes[0].piece {
			tied++
		}
		if tied > 1 && byte(writes[0].piece) == 8 {
			sortFrom(writes[:tied], depth+7)
		}
		writes = writes[tied:]
	}
}

func (cp *Checkpoint) index(written, o *order.Order) {
	id := encodeID(o.ID)
	if written == nil {
		cp.set(indexKey(o.Spec.Key), id)
	}
	if o.Shrunk != nil {
		cp.set(shrunkKey(o.ID), encodeShrunk(nil, o))
	} else if written != nil && written.Shrunk != nil {
		cp.set(shrunkKey(o.ID), nil)
	}
	if o.OwnsSlot() && (written == nil || !written.HasSlot()) {
		cp.set(slotKey(o.Slot()), id)
	}
	attempts := indexedAttempts(o)
	if len(o.Tries) == 0 && (written == nil || len(written.Tries) == 0) {
		attempts = attempts[len(indexedAttempts(written)):]
	} else {
		cp.indexTries(o, id)
	}
	for i := range attempts {
		cp.set(attemptKey(attempts[i].Hash), dated(id, o, o.SignedIn, &attempts[i]))
	}
	for hash := range unjournaledHashes(o) {
		cp.set(attemptKey(hash), id)
	}
	if o.Adoption != nil && o.Adoption.Shared {
		cp.set(sharedKey(o.Inclusion.Hash, o.ID), id)
	}
	cp.listAdopted(written, o)
	switch listed := written != nil && !written.Ended(); {
	case !listed && !o.Ended():
		cp.set(openKey(o.Spec.Key), id)
	case listed && o.Ended():
		cp.set(openKey(o.Spec.Key), nil)
	}
}

// indexTries lists all of an order's tries. Few orders have more than one, so it does not work out which are new.
func (cp *Checkpoint) indexTries(o *order.Order, id []byte) {
	if o.OwnsSlot() {
		cp.set(slotKey(o.Slot()), id)
	}
	for i := range o.Tries {
		if o.Tries[i].Seat != nil { // Its slot and its hashes lead to its carrier.
			continue
		}
		cp.set(slotKey(o.Tries[i].Slot), id)
		for _, a := range o.Tries[i].Attempts {
			cp.set(attemptKey(a.Hash), dated(id, o, o.Tries[i].SignedIn, &a))
		}
	}
}

// Saved tells the ledger that its disk now shows a checkpoint, so memory may let go of it.
func (l *Ledger) Saved(cp *Checkpoint) {
	l.writeUp()
	l.saved = cp.number
	for table, writes := range &cp.tables {
		l.orders.lastWrites[table] = len(writes)
	}
	l.orders.saved = append(l.orders.saved, cp.ids...)
	maps.DeleteFunc(l.ran, func(_ string, row *cachedCalls) bool { return row.checkpoint <= cp.number })
	maps.DeleteFunc(l.groups, func(_ string, g *cachedGroup) bool { return g.checkpoint <= cp.number })

	l.events.pages = slices.Delete(l.events.pages, 0, max(l.events.after(cp.lastEvent)-savedPagesKept, 0))
}
