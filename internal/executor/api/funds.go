package api

import (
	"cmp"
	"slices"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

func fundsOf(overviews []*wire.Overview) (funds []client.Funds) {
	for _, overview := range overviews {
		for i := range overview.Lanes {
			if view := &overview.Lanes[i]; !view.Retired {
				lane := laneOf(overview.Shard, view)
				funds = append(funds, client.Funds{ChainID: lane.ChainID, Signer: lane.Signer, Balance: lane.Balance, LastsMS: lane.LastsMS, Treasury: lane.Treasury})
			}
		}
	}
	slices.SortFunc(funds, func(a, b client.Funds) int { return cmp.Or(a.Signer.Cmp(b.Signer), cmp.Compare(a.ChainID, b.ChainID)) })
	return funds
}
