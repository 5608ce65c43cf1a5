package api

import (
	"net/http"
	"testing"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// Bug 519.
func TestAFigureThatWasNeverReadIsNotShownAsZero(t *testing.T) {
	r := newRig(t, 1)
	for _, read := range []bool{false, true} {
		r.play(func(int, *wire.Request) *wire.Reply {
			o := overviewOf(0)
			o.Lanes[0].Lane = order.Lane{ID: order.LaneID{ChainID: 9001}, Mode: order.Active, Started: read}
			if o.Chains[0].Chain.Cursor, o.Chains[0].Queue = (order.BlockRef{}), (wire.QueueView{}); read { // Block 0 is empty and free.
				o.Chains[0].Chain.Cursor.Hash[0], o.Chains[0].Queue.GasLimit = 1, 1
			}
			return &wire.Reply{Overview: o}
		})
		status := as[client.Status](t, r.expect("GET /v1/status", "", http.StatusOK, ""))
		lane, chain := as[client.LaneList](t, r.expect("GET /v1/lanes", "", http.StatusOK, "")).Lanes[0], status.Chains[0]
		for _, figure := range []client.Amount{lane.Balance, status.Funds[0].Balance, chain.Fees.BaseFee, chain.Fees.OwnFee, chain.Fees.Tip} {
			if figure != map[bool]client.Amount{true: "0"}[read] || lane.Unstarted == read || chain.Unread == read {
				t.Fatalf("read %t: it shows %+v and %+v", read, lane, chain)
			}
		}
	}
}

// Bug 895.
func TestARetiredKeyShowsNoBalance(t *testing.T) {
	r := newRig(t, 1)
	o := overviewOf(0)
	o.Lanes[0].Lane.Started, o.Lanes[0].Lane.Balance[0], o.Lanes[0].Retired, o.Lanes[0].Health = true, 100, true, wire.Draining
	r.always(wire.Reply{Overview: o})
	if lane := as[client.LaneList](t, r.expect("GET /v1/lanes", "", http.StatusOK, "")).Lanes[0]; lane.Balance != "" || lane.Advice != "" {
		t.Errorf("it shows %+v", lane)
	}
}
