package slot

import (
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// Surcharge is what a lane knows of its rollup's fees beside gas, which come out of an order's max_fee first.
type Surcharge struct {
	chain.Surcharge
	// Until is when they must be read again, and Unread means that the last try failed.
	Until  time.Duration
	Unread bool
	// Appended is the most bytes that each feed has added to a call in hand.
	Appended map[order.Feed]int
}

func (s *Surcharge) of(spec *order.Spec, gas uint64) uint64 {
	size := len(spec.Call.Data)
	if spec.Append != nil {
		size += s.Appended[*spec.Append]
	}
	return s.Most(size, gas)
}
