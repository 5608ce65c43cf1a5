package api

import (
	"bytes"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

func TestTheShardsBlockedStopsAreAddedUpByCause(t *testing.T) {
	got := blockedOf([]wire.BlockedView{
		{Manner: "closed", Stops: 3, Oldest: time.Second}, {Manner: "halted", Stops: 2, Oldest: time.Minute}, {Manner: "halted", Stops: 2, Oldest: time.Second},
	})
	if len(got) != 2 || got[0].Stops != 4 || got[0].OldestMS != 60_000 || got[1].Stops != 3 {
		t.Errorf("%+v", got)
	}
}

func TestAConfinedTokenIsNotShownWhyOthersStopsAreBlocked(t *testing.T) {
	for r, shown := range map[*rig]bool{newRig(t, 1): true, confinedRig(t, "{a}"): false} {
		blocked := []wire.BlockedView{{Stops: 1, Failure: order.Failure{Reason: order.PreconditionFailed, Detail: "which is not gte 2450"}}}
		r.always(wire.Reply{Overview: &wire.Overview{Chains: []wire.ChainView{{Chain: order.Chain{ID: 9001}, Health: wire.Healthy, Blocked: blocked}}}})
		if got := r.expect("GET /v1/chains/9001", "", 200, ""); bytes.Contains(got.body, []byte("2450")) != shown {
			t.Errorf("shown is to be %t: %s", shown, got.body)
		}
	}
}
