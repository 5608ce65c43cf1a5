package api

import (
	"bytes"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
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

// The reorg of a final block turns a failure into a fill. A restore then loses that, and the recovery finds the fill again.
func TestOpenBug407ACorrectedFillKeepsItsIDAfterARestore(t *testing.T) {
	knownbug.Expect(t, 407, `it has two IDs`)
	found := order.Event{Key: "k", Owner: order.OfClient, State: order.Confirmed}
	corrected := found
	corrected.Corrects = true
	if c := (&courier{shard: &storeclient.Shard{}}); c.eventID(&corrected, 1) != c.eventID(&found, 2) {
		t.Error("it has two IDs")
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

func TestAnEndThatHasOnlyMovedIsNotToldAsAnotherFill(t *testing.T) {
	first := order.Event{Key: "k", Owner: order.OfClient, State: order.Confirmed, Mined: &order.Inclusion{Hash: common.Hash{1}, Outcome: order.CallSucceeded}}
	second := first
	second.Mined, second.Corrects, second.Moved = &order.Inclusion{Hash: common.Hash{2}, Outcome: order.CallSucceeded}, true, true
	c := &courier{shard: &storeclient.Shard{}}
	c.States = []order.State{order.Confirmed}
	owed := c.letters(0, []order.Event{first, second})
	if len(owed) != 2 || owed[0].id == owed[1].id {
		t.Fatalf("got %v", owed)
	}
	if body := owed[1].body; bytes.Contains(body, []byte("confirmed")) || !bytes.Contains(body, []byte(`"order.moved"`)) || !bytes.Contains(body, []byte(common.Hash{2}.Hex())) {
		t.Errorf("it says %s", body)
	}
}
