package order

import "cmp"

// Share names that under which an order shares a chain with others. As for shards, a key without a tag is its own.
func (s *Spec) Share() TagHash { return HashTag(cmp.Or(Tag(s.Key), s.Key)) }
