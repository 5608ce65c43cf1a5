package order

import "slices"

// Lanes go on by one endpoint's receipt, since a gap cannot wait for a second. Clients see it only once two agree.
// See journal/bug-310-included-on-one-endpoints-word.md.

var unseconded = Failure{Reason: Delayed, Detail: "only one RPC endpoint has said what became of it"}

// Seconded returns the order as its client sees it: without what rests on one endpoint's receipts. o may be nil.
func (o *Order) Seconded() *Order {
	if o == nil || o.LoneFrom == 0 {
		return o
	}
	shown := *o
	shown.LoneFrom, shown.Tries = 0, slices.Clone(o.Tries)
	if o.Inclusion != nil && o.Inclusion.Block.Number >= o.LoneFrom {
		shown.State, shown.Inclusion = Sent, nil
		if o.Revised != nil { // Only the success of an earlier revision sets that aside.
			shown.ShowTerms(o.Revised)
			shown.Revised = nil
		}
	}
	for i := range shown.Tries {
		try := &shown.Tries[i]
		if !try.Open || try.Inclusion.Block.Number < o.LoneFrom {
			continue
		}
		if check := o.LastCheck; check != nil && check.Failure == try.Failure {
			shown.LastCheck = new(*check)
			shown.LastCheck.Failure = unseconded
		}
		try.Inclusion, try.Failure = Inclusion{}, unseconded
	}
	return &shown
}
