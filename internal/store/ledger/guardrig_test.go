package ledger_test

import (
	"maps"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/internal/contracts"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

var noGuard, guardA, guardB = common.Address{}, common.Address{0x6a}, common.Address{0x6b}

const guardedFee = 1_000_003

// guardRig is a rig with a chain whose guards run carriers from their calldata.
type guardRig struct {
	*rig
	// signed has all that was ever journaled for each slot.
	signed map[order.Slot][]signedTx
	// fork has the blocks after firstBlock.
	fork []guardBlock
	// fate says what becomes of a call that no ticket stops.
	fate func(data string) contracts.Outcome
}

type signedTx struct {
	order.Tx
	hash common.Hash
}

type usedTicket struct {
	guard common.Address
	contracts.Ticket
}

// guardBlock is the chain's state after a block.
type guardBlock struct {
	nonces map[order.LaneID]order.Nonce
	used   map[usedTicket]bool
	// ran has the data of each call that has succeeded, in turn.
	ran []string
}

func newGuardRig(r *rig) *guardRig {
	return &guardRig{rig: r, signed: map[order.Slot][]signedTx{}, fate: func(string) contracts.Outcome { return contracts.Succeeded }}
}

func runGuarded(t *testing.T, test func(*guardRig)) {
	runMarked(t, func(r *rig) { test(newGuardRig(r)) })
}

func (r *guardRig) accept(specs ...*order.Spec) {
	r.Helper()
	for _, s := range specs {
		r.submit(s, wire.Saved)
	}
}

// fates makes calls end as listed by their data, and the others succeed.
func (r *guardRig) fates(listed map[string]contracts.Outcome) {
	r.fate = func(data string) contracts.Outcome { return max(listed[data], contracts.Succeeded) }
}

// manifest lists orders as a lane would.
func (r *guardRig) manifest(id order.LaneID, guard common.Address, keys ...string) (m *order.Manifest, specs []*order.Spec) {
	m = &order.Manifest{Guard: guard, Until: 2e9}
	for _, key := range keys {
		o := r.Order(key)
		item, _ := r.ItemThrough(o, guard)
		m.Members, specs = append(m.Members, order.Member{Order: o.ID, Revision: o.Spec.Revision, Turn: item.Turn, Tickets: item.Tickets, Gas: 100, Deadline: item.Deadline}), append(specs, o.Spec)
	}
	m.GiveTickets(specs, r.lane(id).NextTicket)
	return m, specs
}

func (r *guardRig) offer(id order.LaneID, tx wire.Unsigned, name order.Name, call order.Call) ledger.Outcome {
	write := &wire.Journal{Lane: id, Epoch: r.lane(id).Epoch, Checked: r.Chain(1).Cursor, Txs: []wire.Signed{{Tx: tx}}}
	hash, slot := r.withMark(write, name, call).Hash, order.Slot{Lane: id, Nonce: tx.Nonce}
	out := r.do(ledger.Op{Journal: write})
	if out.Refusal == nil {
		r.signed[slot] = append(r.signed[slot], signedTx{order.NewTx(slot, tx.Kind, call, tx.Fees).With(write.Txs[0].Tx.Mark), hash})
	}
	return out
}

func (r *guardRig) offerCarrier(id order.LaneID, m *order.Manifest, specs []*order.Spec) ledger.Outcome {
	slot := order.Slot{Lane: id, Nonce: r.lane(id).Next}
	call, err := m.Call(specs, r.MarkSecret(), slot)
	if err != nil {
		r.Fatal(err)
	}
	return r.offer(id, wire.Unsigned{Nonce: slot.Nonce, Kind: order.Original, Fees: order.Fees{Gas: 1000, Cap: 1}, Manifest: m}, order.CarrierName, call)
}

// try offers a carrier, or with noGuard the first key's plain call.
func (r *guardRig) try(id order.LaneID, guard common.Address, keys ...string) error {
	if o := r.Order(keys[0]); guard == noGuard {
		return r.offer(id, r.write(id, keys[0], order.Original).Txs[0].Tx, r.MarkSecret().Name(o.Spec), o.Spec.Call).Refusal
	}
	m, specs := r.manifest(id, guard, keys...)
	return r.offerCarrier(id, m, specs).Refusal
}

// carry returns the slot of a new carrier to guardA.
func (r *guardRig) carry(id order.LaneID, keys ...string) order.Slot {
	r.Helper()
	if err := r.try(id, guardA, keys...); err != nil {
		r.Fatalf("carry %v: %v", keys, err)
	}
	return order.Slot{Lane: id, Nonce: r.lane(id).Next - 1}
}

func (r *guardRig) replace(slot order.Slot, kind order.Kind) error {
	o := r.At(slot)
	tx := wire.Unsigned{Order: o.ID, Revision: o.Spec.Revision, Nonce: slot.Nonce, Position: len(o.Attempts), Kind: kind, Fees: order.Fees{Gas: 1000, Cap: uint64(10 + len(o.Attempts))}}
	return r.offer(slot.Lane, tx, r.MarkSecret().NameOf(o), o.Spec.Call).Refusal
}

func (r *guardRig) head() guardBlock {
	if len(r.fork) == 0 {
		return guardBlock{nonces: map[order.LaneID]order.Nonce{}, used: map[usedTicket]bool{}}
	}
	return r.fork[len(r.fork)-1]
}

// include mines a block with the newest attempt for each named lane's next nonce.
func (r *guardRig) include(lanes ...order.LaneID) {
	receipts := r.grow(func(txs []signedTx) signedTx { return txs[len(txs)-1] }, lanes...)
	r.mineAt(firstBlock+uint64(len(r.fork)), receipts...)
}

func (r *guardRig) grow(choose func([]signedTx) signedTx, lanes ...order.LaneID) (receipts []wire.Receipt) {
	b := guardBlock{maps.Clone(r.head().nonces), maps.Clone(r.head().used), slices.Clone(r.head().ran)}
	for _, id := range lanes {
		if txs := r.signed[order.Slot{Lane: id, Nonce: b.nonces[id]}]; txs != nil {
			receipts = append(receipts, r.execute(&b, choose(txs)))
			b.nonces[id]++
		}
	}
	r.fork = append(r.fork, b)
	return receipts
}

// reorg takes blocks away. The ledger learns of it with the next.
func (r *guardRig) reorg(depth int) { r.fork = r.fork[:len(r.fork)-depth] }

func (r *guardRig) execute(b *guardBlock, tx signedTx) wire.Receipt {
	signer := tx.Slot.Lane.Signer
	receipt := wire.Receipt{Signer: signer, Hash: tx.hash, GasUsed: 1000, Fee: *uint256.NewInt(guardedFee)}
	receipt.Tx = (&wire.OutsideTx{Hash: tx.hash, Nonce: tx.Slot.Nonce, Call: tx.Call, Mark: &tx.Mark}).Summary(signer)
	carrier, err := contracts.DecodeCarrier(tx.Call.Data)
	switch {
	case tx.Call.To == signer:
	case err != nil && r.fate(string(tx.Call.Data)) == contracts.Reverted:
		receipt.Reverted = true
	case err != nil:
		b.ran = append(b.ran, string(tx.Call.Data))
	default:
		for place := range carrier.Updates {
			receipt.Updates = append(receipt.Updates, wire.UpdateReceipt{Place: place, Succeeded: true})
		}
		for i := range carrier.Members {
			m := &carrier.Members[i]
			outcome := r.serve(b, tx.Call.To, m)
			receipt.Members = append(receipt.Members, wire.MemberReceipt{Mark: order.Mark(m.Mark), Record: order.Record{Outcome: outcome}, GasUsed: 10 * uint64(len(m.Call.Data))})
			if outcome == contracts.NotReached {
				break
			}
		}
	}
	return receipt
}

func (r *guardRig) serve(b *guardBlock, guard common.Address, m *contracts.Member) contracts.Outcome {
	var none contracts.Ticket
	switch {
	case b.used[usedTicket{guard, m.Ticket}]:
		return contracts.TicketUsed
	case m.Set != none && b.used[usedTicket{guard, m.Set}]:
		return contracts.SetWon
	case m.Prerequisite != none && !b.used[usedTicket{guard, m.Prerequisite}]:
		return contracts.PrerequisiteUnmet
	}
	outcome := r.fate(string(m.Call.Data))
	if outcome == contracts.Succeeded {
		b.used[usedTicket{guard, m.Ticket}], b.used[usedTicket{guard, m.Set}], b.ran = true, true, append(b.ran, string(m.Call.Data))
	}
	return outcome
}

// fall fires the stops, with no new block.
func (r *guardRig) fall() {
	r.observe(wire.Observation{At: r.Chain(1).Cursor, Readings: []wire.Reading{{Probe: price.Digest()}}})
}
