package ledger

import "github.com/kestrel-perps/kestrel/internal/order"

const entriesPerPage = 256

// entries maps IDs to cached orders. Orders that are worked on together have neighbouring IDs, so
// pages keep a lookup in the processor's cache where one large map would miss it every time.
type entries map[order.ID]*entryPage

type entryPage struct {
	entries [entriesPerPage]*entry
	used    int
}

func (m entries) get(id order.ID) *entry {
	if page := m[id/entriesPerPage]; page != nil {
		return page.entries[id%entriesPerPage]
	}
	return nil
}

// add takes an entry whose ID is not there, and remove an ID that is.
func (m entries) add(e *entry) {
	page := m[e.id/entriesPerPage]
	if page == nil {
		page = new(entryPage)
		m[e.id/entriesPerPage] = page
	}
	page.entries[e.id%entriesPerPage] = e
	page.used++
}

func (m entries) remove(id order.ID) {
	page := m[id/entriesPerPage]
	page.entries[id%entriesPerPage] = nil
	if page.used--; page.used == 0 {
		delete(m, id/entriesPerPage)
	}
}

// all visits the cached orders, in no particular order.
func (m entries) all(yield func(*order.Order) bool) {
	for _, page := range m {
		for _, e := range &page.entries {
			if e != nil && !yield(e.order) {
				return
			}
		}
	}
}
