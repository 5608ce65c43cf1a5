package store

import (
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/store/replica"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// Signatures are deterministic, so a replacement at an earlier attempt's fees is that very transaction.
func TestTwoAttemptsWithOneHashAreSavedAndFound(t *testing.T) {
	s, lane := openIn(t, t.TempDir()), order.LaneID{ChainID: 1, Signer: common.Address{0xa}}
	head, spec := order.BlockRef{Number: 100, Hash: common.Hash{1}}, &order.Spec{Key: "k", ChainID: 1}
	fees := order.Fees{Gas: 21_000, Cap: 10}
	hash := order.NewTx(order.Slot{Lane: lane}, order.Original, spec.Call, fees).Hash(&[65]byte{})
	attempt := func(position int, kind order.Kind) ledger.Op {
		tx := wire.Unsigned{Order: 1, Kind: kind, Position: position, Fees: fees}
		return ledger.Op{Journal: &wire.Journal{Lane: lane, Epoch: 1, Checked: head, Txs: []wire.Signed{{Tx: tx, Hash: hash}}}}
	}
	entry := ledger.Encode(&ledger.Command{Time: 1, Ops: []ledger.Op{
		{Raise: ledger.Format},
		{AddLanes: []order.LaneID{lane}},
		{Grant: &ledger.Grant{Lane: lane, Holder: "executor"}},
		{Grant: &ledger.Grant{Lane: order.WholeChain(1), Holder: "executor"}},
		{Observation: &wire.Observation{
			ChainID: 1, Epoch: 1, Blocks: []wire.Block{{Ref: head}}, At: head, Final: &order.BlockRef{Number: 90},
			Accounts: []wire.Account{{Signer: lane.Signer, Quiet: true}},
		}},
		{Submit: []ledger.Submission{{Spec: spec}}},
		attempt(0, order.Original), attempt(1, order.FeeBump),
	}})
	must.Do(t, s.Apply([]replica.Entry{{Index: 1, Data: entry}}))
	if attempts := len(s.ledger.Order("k").Attempts); attempts != 2 {
		t.Fatalf("it has %d attempts", attempts)
	}
	must.Do(t, s.saveDurably())
	if found := ledger.Scan(s.disk, &wire.Request{Find: &hash}).Orders; len(found) != 1 {
		t.Fatalf("the hash finds %d orders", len(found))
	}
}
