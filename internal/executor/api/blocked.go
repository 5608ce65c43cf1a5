package api

import (
	"bytes"
	"slices"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// addBlocked adds one shard's blocked stops to those of the others.
func addBlocked(all []client.Blocked, views []wire.BlockedView) []client.Blocked {
	for _, view := range views {
		f := &view.Failure
		at := slices.IndexFunc(all, func(b client.Blocked) bool {
			manner := (&order.Failure{RevertData: string(b.RevertData)}).Manner()
			return b.To == view.Contract && bytes.Equal(b.Selector, view.Selector) && b.Reason == string(f.Reason) && manner == f.Manner()
		})
		if at < 0 {
			failure := client.Failure{Reason: string(f.Reason), Detail: f.Detail}
			if f.RevertData != "" {
				failure.RevertData = []byte(f.RevertData)
			}
			at, all = len(all), append(all, client.Blocked{Failure: failure, To: view.Contract})
			if len(view.Selector) > 0 {
				all[at].Selector = view.Selector
			}
		}
		all[at].Stops, all[at].OldestMS = all[at].Stops+view.Stops, max(all[at].OldestMS, view.Oldest.Milliseconds())
	}
	slices.SortStableFunc(all, func(a, b client.Blocked) int { return b.Stops - a.Stops })
	return all
}
