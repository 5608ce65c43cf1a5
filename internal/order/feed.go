package order

import "iter"

// Feeds yields each feed that the order's call or conditions append. One may come more than once.
func (s *Spec) Feeds() iter.Seq[Feed] {
	return func(yield func(Feed) bool) {
		more := func(f *Feed) bool { return f == nil || yield(*f) }
		if !more(s.Append) || s.Trigger != nil && !more(s.Trigger.Probe.Append) {
			return
		}
		for i := range s.Preconditions {
			if !more(s.Preconditions[i].Probe.Append) {
				return
			}
		}
	}
}

// Fetches reports whether the order has any feed.
func (s *Spec) Fetches() bool {
	for range s.Feeds() {
		return true
	}
	return false
}
