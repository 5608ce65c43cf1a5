package dispatch

import (
	"fmt"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

const (
	// orphanedAfter is how long an order may wait for a prerequisite that is unknown, since the two may arrive in any order.
	orphanedAfter = time.Minute
	// A search looks at orphanSteps orders in each tick, and rests for orphanRest before it begins again.
	orphanSteps = 512
	orphanRest  = 10 * time.Second
	// orphanLookups bounds the keys that one tick looks up, since an unknown one is looked for on the disk.
	orphanLookups = 32
)

// orphanSearch looks for the orders whose After is probably mistyped.
type orphanSearch struct {
	next      order.ID
	restUntil time.Duration
	// unmet are those whose prerequisites have yet to be looked up.
	unmet   []*order.Order
	found   int
	example *order.Spec
}

// reviewOrphans leaves the last search's warning standing until the next search is whole.
func (l *Leader) reviewOrphans() {
	s := &l.orphans
	switch {
	case l.now.Monotonic < s.restUntil:
		return
	case len(s.unmet) == 0:
		s.next = l.ledger.WalkUnsigned(s.next, orphanSteps, func(o *order.Order) {
			if o.Dependency == order.Unmet && l.now.Wall.Std().Sub(o.AcceptedAt.Std()) > orphanedAfter {
				s.unmet = append(s.unmet, o)
			}
		})
	}
	now := s.unmet[:min(len(s.unmet), orphanLookups)]
	for _, o := range now {
		if l.ledger.Prerequisite(o) == nil {
			s.found, s.example = s.found+1, o.Spec
		}
	}
	if s.unmet = s.unmet[len(now):]; len(s.unmet) > 0 || uint64(s.next) <= l.ledger.Keys() {
		return
	}
	var warnings []wire.Warning
	if s.found > 0 {
		detail := fmt.Sprintf("%d of shard %d's orders wait for unknown keys, such as %q for %q", s.found, l.cfg.Shard, s.example.Key, s.example.After)
		warnings = append(warnings, wire.Warning{Kind: wire.PrerequisiteUnknown, Detail: detail})
	}
	l.warnings.Set("orphans", warnings...)
	*s = orphanSearch{restUntil: l.now.Monotonic + orphanRest}
}
