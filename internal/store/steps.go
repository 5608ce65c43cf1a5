package store

import (
	"github.com/kestrel-perps/kestrel/internal/node/trace"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
)

// traceChanges notes the orders that an entry has fired, or given a slot.
func traceChanges(changes []ledger.Change) {
	fired, saved := trace.Step{Kind: trace.Fired}, trace.Step{Kind: trace.Saved}
	for _, change := range changes {
		switch old, o := change.Old, change.New; {
		case old == nil || old.State == o.State || o.IsCarrier():
		case old.State == order.Waiting && o.State == order.Queued:
			fired.Keys = append(fired.Keys, o.Spec.Key)
		case old.State == order.Queued && o.State == order.Sent:
			saved.Keys = append(saved.Keys, o.Spec.Key)
		}
	}
	for _, step := range []trace.Step{fired, saved} {
		if len(step.Keys) > 0 {
			trace.Note(step)
		}
	}
}
