package ethrpc

import (
	"bytes"
	"encoding/hex"
	"math"
	"strconv"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"
	"github.com/valyala/fastjson"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// request is JSON-RPC text under construction. Nothing written to it needs escaping.
type request struct {
	buf []byte
	// methods has each call's.
	methods []string
	afterID int
}

func (r *request) text(s string) *request {
	r.buf = append(r.buf, s...)
	return r
}

// method names the call and opens its parameters.
func (r *request) method(name string) *request {
	r.methods = append(r.methods, name)
	return r.text(name).text(`","params":[`)
}

func (r *request) hex(data []byte) *request {
	r.buf = hex.AppendEncode(r.text(`"0x`).buf, data)
	return r.text(`"`)
}

func (r *request) quantity(n uint64) *request {
	r.buf = strconv.AppendUint(r.text(`"0x`).buf, n, 16)
	return r.text(`"`)
}

// pin names a block by hash. Without requireCanonical, geth would serve an orphan's state.
func (r *request) pin(hash common.Hash) {
	r.text(`,{"blockHash":`).hex(hash[:]).text(`,"requireCanonical":true}`)
}

// call writes the fields of a call that are set.
func (r *request) call(q *chain.Query) *request {
	r.text(`{"data":`).hex(q.Call.Data)
	if creates := q.Kind == chain.Estimate && q.From == keyless && q.Call.To == (common.Address{}); !creates && q.Call.To != chain.Creation {
		r.text(`,"to":`).hex(q.Call.To[:])
	}
	if q.From != (common.Address{}) {
		r.text(`,"from":`).hex(q.From[:])
	}
	if !q.Call.Value.IsZero() {
		r.text(`,"value":"`).text(q.Call.Value.Hex()).text(`"`)
	}
	if q.Gas != 0 {
		r.text(`,"gas":`).quantity(q.Gas)
	}
	if q.Price != 0 {
		r.text(`,"gasPrice":`).quantity(q.Price)
	}
	return r.text(`}`)
}

func (r *request) nonce(signer common.Address, tag string) {
	r.method("eth_getTransactionCount").hex(signer[:]).text(`,"`).text(tag).text(`"`)
}

// decoder reads hex values from a reply. One that is missing or malformed sets err, and reads as zero.
type decoder struct{ err error }

func (d *decoder) require(ok bool) {
	if !ok {
		d.err = errMalformed
	}
}

func (d *decoder) digits(v *fastjson.Value) []byte {
	digits, ok := bytes.CutPrefix(v.GetStringBytes(), []byte("0x"))
	d.require(ok)
	return digits
}

func (d *decoder) bytes(v *fastjson.Value) []byte { return d.decode(d.digits(v)) }

func (d *decoder) decode(digits []byte) []byte {
	data, err := hex.AppendDecode(nil, digits)
	d.require(err == nil)
	return data
}

func (d *decoder) fixed(dst []byte, v *fastjson.Value) {
	digits := d.digits(v)
	if len(digits) != hex.EncodedLen(len(dst)) {
		d.require(false)
		return
	}
	_, err := hex.Decode(dst, digits)
	d.require(err == nil)
}

func (d *decoder) hash(v *fastjson.Value) (hash common.Hash) {
	d.fixed(hash[:], v)
	return hash
}

func (d *decoder) address(v *fastjson.Value) (address common.Address) {
	d.fixed(address[:], v)
	return address
}

// amount accepts the leading zeros that some nodes write.
func (d *decoder) amount(v *fastjson.Value) (n uint256.Int) {
	var padded [2 * common.HashLength]byte
	digits := d.digits(v)
	if len(digits) == 0 || len(digits) > len(padded) {
		d.require(false)
		return n
	}
	odd := len(digits) % 2
	padded[0] = '0'
	copy(padded[odd:], digits)
	var word common.Hash
	size, err := hex.Decode(word[:], padded[:odd+len(digits)])
	d.require(err == nil)
	n.SetBytes(word[:size])
	return n
}

func (d *decoder) uint64(v *fastjson.Value) uint64 {
	n := d.amount(v)
	d.require(n.IsUint64())
	return n.Uint64()
}

func (d *decoder) ref(block *fastjson.Value) order.BlockRef {
	return order.BlockRef{Number: d.uint64(block.Get("number")), Hash: d.hash(block.Get("hash"))}
}

func (d *decoder) header(block *fastjson.Value) (h chain.Head) {
	h.BlockRef = d.ref(block)
	h.Time = d.uint64(block.Get("timestamp"))
	h.Parent = d.hash(block.Get("parentHash"))
	h.GasLimit, h.GasUsed = d.uint64(block.Get("gasLimit")), d.uint64(block.Get("gasUsed"))
	if field := block.Get("baseFeePerGas"); !isNull(field) {
		fee := d.amount(field)
		h.BaseFee = fee.Uint64()
		if !fee.IsUint64() {
			h.BaseFee = math.MaxUint64
		}
	}
	return h
}

func isNull(v *fastjson.Value) bool { return v == nil || v.Type() == fastjson.TypeNull }
