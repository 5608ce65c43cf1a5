package ethrpc

import (
	"math/big"

	"github.com/cespare/xxhash/v2"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/valyala/fastjson"

	"github.com/kestrel-perps/kestrel/internal/chain/endpoint"
)

// checkedHeader reads a head, and tests it against its hash.
func (d *decoder) checkedHeader(block *fastjson.Value) endpoint.Header {
	hashes := endpoint.Test{Format: format(block), Passed: hashesRight(block)}
	return endpoint.Header{Head: d.header(block), Hashes: hashes, Legacy: isNull(block.Get("baseFeePerGas"))}
}

// format identifies the fields that a header has, in whatever order.
func format(block *fastjson.Value) (sum uint64) {
	block.GetObject().Visit(func(name []byte, v *fastjson.Value) {
		if !isNull(v) {
			sum += xxhash.Sum64(name)
		}
	})
	return sum
}

// hashesRight reports whether a header's fields give its hash, as they do on a chain whose headers are Ethereum's.
// Every executor does this for every head of every endpoint, so it reads the fields where they are already parsed:
// a polled block also lists thousands of transactions.
func hashesRight(block *fastjson.Value) bool {
	var d decoder
	number := func(v *fastjson.Value) *big.Int { return new(d.amount(v)).ToBig() }
	h := types.Header{
		ParentHash:          d.hash(block.Get("parentHash")),
		UncleHash:           d.hash(block.Get("sha3Uncles")),
		Root:                d.hash(block.Get("stateRoot")),
		TxHash:              d.hash(block.Get("transactionsRoot")),
		ReceiptHash:         d.hash(block.Get("receiptsRoot")),
		Difficulty:          number(block.Get("difficulty")),
		Number:              number(block.Get("number")),
		GasLimit:            d.uint64(block.Get("gasLimit")),
		GasUsed:             d.uint64(block.Get("gasUsed")),
		Time:                d.uint64(block.Get("timestamp")),
		Extra:               d.bytes(block.Get("extraData")),
		WithdrawalsHash:     optional(block.Get("withdrawalsRoot"), d.hash),
		BlobGasUsed:         optional(block.Get("blobGasUsed"), d.uint64),
		ExcessBlobGas:       optional(block.Get("excessBlobGas"), d.uint64),
		ParentBeaconRoot:    optional(block.Get("parentBeaconBlockRoot"), d.hash),
		RequestsHash:        optional(block.Get("requestsHash"), d.hash),
		BlockAccessListHash: optional(block.Get("blockAccessListHash"), d.hash),
		SlotNumber:          optional(block.Get("slotNumber"), d.uint64),
	}
	d.fixed(h.Bloom[:], block.Get("logsBloom"))
	for name, field := range map[string][]byte{"miner": h.Coinbase[:], "mixHash": h.MixDigest[:], "nonce": h.Nonce[:]} {
		if v := block.Get(name); !isNull(v) {
			d.fixed(field, v)
		}
	}
	if v := block.Get("baseFeePerGas"); !isNull(v) {
		h.BaseFee = number(v)
	}
	return h.Hash() == d.hash(block.Get("hash")) && d.err == nil
}

func optional[T any](v *fastjson.Value, read func(*fastjson.Value) T) *T {
	if isNull(v) {
		return nil
	}
	return new(read(v))
}
