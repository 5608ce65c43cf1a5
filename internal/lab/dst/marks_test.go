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

// auditMark holds a transaction's access list against the order that it was signed for, which is nil for a no-op of no client's.
// It follows the format in docs/security.md, and shares nothing with package order.
func auditMark(chainID uint64, tx *transaction, spec *order.Spec) {
	keyed := func(parts ...[]byte) []byte {
		sum := sha256.Sum256(slices.Concat(clusterSecret[:], slices.Concat(parts...)))
		return sum[:18]
	}
	number := func(n uint64) []byte { return binary.BigEndian.AppendUint64(nil, n) }
	name := make([]byte, 36)
	if spec != nil {
		key, _, _ := strings.Cut(spec.Key, "/")
		copy(name[:16], keyed([]byte("k"+key)))
		if spec.OCO != "" {
			copy(name[16:28], keyed([]byte("s"+key[strings.Index(key, "{"):strings.Index(key, "}")+1]+spec.OCO)))
		}
		copy(name[28:], number(spec.Revision))
	}
	call := sha256.Sum256(slices.Concat(tx.call.To[:], tx.call.Value.PaddedBytes(32), tx.call.Data))
	authenticator := keyed([]byte("a"), name, number(chainID), tx.from[:], number(uint64(tx.nonce)), call[:])[:12]
	for i, b := range slices.Concat(keyed([]byte("m"), authenticator), keyed([]byte("n"), authenticator)) {
		name[i] ^= b
	}
	mark := tx.mark()
	require(mark != nil, "the transaction at nonce %d has no mark", tx.nonce)
	require(bytes.Equal(mark[:], slices.Concat([]byte("KSM\x01"), name, authenticator)), "the transaction at nonce %d has another's mark", tx.nonce)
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
		require(tx.fees.Gas == spec.GasLimit+markGas || allThereIs, "%s has a gas_limit of %d, and is signed with %d", spec.Key, spec.GasLimit, tx.fees.Gas)
	}
}

func (k *checker) noteSigned(o *order.Order) {
	if len(o.Attempts) > 0 {
		signed := k.w.signatureAt(o.Newest().Signature[:])
		signed.order = cmp.Or(signed.order, o)
	}
	for _, try := range o.Tries { // The reorg of a final block may have reopened its slot.
		void := o.InSlot(try.Slot)
		signed := k.w.signatureAt(void.Newest().Signature[:])
		signed.order = cmp.Or(signed.order, void)
	}
}
