package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/store/replica"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

const (
	benchLanes     = 50
	ordersPerBlock = 1000
	benchGasUsed   = 52_000
)

var benchContract = common.HexToAddress("0x5fbdb2315678afecb367f032d93f642f64180aa3")

// BenchmarkVoter is one follower's work on its state, without the network or the log. An operation is an order's whole
// life. Compaction grows with the data, so run it long: -benchtime 5000000x.
func BenchmarkVoter(b *testing.B) {
	for _, c := range []struct {
		name string
		// These count blocks.
		checkpointEvery, finalAfter uint64
	}{{"3000 a second", 15, 12}, {"30000 a second", 150, 120}, {"slow finality", 15, 1000}} {
		b.Run(c.name, func(b *testing.B) {
			v := blankVoter(b).start()
			var applying, saving time.Duration
			for block := range uint64(b.N/ordersPerBlock + 1) {
				applying += v.block(c.finalAfter)
				if began := time.Now(); (block+1)%c.checkpointEvery == 0 {
					must.Do(b, errors.Join(v.saveDurably(), v.fillFilter()))
					saving += time.Since(began)
				}
			}
			disk, n := v.disk.db.Metrics(), float64(b.N)
			b.ReportMetric(float64(applying)/n, "apply-ns/op")
			b.ReportMetric(float64(saving)/n, "save-ns/op")
			b.ReportMetric(float64(disk.Compact.Duration)/n, "compact-ns/op")
			b.ReportMetric(float64(disk.Total().TableBytesCompacted)/n, "compacted-B/op")
			b.ReportMetric(float64(disk.Total().TablesSize)/n, "disk-B/op")
			b.ReportMetric(float64(disk.Total().TablesCount), "files")
		})
	}
}

// voter feeds a store the commands of one chain's steady traffic.
type voter struct {
	*store
	testing.TB
	random  *rand.ChaCha8
	traders *rand.Zipf
	blocks  []order.BlockRef
	orders  order.ID
	// applied, if set, is given each entry.
	applied func(replica.Entry)
}

func blankVoter(tb testing.TB) *voter {
	v := &voter{store: openIn(tb, tb.TempDir()), TB: tb, random: rand.NewChaCha8([32]byte{}), blocks: []order.BlockRef{{}}}
	v.traders = rand.NewZipf(rand.New(v.random), 1.01, 1, 400_000*200)
	return v
}

// start gives it a chain with lanes.
func (v *voter) start() *voter {
	start := &wire.Observation{ChainID: 1, Epoch: 1, Blocks: []wire.Block{{}}, Final: &order.BlockRef{}}
	var ops []ledger.Op
	for i := range byte(benchLanes) {
		id := order.LaneID{ChainID: 1, Signer: common.Address{i + 1}}
		ops = append(ops, ledger.Op{AddLanes: []order.LaneID{id}}, ledger.Op{Grant: &ledger.Grant{Lane: id, Holder: "e"}})
		start.Accounts = append(start.Accounts, wire.Account{Signer: id.Signer, Quiet: true})
	}
	v.do(append(ops, ledger.Op{Grant: &ledger.Grant{Lane: order.LaneID{ChainID: 1}, Holder: "e"}}, ledger.Op{Observation: start})...)
	return v
}

func (v *voter) do(ops ...ledger.Op) time.Duration {
	entry := replica.Entry{Index: v.ledger.Applied() + 1, Data: ledger.Encode(&ledger.Command{Time: order.TimeOf(time.Now()), Ops: ops})}
	if v.applied != nil {
		v.applied(entry)
	}
	began := time.Now()
	must.Do(v, v.Apply([]replica.Entry{entry}))
	return time.Since(began)
}

func (v *voter) noise(bytes []byte) { _, _ = v.random.Read(bytes) } // It never fails.

// spec has the sizes and the entropy of the standard load's orders.
func (v *voter) spec() *order.Spec {
	position := v.traders.Uint64()
	trader, market := position/200, position%200
	call := func(words ...uint64) []byte {
		data := []byte{1, 2, 3, byte(len(words))}
		for _, word := range words {
			data = binary.BigEndian.AppendUint64(append(data, make([]byte, 24)...), word)
		}
		return data
	}
	spec := &order.Spec{
		Key: fmt.Sprintf("{acct-%d:9001:m%d}plain-5f3a9c21e-%d", trader, market, v.orders), ChainID: 1, GasLimit: 120_000,
		Call: order.Call{To: benchContract, Data: call(0, trader, market, 5, 0)},
		Preconditions: []order.Condition{
			{Probe: order.Probe{To: benchContract, Data: call(market)}, Op: order.Gte, Value: [4]uint64{v.random.Uint64() >> 32}},
			{Probe: order.Probe{To: benchContract, Data: call(trader, market)}, Op: order.Gte, Value: [4]uint64{1 << 63, 1 << 63, 1 << 63, 1 << 63}},
		},
	}
	v.noise(spec.Call.Data[4:36])
	return spec
}

func (v *voter) signed(slot order.Slot, id order.ID, spec *order.Spec) wire.Signed {
	return v.seal(wire.Unsigned{Order: id, Fees: order.Fees{Gas: spec.GasLimit}}, slot, v.ledger.MarkSecret().Name(spec), spec.Call)
}

// seal makes tx the original of a slot.
func (v *voter) seal(tx wire.Unsigned, slot order.Slot, name order.Name, call order.Call) wire.Signed {
	tx.Nonce, tx.Kind, tx.Fees.Tip, tx.Fees.Cap = slot.Nonce, order.Original, 1_500_000, 20e9
	whole := order.NewTx(slot, order.Original, call, tx.Fees)
	tx.Mark = v.ledger.MarkSecret().Mark(name, whole)
	signed := wire.Signed{Tx: tx}
	v.noise(signed.Signature[:64])
	signed.Hash = whole.With(tx.Mark).Hash(&signed.Signature)
	return signed
}

func benchReceipt(signer common.Address, hash common.Hash) wire.Receipt {
	return wire.Receipt{Signer: signer, Hash: hash, GasUsed: benchGasUsed, Fee: [4]uint64{5e12}}
}

// block submits, signs and mines a block's orders, and returns the time taken to apply that.
func (v *voter) block(finalAfter uint64) time.Duration {
	head := v.blocks[len(v.blocks)-1]
	mined := wire.Block{Ref: order.BlockRef{Number: head.Number + 1}, Parent: head.Hash}
	v.noise(mined.Ref.Hash[:])
	v.blocks = append(v.blocks, mined.Ref)
	var submits, writes []ledger.Op
	for _, lane := range v.ledger.Lanes() {
		submit, write := ledger.Op{}, &wire.Journal{Lane: lane.ID, Epoch: 1, Checked: head}
		for i := range order.Nonce(ordersPerBlock / benchLanes) {
			v.orders++
			spec := v.spec()
			signed := v.signed(order.Slot{Lane: lane.ID, Nonce: lane.Next + i}, v.orders, spec)
			submit.Submit, write.Txs = append(submit.Submit, ledger.Submission{Spec: spec}), append(write.Txs, signed)
			mined.Receipts = append(mined.Receipts, benchReceipt(lane.ID.Signer, signed.Hash))
		}
		submits, writes = append(submits, submit), append(writes, ledger.Op{Journal: write})
	}
	final := v.blocks[mined.Ref.Number-min(finalAfter, mined.Ref.Number)]
	took := v.do(submits...) + v.do(writes...) + v.do(ledger.Op{Observation: &wire.Observation{ChainID: 1, Epoch: 1, Blocks: []wire.Block{mined}, Final: &final}})
	if counts := v.ledger.Counts(); counts[order.Included]+counts[order.Confirmed] != uint64(v.orders) {
		v.Fatalf("of %d orders, these are in each state: %v", v.orders, counts)
	}
	return took
}
