package api

import (
	"net/http"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// Bug 887.
func TestAShrunkOrderWhoseNonceWasTakenIsExplainedWhileNoLaneIsHalted(t *testing.T) {
	r := newRig(t, 1)
	taken := &order.Order{Spec: &order.Spec{Key: "k", ChainID: 9001}, State: order.Failed, Failure: &order.Failure{Reason: order.NonceTaken}, Shrunk: new(order.Shrunk)}
	for halt, explained := range map[string]bool{"": true, "a nonce was used outside": false} {
		r.play(func(_ int, request *wire.Request) *wire.Reply {
			if request.Get != nil {
				return &wire.Reply{Orders: []order.Redacted{order.Redact(taken)}}
			}
			o := overviewOf(0)
			o.Lanes = []wire.LaneView{
				{Lane: order.Lane{ID: order.LaneID{ChainID: 9001, Signer: common.Address{1}}}},
				{Lane: order.Lane{ID: order.LaneID{ChainID: 9001, Signer: common.Address{2}}, Halt: halt}},
			}
			return &wire.Reply{Overview: o}
		})
		if got := as[client.Order](t, r.expect("GET /v1/orders/k", "", http.StatusOK, "")); got.Explained != explained {
			t.Errorf("with the halt %q it shows %+v", halt, got)
		}
	}
}
