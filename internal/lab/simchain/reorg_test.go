package simchain_test

import (
	"sync"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/kestrel-perps/kestrel/internal/lab/perps"
	"github.com/kestrel-perps/kestrel/internal/lab/simchain"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
)

func TestFatesOfOrphans(t *testing.T) {
	for fate, want := range map[simchain.Orphans][2]int64{
		simchain.OrphansRemined: {3, 3}, simchain.OrphansReordered: {3, 3}, simchain.OrphansRepooled: {0, 3}, simchain.OrphansForgotten: {0, 0},
	} {
		t.Run(string(fate), func(t *testing.T) {
			r := newRig(t, gethLike)
			r.sendAll(r.run(alice, 0, 2))
			r.send(bob, 0)
			r.mine(1)
			orphan := r.head().Hash()
			r.mine(1)
			r.send(alice, 2)
			r.reorg(simchain.Reorg{Depth: 2, Orphans: fate})
			same(t, "head", r.status().Head, 3)
			same(t, "effects after the reorg", r.position(alice)+r.position(bob), want[0])
			same(t, "the orphan's state", must.Get(r.callAt(orphan, perps.Position(alice.address, 0))), 2)
			_, err := r.callAt(map[string]any{"blockHash": orphan, "requireCanonical": true}, perps.Price(0))
			r.refused(err, "hash is not currently canonical")
			r.mine(1)
			same(t, "alice's position a block later", r.position(alice), want[1])
		})
	}
}

func TestAnyAttemptCanWin(t *testing.T) {
	r := newRig(t, gethLike)
	first, second := r.send(alice, 0), r.send(alice, 0, fees(2*tip, 2*feeCap))
	r.faults(simchain.Faults{Winner: simchain.WinnerFirst})
	r.mine(1)
	same(t, "the replaced attempt won", r.receipt(first) != nil && r.receipt(second) == nil, true)

	noop := r.tx(alice, 0, data(nil), to(&alice.address), fees(3*tip, 3*feeCap))
	r.refused(r.try(noop), "nonce too low")
	r.reorg(simchain.Reorg{Depth: 1, Winner: simchain.WinnerLast})
	same(t, "the refused no-op won", r.receipt(noop) != nil && r.receipt(first) == nil, true)
	same(t, "position", r.position(alice), 0)
	r.reorg(simchain.Reorg{Depth: 2, Winner: simchain.WinnerFirst})
	same(t, "position", r.position(alice), 1)
}

func TestOrderRevertsTheSecondTime(t *testing.T) {
	r := newRig(t, gethLike)
	tx := r.send(alice, 0, data(perps.Execute(common.Hash{}, alice.address, 0, 1, 2500)))
	r.mine(1)
	same(t, "status", r.receipt(tx).Status, types.ReceiptStatusSuccessful)
	_, err := r.ctl.Reorg(t.Context(), simchain.Reorg{Depth: 2})
	r.refused(err, "too deep")
	_, err = r.ctl.Reorg(t.Context(), simchain.Reorg{Depth: 1, First: []simchain.Outside{{From: pauper.address}}})
	r.refused(err, "insufficient funds")
	r.reorg(simchain.Reorg{Depth: 1, First: []simchain.Outside{{To: perps.Address, Data: perps.SetPrice(0, 2501)}}})
	same(t, "status", r.receipt(tx).Status, types.ReceiptStatusFailed)
}

// Each of alice's transactions adds one to her position, so at any block it must equal her nonce.
func TestReadsAreConsistentUnderReorgs(t *testing.T) {
	const orders = 300
	r := newRig(t, gethLike, ticking, func(c *simchain.Config) {
		c.StateBlocks = 10_000
		c.Faults = simchain.Faults{
			ReorgEvery: simchain.Duration(40 * time.Millisecond), Reorg: simchain.Reorg{Depth: 3, Orphans: simchain.OrphansMixed},
		}
	})
	txs := r.run(alice, 0, orders)
	finished := func() bool { return r.nonce(alice) == orders && r.status().Reorgs >= 10 }
	var readers sync.WaitGroup
	defer readers.Wait()
	for deadline := time.Now().Add(patience); !finished(); {
		next := r.pendingNonce(alice)
		for _, tx := range txs[next:min(next+5, orders)] {
			_ = r.try(tx) // a reorg may have brought it back already
		}
		readers.Go(func() {
			at := r.head().Hash()
			position, nonce := must.Get(r.callAt(at, perps.Position(alice.address, 0))), must.Get(r.eth.NonceAtHash(t.Context(), alice.address, at))
			if position != int64(nonce) {
				t.Errorf("at %v the position is %d and the nonce %d", at, position, nonce)
			}
		})
		same(t, "in time", time.Now().Before(deadline), true)
		time.Sleep(time.Millisecond)
	}
}
