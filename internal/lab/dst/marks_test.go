package dst

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"strings"

	"github.com/ethereum/go-ethereum/core/types"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// The prices of an access list's entries.
const listedAddressGas, listedKeyGas = 2400, 1900

// markGas is what a mark adds to a transaction.
const markGas = listedAddressGas + listedKeyGas

// clusterSecret is in every store's credentials.
var clusterSecret = order.MarkSecret([]byte("the secret of a simulated shard."))

func listGas(list types.AccessList) uint64 {
	return uint64(len(list)*listedAddressGas + list.StorageKeys()*listedKeyGas)
}

// mark returns what a node shows of a transaction's access list, if that is one address and one key.
func (tx *transaction) mark() *order.Mark {
	if len(tx.list) != 1 || len(tx.list[0].StorageKeys) != 1 {
		return nil
	}
	return new(order.Mark(slices.Concat(tx.list[0].Address[:], tx.list[0].StorageKeys[0][:])))
}

// These follow the format in docs/security.md, and share nothing with package order.

func keyed(parts ...[]byte) []byte {
	sum := sha256.Sum256(slices.Concat(clusterSecret[:], slices.Concat(parts...)))
	return sum[:18]
}

func eightBytes(n uint64) []byte { return binary.BigEndian.AppendUint64(nil, n) }

// nameOf returns what a mark says of an order, which is nil for a no-op of no client's.
func nameOf(spec *order.Spec) []byte {
	name := make([]byte, 36)
	switch {
	case spec == nil:
	case spec.Call.To == guard:
		copy(name[28:], eightBytes(1))
	default:
		key, _, _ := strings.Cut(spec.Key, "/")
		copy(name[:16], keyed([]byte("k"+key)))
		if spec.OCO != "" {
			copy(name[16:28], keyed([]byte("s"+key[strings.Index(key, "{"):strings.Index(key, "}")+1]+spec.OCO)))
		}
		copy(name[28:], eightBytes(spec.Revision))
	}
	return name
}

func markOf(slot order.Slot, call order.Call, name []byte) []byte {
	digest := sha256.Sum256(slices.Concat(call.To[:], call.Value.PaddedBytes(32), call.Data))
	authenticator := keyed([]byte("a"), name, eightBytes(slot.Lane.ChainID), slot.Lane.Signer[:], eightBytes(uint64(slot.Nonce)), digest[:])[:12]
	for i, b := range slices.Concat(keyed([]byte("m"), authenticator), keyed([]byte("n"), authenticator)) {
		name[i] ^= b
	}
	return slices.Concat([]byte("KSM\x01"), name, authenticator)
}

// auditMark holds a transaction's access list against the order that it was signed for.
func auditMark(chainID uint64, tx *transaction, spec *order.Spec) {
	mark, slot := tx.mark(), order.Slot{Lane: order.LaneID{ChainID: chainID, Signer: tx.from}, Nonce: tx.nonce}
	require(mark != nil, "the transaction at nonce %d has no mark", tx.nonce)
	require(bytes.Equal(mark[:], markOf(slot, tx.call, nameOf(spec))), "the transaction at nonce %d has another's mark", tx.nonce)
}

// auditMarked is shown each of Kestrel's transactions when a chain first gets it.
func auditMarked(c *modelChain, signed *signature) {
	tx, spec := signed.tx, signed.order.Spec
	if signed.order.Attempts[0].Kind == order.Noop {
		spec = nil
	}
	auditMark(c.ID, tx, spec)
	if spec != nil && spec.GasLimit != 0 && !tx.noop() {
		allThereIs := spec.GasLimit+markGas > c.blocks[signed.order.Newest().Checked.Hash].GasLimit
		want := spec.GasLimit + markGas
		if spec.Guarded || signed.order.LeftGuard { // Its limit is that of its call alone.
			forData, _ := dataGas(spec.Call.Data)
			want += plainGas + forData
		}
		require(tx.fees.Gas == want || allThereIs, "%s has a gas_limit of %d, and is signed with %d", spec.Key, spec.GasLimit, tx.fees.Gas)
	}
}

// auditLeftGuard holds the flag that auditMarked reads to the specs of an order's versions.
func (k *checker) auditLeftGuard(old, o *order.Order) {
	was, is := old.Spec, o.Spec
	choseItsRoute := is.Signer != nil || is.ChainID != was.ChainID || is.Call.To != was.Call.To
	want := k.version >= 7 && (was.Guarded || old.LeftGuard) && !is.Guarded && !choseItsRoute
	require(o.LeftGuard == want, "%s is wrong on whether its gas_limit keeps the guard's meaning", is.Key)
}

func (k *checker) noteSigned(o *order.Order) {
	if o.OwnsSlot() {
		signed := k.w.signatureAt(o.Newest().Signature[:])
		signed.order = cmp.Or(signed.order, o)
	}
	for _, try := range o.Tries { // The reorg of a final block may have reopened its slot.
		if try.Seat != nil {
			continue
		}
		void := o.InSlot(try.Slot)
		signed := k.w.signatureAt(void.Newest().Signature[:])
		signed.order = cmp.Or(signed.order, void)
	}
}
