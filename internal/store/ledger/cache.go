package ledger

import (
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger/keyindex"
)

const (
	entriesPerPage, pagesPerShelf = 32, 64
	// MaxIncludedBytes bounds the orders that stay in memory until they are final, although the disk has them. The others wait there.
	MaxIncludedBytes = 256 << 20
	// keptOverhead is counted for each of those, besides its spec.
	keptOverhead = 256
	// evictionsPerApply spreads the work of a saved checkpoint over many commands.
	evictionsPerApply = 512
)

// orderCache holds every order that is open without a block, or that no saved checkpoint holds.
type orderCache struct {
	byID  entries
	byKey keyindex.Index
	// versions has the orders that have changed since the last checkpoint was taken. Kept up to date, they let one be taken at once.
	versions []version
	// saved were in a checkpoint that has been written, and may be fit to evict.
	saved []order.ID
	// lastWrites sizes the next checkpoint's tables.
	lastWrites [tableSlot + 1]int
	// specBytes is the size of every entry's spec. keptBytes counts against MaxIncludedBytes.
	specBytes, keptBytes int
	shares               map[string]*Share
}

// entry has all that evicting an order needs, since the order itself has left the processor's cache by then.
type entry struct {
	order   *order.Order
	keyHash uint64
	// checkpoint is the number of the checkpoint that does, or will, hold the order as it is, and
	// version is its place there.
	checkpoint uint64
	version    int32
	// specBytes is what the order adds to the cache's, and keptBytes likewise.
	specBytes, keptBytes int32
	state                order.State
	share                *Share
}

// Order returns the order saved under a key, or nil.
func (l *Ledger) Order(key string) *order.Order {
	for id := range l.orders.byKey.Find(keyindex.Hash(key)) {
		if o := l.order(id); o.Spec.Key == key {
			return o
		}
	}
	return l.order(readID(l.disk, key))
}

// InMemory reports whether Order would find a key without the disk.
func (l *Ledger) InMemory(key string) bool {
	for id := range l.orders.byKey.Find(keyindex.Hash(key)) {
		if l.order(id).Spec.Key == key {
			return true
		}
	}
	return false
}

func (l *Ledger) order(id order.ID) *order.Order {
	if e := l.orders.byID.get(id); e != nil {
		return e.order
	}
	if id == 0 || id > l.meta.LastOrder {
		return nil
	}
	return readOrders(l.disk, []order.ID{id})[0]
}

func (c *orderCache) add(o *order.Order) *entry {
	e := c.byID.add(o)
	e.state, e.keyHash = o.State, keyindex.Hash(o.Spec.Key)
	c.byKey.Add(e.keyHash, o.ID)
	return e
}

// replace makes fresh an order's version in the next checkpoint, which has this number. old is nil for a new order.
// It returns the version that was in memory, or nil.
func (c *orderCache) replace(old, fresh *order.Order, checkpoint uint64) (cached *order.Order) {
	e := c.byID.get(fresh.ID)
	if e == nil {
		e = c.add(fresh)
	} else {
		cached = e.order
	}
	if e.checkpoint < checkpoint {
		e.checkpoint, e.version = checkpoint, int32(len(c.versions))
		c.versions = append(c.versions, version{fresh.ID, old, fresh})
	} else {
		c.versions[e.version].order = fresh
	}
	c.keptBytes -= int(e.keptBytes)
	c.count(e, -1)
	e.order, e.state, e.keptBytes = fresh, fresh.State, 0
	if e.share == nil || old.Spec != fresh.Spec || len(old.Appended) != len(fresh.Appended) {
		c.measure(e)
	} else {
		c.count(e, 1)
	}
	return cached
}

// evict drops some orders that the disk holds as they are. It keeps up with those that are created,
// each of which may be in several checkpoints.
func (l *Ledger) evict(created int) {
	c := &l.orders
	n := min(len(c.saved), evictionsPerApply+4*created)
	leaving := make([]keyindex.Cell, 0, n)
	for _, id := range c.saved[:n] {
		switch e := c.byID.get(id); {
		case e == nil || e.checkpoint > l.saved || e.state < order.Included || e.keptBytes > 0:
		case e.state == order.Included && c.keptBytes+int(e.specBytes)+keptOverhead <= MaxIncludedBytes:
			e.keptBytes = e.specBytes + keptOverhead
			c.keptBytes += int(e.keptBytes)
		default:
			c.count(e, -1)
			leaving = append(leaving, keyindex.Cell{Hash: e.keyHash, ID: id})
			c.byID.remove(id)
		}
	}
	c.byKey.Fetch(leaving)
	for _, cell := range leaving {
		c.byKey.Remove(cell.Hash, cell.ID)
	}
	c.saved = c.saved[n:]
}

// entries maps IDs to cached orders. Orders that are worked on together have neighbouring IDs, so pages on
// a few shelves keep a lookup in the processor's cache where one large map would miss it every time.
type entries map[order.ID]*shelf

type shelf struct {
	pages [pagesPerShelf]*entryPage
	used  int
}

type entryPage struct {
	entries [entriesPerPage]entry
	used    int
}

const entriesPerShelf = entriesPerPage * pagesPerShelf

// page returns the place of an ID's page.
func (s *shelf) page(id order.ID) **entryPage { return &s.pages[id/entriesPerPage%pagesPerShelf] }

func (m entries) get(id order.ID) *entry {
	if s := m[id/entriesPerShelf]; s != nil {
		if page := *s.page(id); page != nil && page.entries[id%entriesPerPage].order != nil {
			return &page.entries[id%entriesPerPage]
		}
	}
	return nil
}

// vacantTo returns the last ID of a stretch from one on that has no entries, or zero if it knows of none.
func (m entries) vacantTo(id order.ID) order.ID {
	switch s := m[id/entriesPerShelf]; {
	case s == nil:
		return id | (entriesPerShelf - 1)
	case *s.page(id) == nil:
		return id | (entriesPerPage - 1)
	}
	return 0
}

// add takes an order that is not there, and remove an ID that is.
func (m entries) add(o *order.Order) *entry {
	s := m[o.ID/entriesPerShelf]
	if s == nil {
		s = new(shelf)
		m[o.ID/entriesPerShelf] = s
	}
	page := s.page(o.ID)
	if *page == nil {
		*page = new(entryPage)
		s.used++
	}
	(*page).used++
	e := &(*page).entries[o.ID%entriesPerPage]
	e.order = o
	return e
}

func (m entries) remove(id order.ID) {
	s := m[id/entriesPerShelf]
	page := *s.page(id)
	page.entries[id%entriesPerPage] = entry{}
	if page.used--; page.used > 0 {
		return
	}
	*s.page(id) = nil
	if s.used--; s.used == 0 {
		delete(m, id/entriesPerShelf)
	}
}

// all visits the cached orders, in no particular order.
func (m entries) all(yield func(*order.Order) bool) {
	for _, s := range m {
		for _, page := range &s.pages {
			for i := 0; page != nil && i < entriesPerPage; i++ {
				if o := page.entries[i].order; o != nil && !yield(o) {
					return
				}
			}
		}
	}
}
