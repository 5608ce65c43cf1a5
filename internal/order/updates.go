package order

import "slices"

// UpdatedFeeds returns the feeds whose update calls a carrier makes before the order's conditions and call: each once, and in that order.
// A plain order has none.
func (s *Spec) UpdatedFeeds() (feeds []Feed) {
	if !s.Guarded {
		return nil
	}
	for feed := range s.Feeds() {
		if !slices.Contains(feeds, feed) {
			feeds = append(feeds, feed)
		}
	}
	return feeds
}

// NameOfFeeds is equal for equal lists.
func NameOfFeeds(feeds []Feed) (name string) {
	for _, feed := range feeds {
		name += feed.Source + "\x00" + feed.ID + "\x00"
	}
	return name
}
