package api

import (
	"math"

	"github.com/kestrel-perps/kestrel/client"
	rpcquota "github.com/kestrel-perps/kestrel/internal/chain/quota"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

func endpointsOf(views []wire.QuotaView) (endpoints []client.Endpoint) {
	for _, view := range views {
		shown := client.Endpoint{Endpoint: view.Place, Limit: math.Round(view.Limit), Learnt: view.Learnt}
		for kind := range rpcquota.Kinds {
			shown.Use = append(shown.Use, client.Work{Kind: kind.String(), Units: math.Round(view.Use[kind]), Waits: view.Held[kind]})
		}
		endpoints = append(endpoints, shown)
	}
	return endpoints
}
