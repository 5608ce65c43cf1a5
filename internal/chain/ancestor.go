package chain

import (
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/params"
	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/internal/order"
)

// Creation stands for no recipient. A call to it runs its data as code.
var Creation = common.BytesToAddress([]byte("kestrel no recipient"))

// A block's number goes between these: PUSH32, then BLOCKHASH 32 MSTORE 64 0 RETURN. The hash is the second word, since no code may begin with 0xef.
var pushNumber, returnHash = common.FromHex("7f"), common.FromHex("4060205260406000f3")

// AncestorProbes returns two reads of the hash of a recent ancestor of the block that they are made on. The history contract of EIP-2935
// is not on every chain, and on some rollups BLOCKHASH gives another chain's hashes, so only a match shows anything.
func AncestorProbes(number uint64) []order.Probe {
	word := uint256.NewInt(number).Bytes32()
	return []order.Probe{{To: params.HistoryStorageAddress, Data: word[:]}, {To: Creation, Data: slices.Concat(pushNumber, word[:], returnHash), Word: 1}}
}
