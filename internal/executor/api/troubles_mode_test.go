package api

import (
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// Bug 892. Beside a silent shard it is the lanes that show as paused.
func TestALaneThatItsChainPausesNamesTheChainsChange(t *testing.T) {
	r := newRig(t, 2)
	r.play(func(shard int, _ *wire.Request) *wire.Reply {
		if shard == 1 {
			return &wire.Reply{Problem: wire.Denied}
		}
		o := overviewOf(0)
		chain, lane := &o.Chains[0], &o.Lanes[0]
		chain.Health, chain.Chain.Mode, chain.Chain.Changed = wire.Paused, order.Paused, order.Change{By: "pauser", At: 1, ModeBy: "pauser", ModeAt: 1}
		lane.Health, lane.Lane.Mode, lane.Lane.Changed = wire.Paused, order.Active, order.Change{By: "other", At: 2}
		return &wire.Reply{Overview: o}
	})
	troubles := as[client.Status](t, r.expect("GET /v1/status", "", http.StatusOK, "")).Troubles
	names := func(who string) bool {
		return slices.ContainsFunc(troubles, func(w client.Warning) bool { return strings.Contains(w.Detail, "by "+who) })
	}
	if !names("pauser") || names("other") {
		t.Errorf("got %+v", troubles)
	}
}
