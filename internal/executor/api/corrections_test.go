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

// Bug 407. The reorg of a final block turns a failure into a fill. A restore then loses that, and the recovery finds the fill again.
func TestACorrectedFillKeepsItsIDAfterARestore(t *testing.T) {
	found := order.Event{Key: "k", Owner: order.OfClient, State: order.Confirmed, Told: 1}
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

func TestAnEndThatIsToldAgainHasAnIDOfItsOwnThatARestoreKeeps(t *testing.T) {
	c, seen := &courier{shard: &storeclient.Shard{}}, map[string]bool{}
	for _, e := range []struct {
		told  uint16
		block byte
	}{{1, 1}, {2, 1}, {2, 2}, {3, 1}} {
		event := order.Event{Key: "k", Owner: order.OfClient, State: order.Confirmed, Corrects: e.told > 1, Told: e.told, Mined: &order.Inclusion{Block: order.BlockRef{Hash: common.Hash{e.block}}}}
		id := c.eventID(&event, 1)
		if seen[id] || id != c.eventID(&event, 2) {
			t.Errorf("%+v has an earlier event's ID, or one that depends on its number", e)
		}
		seen[id] = true
	}
	if before8 := (order.Event{Key: "k", Owner: order.OfClient, State: order.Confirmed}); !seen[c.eventID(&before8, 3)] {
		t.Error("a first end has another ID than version 7 gave it")
	}
}

func TestOnlyEndsArePostedDuringARecovery(t *testing.T) {
	c := &courier{shard: &storeclient.Shard{}}
	c.States = []order.State{order.Waiting, order.Confirmed}
	owed := c.letters(0, []order.Event{
		{Key: "replayed", State: order.Waiting, InRecovery: true}, {Key: "kept", State: order.Confirmed, InRecovery: true, FeeIncomplete: true}, {Key: "new", State: order.Waiting},
	})
	if len(owed) != 2 || !bytes.Contains(owed[0].body, []byte(`"fee_incomplete":true`)) || owed[1].key != "new" {
		t.Errorf("got %v", owed)
	}
}
