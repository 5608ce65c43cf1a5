package archive

import (
	"encoding/binary"
	"math/big"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/kestrel-perps/kestrel/internal/lab/simchain/evm"
	"github.com/kestrel-perps/kestrel/internal/lab/simchain/history"
)

// Seal gives a block its Ethereum header, and so its hash. The roots are digests that no proof can be made against.
// The header's extra data is the chain's ID.
func Seal(block *history.Block, chainID uint64, env evm.Env) error {
	header := &types.Header{
		ParentHash: block.Parent, UncleHash: types.EmptyUncleHash, Coinbase: evm.Coinbase, MixDigest: env.Random,
		TxHash: types.EmptyTxsHash, ReceiptHash: types.EmptyReceiptsHash, Difficulty: common.Big0,
		Number: new(big.Int).SetUint64(block.Number), GasLimit: env.GasLimit, GasUsed: block.GasUsed, Time: env.Seconds,
		Extra: binary.BigEndian.AppendUint64(nil, chainID), BaseFee: new(big.Int).SetUint64(block.BaseFee),
		WithdrawalsHash: &types.EmptyWithdrawalsHash, BlobGasUsed: new(uint64), ExcessBlobGas: new(uint64),
		ParentBeaconRoot: &common.Hash{}, RequestsHash: &types.EmptyRequestsHash,
	}
	if len(block.Txs) > 0 {
		hashes := make([]byte, 0, len(block.Txs)*common.HashLength)
		blooms := NewBlooms()
		for i := range block.Txs {
			hashes = append(hashes, block.Txs[i].Hash[:]...)
			blooms.Add(&header.Bloom, block.Txs[i].Logs)
		}
		header.TxHash = crypto.Keccak256Hash(hashes)
		header.ReceiptHash = crypto.Keccak256Hash(header.TxHash[:], block.Parent[:])
	}
	block.Time = time.Now().UnixNano()
	// The time tells apart two blocks that have the same parent and contents.
	header.Root = crypto.Keccak256Hash(block.Parent[:], binary.BigEndian.AppendUint64(nil, uint64(block.Time)))

	var err error
	block.Ethereum, err = rlp.EncodeToBytes(header)
	block.Hash, block.TxCount = crypto.Keccak256Hash(block.Ethereum), len(block.Txs)
	return err
}

// EthereumHeader decodes the header that clients see.
func EthereumHeader(block *history.Block) (*types.Header, error) {
	header := new(types.Header)
	return header, rlp.DecodeBytes(block.Ethereum, header)
}

// Blooms adds logs to bloom filters. It remembers the addresses and first topics, which mostly repeat.
type Blooms struct {
	hasher crypto.KeccakState
	digest [6]byte
	events map[event][2][6]byte
}

type event struct {
	address common.Address
	topic   common.Hash
}

// NewBlooms returns a Blooms for one goroutine.
func NewBlooms() *Blooms {
	return &Blooms{hasher: crypto.NewKeccakState(), events: map[event][2][6]byte{}}
}

// Add sets the logs' bits in bloom.
func (b *Blooms) Add(bloom *types.Bloom, logs []history.Log) {
	for i := range logs {
		log := &logs[i]
		if len(log.Topics) == 0 {
			setBits(bloom, b.hash(log.Address[:]))
			continue
		}
		key := event{log.Address, log.Topics[0]}
		digests, seen := b.events[key]
		if !seen {
			digests = [2][6]byte{b.hash(log.Address[:]), b.hash(log.Topics[0][:])}
			b.events[key] = digests
		}
		setBits(bloom, digests[0])
		setBits(bloom, digests[1])
		for j := 1; j < len(log.Topics); j++ {
			setBits(bloom, b.hash(log.Topics[j][:]))
		}
	}
}

func (b *Blooms) hash(item []byte) [6]byte {
	b.hasher.Reset()
	_, _ = b.hasher.Write(item) // a hash never fails
	_, _ = b.hasher.Read(b.digest[:])
	return b.digest
}

func setBits(bloom *types.Bloom, digest [6]byte) {
	for i := 0; i < len(digest); i += 2 {
		bit := binary.BigEndian.Uint16(digest[i:]) % types.BloomBitLength
		bloom[types.BloomByteLength-1-bit/8] |= 1 << (bit % 8)
	}
}
