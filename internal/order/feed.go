package order

import (
	"bytes"
	"iter"
	"slices"

	"github.com/ethereum/go-ethereum/common"
)

const (
	// MaxAppended is the most bytes that a source may give for a feed.
	MaxAppended = 16 << 10
	// MinStem is the least data to which bytes may be appended. It holds the selector, so a source cannot choose the function.
	MinStem = 4
	// MaxStem is the most, for a call. So much is kept of an outside transaction, to match it with its order.
	MaxStem = 1024
)

// Extended returns the call with more data at its end.
func (c Call) Extended(appended []byte) Call {
	if len(appended) > 0 {
		c.Data = slices.Concat(c.Data, appended)
	}
	return c
}

// Call returns the whole call that the order's slot carries.
func (o *Order) Call() Call { return o.Spec.Call.Extended(o.Appended) }

// Start returns enough of a call to tell which stems it extends.
func (c Call) Start() *Call {
	c.Data = bytes.Clone(c.Data[:min(len(c.Data), MaxStem+1)])
	return &c
}

// Makes reports whether the order could have made the call with this digest and start, which may be nil.
func (s *Spec) Makes(digest common.Hash, start *Call) bool {
	if s.Append == nil {
		return s.Call.Digest() == digest
	}
	stem, ok := start.Stem(len(s.Call.Data))
	return ok && stem.Equal(s.Call)
}

// Stem returns the call with only so many bytes of data, if it has more. c may be nil.
func (c *Call) Stem(size int) (stem Call, ok bool) {
	if c == nil || len(c.Data) <= size {
		return stem, false
	}
	return Call{To: c.To, Value: c.Value, Data: c.Data[:size]}, true
}

// Feeds yields each feed that the order's call or conditions append. One may come more than once.
func (s *Spec) Feeds() iter.Seq[Feed] {
	return func(yield func(Feed) bool) {
		if s.Append != nil && !yield(*s.Append) {
			return
		}
		for c := range s.Conditions() {
			if c.Probe.Append != nil && !yield(*c.Probe.Append) {
				return
			}
		}
	}
}

// Conditions yields the order's trigger, preconditions and postconditions.
func (s *Spec) Conditions() iter.Seq[*Condition] {
	return func(yield func(*Condition) bool) {
		if s.Trigger != nil && !yield(s.Trigger) {
			return
		}
		for _, conditions := range [...][]Condition{s.Preconditions, s.Postconditions} {
			for i := range conditions {
				if !yield(&conditions[i]) {
					return
				}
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
