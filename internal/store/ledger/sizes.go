package ledger

import "github.com/kestrel-perps/kestrel/internal/order"

// These sizes decide what the ledger accepts, so replicas must agree on them. The generated estimates
// would not do: they grow with each field that a build adds.
const (
	probeOverhead     = 56
	conditionOverhead = 101
)

func probeSize(p *order.Probe) int { return probeOverhead + len(p.Data) + feedSize(p.Append) }

func feedSize(f *order.Feed) int {
	if f == nil {
		return 0
	}
	return len(f.Source) + len(f.ID)
}

// specSize is the part of a spec's size that a revision can change.
func specSize(s *order.Spec) int {
	size := len(s.Call.Data) + len(s.OCO) + len(s.After)
	for feed := range s.Feeds() {
		size += feedSize(&feed)
	}
	for i := range s.Preconditions {
		size += conditionOverhead + len(s.Preconditions[i].Probe.Data)
	}
	for i := range s.Postconditions {
		size += conditionOverhead + len(s.Postconditions[i].Probe.Data)
	}
	if s.Trigger != nil {
		size += conditionOverhead - 1 + len(s.Trigger.Probe.Data)
	}
	return size
}
