package ledger_test

import (
	"errors"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/memdisk"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

var (
	laneA = order.LaneID{ChainID: 1, Signer: common.Address{0xa}}
	laneB = order.LaneID{ChainID: 1, Signer: common.Address{0xb}}
)

// firstBlock is the head when following starts. Every lane starts at nonce zero.
const firstBlock = 100

// rig drives a ledger. With restarts set, it checkpoints and reopens it after every command, so
// that each test also shows that the disk holds all that the rules depend on.
type rig struct {
	testing.TB
	*ledger.Ledger
	disk     *memdisk.Disk
	restarts bool
	shards   int
	now      order.Time
	// blocks holds the canonical hashes, by number.
	blocks map[uint64]common.Hash
	hashes byte
}

func run(t *testing.T, test func(*rig)) { runAt(t, ledger.Format, test) }

// runAt starts the ledger at a version.
func runAt(t *testing.T, version uint8, test func(*rig)) {
	for name, restarts := range map[string]bool{"in memory": false, "restarting": true} {
		t.Run(name, func(t *testing.T) { test(newRig(t, version, restarts)) })
	}
}

func newRig(t testing.TB, version uint8, restarts bool) *rig {
	return newRigOf(t, 1, version, restarts)
}

// newRigOf starts the first of some shards.
func newRigOf(t testing.TB, shards int, version uint8, restarts bool) *rig {
	r := &rig{TB: t, shards: shards, disk: &memdisk.Disk{}, restarts: restarts, now: order.TimeOf(time.Unix(1e9, 0)), blocks: map[uint64]common.Hash{}}
	if r.reopen(); version > r.Version() {
		r.do(ledger.Op{Raise: version})
	}
	r.do(ledger.Op{AddLanes: []order.LaneID{laneA, laneB}})
	for _, id := range []order.LaneID{laneA, laneB, {ChainID: 1}} {
		r.do(ledger.Op{Grant: &ledger.Grant{Lane: id, Holder: "executor"}})
	}
	first := r.block(firstBlock)
	r.observe(wire.Observation{
		Blocks: []wire.Block{first}, At: first.Ref, Final: &order.BlockRef{Number: firstBlock - 8},
		Accounts: []wire.Account{{Signer: laneA.Signer, Quiet: true}, {Signer: laneB.Signer, Quiet: true}},
	})
	return r
}

func (r *rig) reopen() {
	var err error
	if r.Ledger, err = ledger.Open(r.disk, 0, max(r.shards, 1)); err != nil {
		r.Fatal(err)
	}
}

func (r *rig) save() {
	checkpoint := r.Checkpoint()
	checkpoint.Write(r.disk.Table())
	r.Saved(checkpoint)
}

func (r *rig) do(op ledger.Op) ledger.Outcome {
	command, err := ledger.Decode(ledger.Encode(&ledger.Command{Time: r.now, Ops: []ledger.Op{op}}))
	if err != nil {
		r.Fatal(err)
	}
	if !r.restarts {
		r.Prove(command)()
	}
	outcomes, _ := r.Apply(r.Applied()+1, command)
	if r.restarts {
		r.save()
		r.reopen()
	}
	return outcomes[0]
}

func (r *rig) pass(d time.Duration) {
	r.now = r.now.Add(d)
	r.do(ledger.Op{})
}

func spec(key string, edits ...func(*order.Spec)) *order.Spec {
	s := &order.Spec{Key: key, ChainID: 1, Call: order.Call{To: common.Address{0xc}, Data: []byte(key)}}
	for _, edit := range edits {
		edit(s)
	}
	return s
}

func (r *rig) submit(s *order.Spec, want wire.Status) {
	r.Helper()
	if got := r.do(ledger.Op{Submit: []ledger.Submission{{Spec: s}}}).Results[0].Status; got != want {
		r.Fatalf("submit %s: status %d, want %d", s.Key, got, want)
	}
}

func (r *rig) cancel(key string, want wire.Status) {
	r.Helper()
	if got := r.do(ledger.Op{Cancel: []string{key}}).Results[0].Status; got != want {
		r.Fatalf("cancel %s: status %d, want %d", key, got, want)
	}
}

func (r *rig) lane(id order.LaneID) *order.Lane { return r.Lanes()[id.Signer[0]-laneA.Signer[0]] }

// write prepares a valid journal write for an order's next attempt.
func (r *rig) write(id order.LaneID, key string, kind order.Kind) *wire.Journal {
	o := r.Order(key)
	item, _ := r.Item(o)
	tx := wire.Unsigned{
		Order: o.ID, Revision: o.Spec.Revision, Turn: item.Turn, Nonce: o.Nonce, Position: len(o.Attempts),
		Kind: kind, Fees: order.Fees{Gas: 21_000, Cap: uint64(10 + len(o.Attempts))},
	}
	if kind == order.Original {
		tx.Nonce = r.lane(id).Next
	}
	hash := order.NewTx(order.Slot{Lane: id, Nonce: tx.Nonce}, kind, o.Spec.Call, tx.Fees).Hash(&[65]byte{})
	return &wire.Journal{Lane: id, Epoch: r.lane(id).Epoch, Checked: r.Chain(1).Cursor, Txs: []wire.Signed{{Tx: tx, Hash: hash}}}
}

func (r *rig) journal(write *wire.Journal, want error) {
	r.Helper()
	if got := r.do(ledger.Op{Journal: write}).Refusal; !errors.Is(got, want) {
		r.Fatalf("journal: got %v, want %v", got, want)
	}
}

// sign journals an order's next attempt, and returns the receipt that it would have.
func (r *rig) sign(id order.LaneID, key string, kind order.Kind) wire.Receipt {
	r.Helper()
	write := r.write(id, key, kind)
	r.journal(write, nil)
	return wire.Receipt{Signer: id.Signer, Hash: write.Txs[0].Hash}
}

// block makes a new canonical block at a height.
func (r *rig) block(number uint64, receipts ...wire.Receipt) wire.Block {
	r.hashes++
	r.blocks[number] = common.Hash{r.hashes}
	return wire.Block{Ref: order.BlockRef{Number: number, Hash: r.blocks[number]}, Parent: r.blocks[number-1], Receipts: receipts}
}

func (r *rig) observe(seen wire.Observation) *ledger.Followed {
	seen.ChainID, seen.Epoch = 1, r.Chain(1).Epoch
	return r.do(ledger.Op{Observation: &seen}).Followed
}

func (r *rig) mineAt(number uint64, receipts ...wire.Receipt) *ledger.Followed {
	return r.observe(wire.Observation{Blocks: []wire.Block{r.block(number, receipts...)}})
}

func (r *rig) mine(receipts ...wire.Receipt) { r.mineAt(r.Chain(1).Cursor.Number+1, receipts...) }

func (r *rig) finalize() { r.observe(wire.Observation{Final: new(r.Chain(1).Cursor)}) }

func (r *rig) expect(key string, state order.State, reason order.Reason) {
	r.Helper()
	o := r.Order(key)
	got := order.Reason("")
	if o.Failure != nil {
		got = o.Failure.Reason
	}
	if o.State != state || got != reason {
		r.Fatalf("%s is %s (%s), want %s (%s)", key, o.State, got, state, reason)
	}
}
