package ledger_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// includeMany leaves 800 orders in a block, among a long backlog or not.
func (r *rig) includeMany(long bool) {
	restarts := r.restarts
	r.restarts = false // That would take seconds.
	var receipts []wire.Receipt
	for i := range 800 {
		r.submit(spec(fmt.Sprint(i)), wire.Saved)
		receipts = append(receipts, r.sign(laneA, fmt.Sprint(i), order.Original))
	}
	if r.mine(receipts...); long {
		r.PretendBacklog(ledger.LongBacklog)
	}
	r.restarts = restarts
}

func (r *rig) expectConfirmed(want uint64) {
	r.Helper()
	if got := r.Counts()[order.Confirmed]; got != want {
		r.Fatalf("%d orders are confirmed, want %d", got, want)
	}
}

func TestALongBacklogEndsAtAPace(t *testing.T) {
	run(t, func(r *rig) {
		r.includeMany(true)
		r.finalize()
		r.pass(10 * time.Millisecond)
		r.expectConfirmed(256)
		r.submit(spec("new"), wire.Saved) // Ends outrun arrivals, however fast those come.
		r.expectConfirmed(258)
		if !r.HasWork(r.now) {
			r.Fatal("no entry would come for the rest")
		}
		r.pass(time.Millisecond)
		r.expectConfirmed(514)
		r.pass(-time.Hour)
		r.expectConfirmed(770)
	})
}

func TestAShortBacklogOrOneOfVersion7EndsAsEntriesCome(t *testing.T) {
	for version, long := range map[uint8]bool{7: true, ledger.Format: false} {
		r := newRig(t, version, false)
		r.includeMany(long)
		r.finalize()
		r.pass(0)
		r.expectConfirmed(512)
	}
}

func TestAnotherChainsOrdersDoNotWaitBehindABacklog(t *testing.T) {
	r := newRig(t, ledger.Format, false)
	r.includeMany(true)
	other := order.LaneID{ChainID: 2, Signer: laneA.Signer}
	observe := func(seen wire.Observation) {
		seen.ChainID, seen.Epoch = other.ChainID, 1
		r.do(ledger.Op{Observation: &seen})
	}
	r.do(ledger.Op{AddLanes: []order.LaneID{other}})
	r.do(ledger.Op{Grant: &ledger.Grant{Lane: other, Holder: "executor"}})
	r.do(ledger.Op{Grant: &ledger.Grant{Lane: order.LaneID{ChainID: other.ChainID}, Holder: "executor"}})
	first := r.block(500)
	observe(wire.Observation{Blocks: []wire.Block{first}, At: first.Ref, Final: &order.BlockRef{Number: 490}, Accounts: []wire.Account{{Signer: other.Signer, Quiet: true}}})
	r.submit(spec("other", func(s *order.Spec) { s.ChainID = other.ChainID }), wire.Saved)
	o := r.Order("other")
	tx := wire.Unsigned{Order: o.ID, Kind: order.Original, Fees: order.Fees{Gas: 21_000, Cap: 10}}
	hash := order.NewTx(order.Slot{Lane: other}, tx.Kind, o.Spec.Call, tx.Fees).Hash(&[65]byte{})
	r.journal(&wire.Journal{Lane: other, Epoch: 1, Checked: first.Ref, Txs: []wire.Signed{{Tx: tx, Hash: hash}}}, nil)
	mined := r.block(501, wire.Receipt{Signer: other.Signer, Hash: hash})

	r.finalize()
	r.now = r.now.Add(time.Second)
	observe(wire.Observation{Blocks: []wire.Block{mined}, Final: &mined.Ref})
	r.expect("other", order.Confirmed, "")
	r.expectConfirmed(512)
}
