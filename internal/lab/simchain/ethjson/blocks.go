package ethjson

import (
	"encoding/hex"
	"encoding/json"
	"maps"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/kestrel-perps/kestrel/internal/lab/simchain/archive"
	"github.com/kestrel-perps/kestrel/internal/lab/simchain/history"
)

// AppendData appends bytes as a hexadecimal string.
func AppendData(out, data []byte) []byte {
	return append(hex.AppendEncode(append(out, `"0x`...), data), '"')
}

// AppendList appends an array of count items.
func AppendList(out []byte, count int, item func(out []byte, i int) []byte) []byte {
	out = append(out, '[')
	for i := range count {
		if i > 0 {
			out = append(out, ',')
		}
		out = item(out, i)
	}
	return append(out, ']')
}

func dataField(out []byte, prefix string, data []byte) []byte {
	return AppendData(append(out, prefix...), data)
}

func quantityField(out []byte, prefix string, n uint64) []byte {
	return AppendQuantity(append(out, prefix...), n)
}

// AppendHeader appends a block's header.
func AppendHeader(out []byte, block *history.Block) ([]byte, error) {
	header, err := archive.EthereumHeader(block)
	if err != nil {
		return out, err
	}
	encoded, err := header.MarshalJSON()
	return append(out, encoded...), err
}

// AppendBlock appends a block with its transactions, in full or as hashes.
func AppendBlock(out []byte, block *history.Block, full bool) ([]byte, error) {
	out, err := AppendHeader(out, block)
	if err != nil {
		return out, err
	}
	size := len(block.Ethereum)
	out = append(out[:len(out)-1], `,"uncles":[],"withdrawals":[],"transactions":`...)
	out = AppendList(out, len(block.Txs), func(out []byte, i int) []byte {
		size += len(block.Txs[i].Raw)
		if !full || err != nil {
			return AppendData(out, block.Txs[i].Hash[:])
		}
		out, err = AppendTx(out, &block.Txs[i].Tx, block, i)
		return out
	})
	return append(quantityField(out, `,"size":`, uint64(size)), '}'), err
}

// AppendTx appends a transaction: one that waits if block is nil, or else the one at index.
func AppendTx(out []byte, tx *history.Tx, block *history.Block, index int) ([]byte, error) {
	var signed types.Transaction
	if err := signed.UnmarshalBinary(tx.Raw); err != nil {
		return out, err
	}
	encoded, err := signed.MarshalJSON()
	if err != nil {
		return out, err
	}
	var fields map[string]any
	if err := json.Unmarshal(encoded, &fields); err != nil {
		return out, err
	}
	maps.DeleteFunc(fields, func(name string, value any) bool { return value == nil && name != "to" })
	fields["from"], fields["gasPrice"] = tx.From, hexutil.Uint64(tx.FeeCap)
	fields["blockHash"], fields["blockNumber"], fields["transactionIndex"] = nil, nil, nil
	if block != nil {
		fields["blockHash"], fields["blockNumber"] = block.Hash, hexutil.Uint64(block.Number)
		fields["transactionIndex"], fields["gasPrice"] = hexutil.Uint64(index), hexutil.Uint64(block.Txs[index].Price)
	}
	return AppendJSON(out, fields)
}

// Receipts writes the receipts and logs of one block. It is not safe for concurrent use.
type Receipts struct {
	block        *history.Block
	blooms       *archive.Blooms
	place        []byte // the fields that every receipt and log of the block shares
	time         uint64
	l1FeePerByte uint64
}

// NewReceipts returns a writer for a block's receipts.
func NewReceipts(block *history.Block, l1FeePerByte uint64) (*Receipts, error) {
	header, err := archive.EthereumHeader(block)
	if err != nil {
		return nil, err
	}
	place := quantityField(dataField(nil, `{"blockHash":`, block.Hash[:]), `,"blockNumber":`, block.Number)
	return &Receipts{block: block, blooms: archive.NewBlooms(), place: place, time: header.Time, l1FeePerByte: l1FeePerByte}, nil
}

// Serves reports whether r, which may be nil, is the writer for a block.
func (r *Receipts) Serves(block *history.Block) bool { return r != nil && r.block == block }

// begin opens an object that belongs to transaction i.
func (r *Receipts) begin(out []byte, i int) []byte {
	out = dataField(append(out, r.place...), `,"transactionHash":`, r.block.Txs[i].Hash[:])
	return quantityField(out, `,"transactionIndex":`, uint64(i))
}

// Append appends the receipt of transaction i.
func (r *Receipts) Append(out []byte, i int) []byte {
	tx := &r.block.Txs[i]
	out = dataField(r.begin(out, i), `,"from":`, tx.From[:])
	if tx.Creates {
		out = dataField(out, `,"to":null,"contractAddress":`, crypto.CreateAddress(tx.From, tx.Nonce).Bytes())
	} else {
		out = dataField(out, `,"contractAddress":null,"to":`, tx.To[:])
	}
	status := types.ReceiptStatusFailed
	if tx.Succeeded {
		status = types.ReceiptStatusSuccessful
	}
	out = quantityField(out, `,"status":`, status)
	out = quantityField(out, `,"type":`, txType(tx.Raw))
	out = quantityField(out, `,"gasUsed":`, tx.GasUsed)
	out = quantityField(out, `,"cumulativeGasUsed":`, tx.GasBefore+tx.GasUsed)
	out = quantityField(out, `,"effectiveGasPrice":`, tx.Price)
	if r.l1FeePerByte > 0 {
		out = quantityField(out, `,"l1Fee":`, r.l1FeePerByte*uint64(len(tx.Raw)))
	}
	var bloom types.Bloom
	r.blooms.Add(&bloom, tx.Logs)
	out = append(dataField(out, `,"logsBloom":`, bloom[:]), `,"logs":`...)
	out = AppendList(out, len(tx.Logs), func(out []byte, j int) []byte { return r.AppendLog(out, i, j) })
	return append(out, '}')
}

// AppendLog appends log j of transaction i.
func (r *Receipts) AppendLog(out []byte, i, j int) []byte {
	log := &r.block.Txs[i].Logs[j]
	out = r.begin(out, i)
	out = quantityField(out, `,"logIndex":`, r.block.Txs[i].LogsBefore+uint64(j))
	out = quantityField(out, `,"blockTimestamp":`, r.time)
	out = dataField(out, `,"removed":false,"address":`, log.Address[:])
	out = append(dataField(out, `,"data":`, log.Data), `,"topics":`...)
	out = AppendList(out, len(log.Topics), func(out []byte, k int) []byte { return AppendData(out, log.Topics[k][:]) })
	return append(out, '}')
}

// txType reads an EIP-2718 type. A legacy transaction starts with an RLP list instead.
func txType(raw []byte) uint64 {
	const maxType = 0x7f
	if raw[0] > maxType {
		return types.LegacyTxType
	}
	return uint64(raw[0])
}
