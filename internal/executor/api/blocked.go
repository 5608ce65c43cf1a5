package api

import (
	"bytes"
	"slices"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// blockedOf adds up the shards' blocked stops.
func blockedOf(ofShards []wire.BlockedView) (all []client.Blocked) {
	var views []wire.BlockedView
	for _, view := range ofShards {
		at := slices.IndexFunc(views, func(v wire.BlockedView) bool {
			return v.Contract == view.Contract && bytes.Equal(v.Selector, view.Selector) && v.Failure.Reason == view.Failure.Reason && v.Manner == view.Manner
		})
		if at < 0 {
			views = append(views, view)
		} else {
			views[at].Add(view.Stops, view.Oldest)
		}
	}
	slices.SortStableFunc(views, func(a, b wire.BlockedView) int { return b.Stops - a.Stops })
	for _, v := range views {
		failure := client.Failure{Reason: string(v.Failure.Reason), Detail: v.Failure.Detail, RevertData: append([]byte(nil), v.Failure.RevertData...)}
		all = append(all, client.Blocked{Failure: failure, To: v.Contract, Selector: append([]byte(nil), v.Selector...), Stops: v.Stops, OldestMS: v.Oldest.Milliseconds()})
	}
	return all
}
