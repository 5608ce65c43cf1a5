package order

import (
	"fmt"
	"slices"

	"github.com/kestrel-perps/kestrel/internal/contracts"
)

// Supply returns that of a feed, or nil. feed may be nil.
func (m *Manifest) Supply(feed *Feed) *Supply {
	for i := 0; feed != nil && i < len(m.Supplies); i++ {
		if m.Supplies[i].Feed == *feed {
			return &m.Supplies[i]
		}
	}
	return nil
}

// Bytes returns what a carrier appends for a feed, which may be nil.
func (m *Manifest) Bytes(feed *Feed) []byte {
	if supply := m.Supply(feed); supply != nil {
		return supply.Data
	}
	return nil
}

// SuppliesOf returns those that some orders name.
func (m *Manifest) SuppliesOf(specs ...*Spec) (named []Supply) {
	for _, supply := range m.Supplies {
		if slices.ContainsFunc(specs, func(s *Spec) bool { return s.Names(supply.Feed) }) {
			named = append(named, supply)
		}
	}
	return named
}

// Names reports whether the order's call or any of its conditions appends a feed.
func (s *Spec) Names(wanted Feed) bool {
	for feed := range s.Feeds() {
		if feed == wanted {
			return true
		}
	}
	return false
}

// With returns the update as a contract makes it, for some bytes.
func (u *Update) With(data []byte) contracts.Update {
	return contracts.Update{Call: contracts.Call{To: u.Call.To, Gas: u.Gas, Data: u.Call.Data, Tail: data}, Value: u.Call.Value}
}

// addUpdates gives a carrier the updates of an order's feeds, and returns a bit for each.
func (m *Manifest) addUpdates(carrier *contracts.Carrier, spec *Spec) (needs uint32, err error) {
	for feed := range spec.Feeds() {
		switch supply := m.Supply(&feed); {
		case supply == nil || len(supply.Data) == 0 || len(supply.Data) > MaxAppended:
			return 0, fmt.Errorf("its carrier has no bytes of source %q for %q", feed.Source, feed.ID)
		case supply.Update != nil:
			needs |= carrier.Need(supply.Update.With(supply.Data))
		}
	}
	if err := spec.LostUpdate(func(feed Feed) bool { return m.Supply(&feed).Update != nil }); err != nil {
		return 0, err
	}
	if len(carrier.Updates) > contracts.MaxUpdates {
		return 0, fmt.Errorf("a carrier makes at most %d update calls", contracts.MaxUpdates)
	}
	return needs, nil
}

// Equal reports whether two sets are the same. Either may be nil.
func (f *FeedSet) Equal(g *FeedSet) bool {
	return f == g || f != nil && g != nil && slices.Equal(f.Has, g.Has)
}

// LostUpdate returns an error if a feed that had an update call when the order was accepted has none now.
func (s *Spec) LostUpdate(hasUpdate func(Feed) bool) error {
	if s.Updated == nil {
		return nil
	}
	place := 0
	for feed := range s.Feeds() {
		if place < len(s.Updated.Has) && s.Updated.Has[place] && !hasUpdate(feed) {
			return fmt.Errorf("it was accepted with an update call of source %q; restore that [[source.update]], or revise the order", feed.Source)
		}
		place++
	}
	return nil
}

// NeedsGuard reports whether the order would mean something else as a plain one, which checks no postcondition and makes no update call.
// Any source counts, since the guard also reads a trigger that appends in its own way.
func (s *Spec) NeedsGuard() bool { return len(s.Postconditions) > 0 || s.Guarded && s.Fetches() }

// RestsBehindUpdate reports whether the order's trigger sees what its source's update call stores.
func (s *Spec) RestsBehindUpdate() bool {
	return s.Guarded && s.Trigger != nil && s.Trigger.Probe.Append != nil
}
