package simchain

import (
	"encoding/json"
	"errors"
	"fmt"
	"math/big"
	"slices"
	"strings"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/params"
	"github.com/ethereum/go-ethereum/rpc"

	"github.com/kestrel-perps/kestrel/internal/lab/simchain/archive"
	"github.com/kestrel-perps/kestrel/internal/lab/simchain/ethjson"
	"github.com/kestrel-perps/kestrel/internal/lab/simchain/evm"
)

// Lie is a way in which an endpoint answers promptly, in good form, and wrongly.
type Lie string

// The lies.
const (
	LieZero      Lie = "zero"       // every eth_call returns zeros
	LieDouble    Lie = "double"     // every eth_call returns twice its first word, plus one
	LieRevert    Lie = "revert"     // every eth_call and estimate reverts
	LieContracts Lie = "contracts"  // only calls to deployed contracts return zeros, so no test with a known answer shows it
	LieSucceeds  Lie = "succeeds"   // calls to deployed contracts never revert, and their estimates are 30,000
	LieEstimate  Lie = "estimate"   // every estimate is 21,000, even of a call that reverts
	LieFinal     Lie = "final"      // the finalized block is the latest
	LieNextNonce Lie = "next-nonce" // every nonce is one too high
	LieUsedNonce Lie = "used-nonce" // every nonce but zero is one too high
	LieHugeNonce Lie = "huge-nonce" // every nonce is 2^40
	LieFork      Lie = "fork"       // it is on a fork of empty blocks, as high as the chain
	LieAhead     Lie = "ahead"      // it reports a head 1,000 blocks ahead, which it does not have
	LieBaseFee   Lie = "base-fee"   // every header has a base fee of 1,000 gwei
	LieFrozen    Lie = "frozen"     // it gets no more blocks
	LieStatus    Lie = "status"     // every receipt has the opposite status
	LieOmit      Lie = "omit"       // each block and its receipts lack the last transaction
	LieUnindexed Lie = "unindexed"  // no transaction or receipt is found by its hash
)

// Lies lists them all.
var Lies = []Lie{
	LieZero, LieDouble, LieRevert, LieContracts, LieSucceeds, LieEstimate, LieFinal, LieNextNonce, LieUsedNonce, LieHugeNonce,
	LieFork, LieAhead, LieBaseFee, LieFrozen, LieStatus, LieOmit, LieUnindexed,
}

const (
	hugeNonce     = 1 << 40
	falseEstimate = 30_000
	falseLead     = 1000
	falseBaseFee  = 1000 * params.GWei
)

var errFalseRevert = &ethjson.Error{Code: ethjson.CodeReverted, Message: "execution reverted", Data: "0x"}

func (l Lie) validate() error {
	return require(l == "" || slices.Contains(Lies, l), fmt.Sprintf("lie is %q: use one of %v, or leave it out", l, Lies))
}

// onset is the head when a condition began. A fork or a freeze starts after it.
type onset struct {
	number uint64
	state  *evm.State
}

// hidden returns how many of the latest blocks the endpoint cannot see, if the chain's head has a number.
func (c *condition) hidden(head uint64) uint64 {
	if c.Lie == LieFrozen {
		return max(c.Lag, head-min(head, c.onset.number))
	}
	if c.Dialect == DialectSocketAhead {
		return max(c.Lag, 1)
	}
	return c.Lag
}

// rewrites reports whether the endpoint changes any of the chain's answers.
func (c *condition) rewrites() bool {
	return c.Lie != "" || c.Dialect == DialectLegacy || c.Dialect == DialectNoPrice
}

// unannounced returns how many of the latest blocks its subscribers cannot see.
func (c *condition) unannounced(head uint64) uint64 {
	if c.Dialect == DialectSocketAhead {
		return 0
	}
	return c.hidden(head)
}

// forked reports whether the endpoint has a block of its own in place of the chain's.
func (c *condition) forked(number uint64) bool { return c.Lie == LieFork && number > c.onset.number }

// twin turns a block's hash into that of the block which a lie puts in its place, and back.
func twin(hash common.Hash) common.Hash {
	hash[0] = ^hash[0]
	return hash
}

// byHash returns the block that the endpoint knows by a hash, or nil.
func (x *exchange) byHash(hash common.Hash) *archive.Ref {
	if ref := x.blocks.ByHash(hash); ref != nil && !x.fault.forked(ref.Number) {
		return ref
	}
	if ref := x.blocks.ByHash(twin(hash)); ref != nil && x.fault.forked(ref.Number) {
		return ref
	}
	return nil
}

// lie runs a call, and appends its result as the endpoint's lie has it.
func (x *exchange) lie(name string, m method, p *ethjson.Params, out []byte) ([]byte, error) {
	lie := x.fault.Lie
	switch {
	case lie == LieRevert && (name == "eth_call" || name == "eth_estimateGas"):
		return nil, errFalseRevert
	case lie == LieEstimate && name == "eth_estimateGas":
		return ethjson.AppendQuantity(out, params.TxGas), nil
	case lie == LieSucceeds && name == "eth_estimateGas" && x.callsContract(p):
		return ethjson.AppendQuantity(out, falseEstimate), nil
	case lie == LieUnindexed && (name == "eth_getTransactionByHash" || name == "eth_getTransactionReceipt"):
		return ethjson.AppendNull(out), nil
	}
	truth, err := m.run(x, p, nil)
	if refusal, is := errors.AsType[*ethjson.Error](err); is && refusal.Code == ethjson.CodeReverted && lie == LieSucceeds && name == "eth_call" {
		return ethjson.AppendData(out, nil), nil
	}
	if err != nil {
		return nil, err
	}
	var result any
	if err := json.Unmarshal(truth, &result); err != nil || result == nil {
		return append(out, truth...), err
	}
	switch {
	case name == "eth_call":
		result = x.falseReturn(p, hexutil.MustDecode(result.(string)))
	case name == "eth_getTransactionCount":
		result = lie.nonce(hexutil.MustDecodeUint64(result.(string)))
	case name == "eth_getBlockReceipts":
		result = x.fault.falseReceipts(result.([]any))
	case name == "eth_getTransactionReceipt":
		result = x.fault.falseReceipt(result.(map[string]any))
	case strings.HasPrefix(name, "eth_getBlockBy"), strings.HasPrefix(name, "eth_getHeaderBy"):
		x.fault.falsifyBlock(result.(map[string]any), !p.Block(0).ByHash && p.Block(0).Number == rpc.LatestBlockNumber)
	}
	return ethjson.AppendJSON(out, result)
}

func (x *exchange) callsContract(p *ethjson.Params) bool {
	to := p.Message(0, x.cfg.ChainID).To
	return to != nil && len(x.blocks.Head(0).State().Code(*to)) > 0
}

// recodesOthers reports whether a call's overrides give code to an account other than the one that it calls.
func (x *exchange) recodesOthers(p *ethjson.Params) bool {
	to := p.Message(0, x.cfg.ChainID).To
	for address, override := range p.Overrides(2) {
		if override.Code != nil && (to == nil || address != *to) {
			return true
		}
	}
	return false
}

// zeroNamedContracts has each deployed contract that a call's data names return zeros. So the lie also reaches
// those that are called by code from an override.
func (x *exchange) zeroNamedContracts(machine *evm.Machine, data []byte) {
	returnsZeros, state := []byte{byte(vm.PUSH2), 1, 0, byte(vm.PUSH0), byte(vm.RETURN)}, x.blocks.Head(0).State()
	for ; len(data) >= common.AddressLength; data = data[1:] {
		if address := common.Address(data); len(state.Code(address)) > 0 {
			machine.Override(address, &returnsZeros, nil)
		}
	}
}

func (x *exchange) falseReturn(p *ethjson.Params, data []byte) hexutil.Bytes {
	switch {
	case x.fault.Lie == LieZero:
		return make([]byte, max(len(data), common.HashLength))
	case x.fault.Lie == LieContracts && (x.callsContract(p) || x.recodesOthers(p)):
		clear(data)
	case x.fault.Lie == LieDouble && len(data) >= common.HashLength:
		word := new(big.Int).SetBytes(data[:common.HashLength])
		copy(data, common.BigToHash(word.SetBit(word.Lsh(word, 1), 0, 1)).Bytes())
	}
	return data
}

func (l Lie) nonce(nonce uint64) hexutil.Uint64 {
	switch {
	case l == LieHugeNonce:
		return hugeNonce
	case l == LieNextNonce, l == LieUsedNonce && nonce > 0:
		nonce++
	}
	return hexutil.Uint64(nonce)
}

func (c *condition) falseReceipts(receipts []any) []any {
	if c.Lie == LieOmit {
		return receipts[:max(len(receipts)-1, 0)]
	}
	return slices.DeleteFunc(receipts, func(receipt any) bool { return c.falseReceipt(receipt.(map[string]any)) == nil })
}

// falseReceipt changes a receipt in place, and returns it, or nil if the endpoint does not have it.
func (c *condition) falseReceipt(receipt map[string]any) map[string]any {
	if c.forked(hexutil.MustDecodeUint64(receipt["blockNumber"].(string))) {
		return nil
	}
	if c.Dialect == DialectNoPrice {
		delete(receipt, "effectiveGasPrice")
	}
	if c.Lie == LieStatus {
		receipt["status"] = hexutil.Uint64(1 - hexutil.MustDecodeUint64(receipt["status"].(string)))
	}
	return receipt
}

// falsifyBlock changes a block or a header in place.
func (c *condition) falsifyBlock(block map[string]any, asHead bool) {
	number := hexutil.MustDecodeUint64(block["number"].(string))
	disguise := func(field string) { block[field] = twin(common.HexToHash(block[field].(string))) }
	if c.Dialect == DialectLegacy {
		delete(block, "baseFeePerGas")
	}
	transactions, listed := block["transactions"].([]any)
	switch {
	case c.Lie == LieOmit:
		transactions = transactions[:max(len(transactions)-1, 0)]
	case c.Lie == LieBaseFee:
		block["baseFeePerGas"] = hexutil.Uint64(falseBaseFee)
	case c.Lie == LieAhead && asHead:
		block["number"] = hexutil.Uint64(number + falseLead)
		disguise("hash")
		disguise("parentHash")
	case c.forked(number):
		transactions, block["gasUsed"] = transactions[:0], "0x0"
		if disguise("hash"); c.forked(number - 1) {
			disguise("parentHash")
		}
	}
	if listed {
		block["transactions"] = transactions
	}
}

// announced returns a header as the endpoint's subscribers get it.
func (c *condition) announced(header []byte) ([]byte, error) {
	if !c.rewrites() {
		return header, nil
	}
	var fields map[string]any
	if err := json.Unmarshal(header, &fields); err != nil {
		return nil, err
	}
	c.falsifyBlock(fields, true)
	return json.Marshal(fields)
}
