package api

import (
	"bytes"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/node/storeclient"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// After the reorg of a final block, a call that had been given up is mined, and reverts.
func TestAChangeFromOneFailureToAnotherHasItsOwnWebhookID(t *testing.T) {
	first := order.Event{Key: "k", Owner: order.OfClient, State: order.Failed, Reason: order.Unincludable}
	second := first
	second.Reason, second.Outcome, second.Corrects = order.Reverted, order.CallReverted, true
	if c := (&courier{shard: &storeclient.Shard{}}); c.eventID(&first, 1) == c.eventID(&second, 2) {
		t.Error("both have one ID, so a receiver drops the second as a repeat")
	}
}

func TestAnOrderWhoseAdoptedTransactionWasUndoneShowsItsHashAndNoBlock(t *testing.T) {
	saved := &order.Order{
		Spec: parsed(parseOrder([]byte(fullOrder))), State: order.Failed, Failure: &order.Failure{Reason: order.NonceTaken},
		Adoption: &order.Adoption{By: "operator"}, Inclusion: &order.Inclusion{Hash: common.Hash{1}, Outcome: order.TakenByOutsideTx},
	}
	if body := appendOrder(nil, saved); as[client.Order](t, reply{body: body}).TxHash != saved.Inclusion.Hash || bytes.Contains(body, []byte("block_number")) {
		t.Errorf("it shows %s", body)
	}
}
