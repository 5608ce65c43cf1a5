package ethjson

import (
	"cmp"
	"encoding"
	"encoding/json"
	"errors"
	"fmt"
	"strings"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rpc"
	strictjson "github.com/go-json-experiment/json"
	"github.com/holiman/uint256"
	"github.com/valyala/fastjson"
)

// Params are a call's arguments. Its readers return zero values after a mistake, and Err reports the first.
type Params struct {
	values []*fastjson.Value
	err    error
}

func newParams(list *fastjson.Value) Params {
	if !present(list) {
		return Params{}
	}
	values, err := list.Array()
	if err != nil {
		return Params{err: InvalidParams("non-array args")}
	}
	return Params{values: values}
}

// InvalidParams returns an error with CodeInvalidParams.
func InvalidParams(format string, args ...any) error {
	return &Error{Code: CodeInvalidParams, Message: fmt.Sprintf(format, args...)}
}

func present(v *fastjson.Value) bool { return v != nil && v.Type() != fastjson.TypeNull }

// Err returns the first mistake.
func (p *Params) Err() error { return p.err }

// Expect checks the number of arguments.
func (p *Params) Expect(least, most int) error {
	switch {
	case p.err != nil:
	case len(p.values) > most:
		p.err = InvalidParams("too many arguments, want at most %d", most)
	case len(p.values) < least:
		p.err = InvalidParams("missing value for required argument %d", len(p.values))
	}
	return p.err
}

// AppendTo appends the arguments as text.
func (p *Params) AppendTo(out []byte) []byte {
	for _, v := range p.values {
		out = append(v.MarshalTo(out), ',')
	}
	return out
}

func (p *Params) at(i int) *fastjson.Value {
	if i >= len(p.values) {
		return nil
	}
	return p.values[i]
}

func (p *Params) note(i int, err error) {
	if err != nil && p.err == nil {
		p.err = InvalidParams("invalid argument %d: %v", i, err)
	}
}

func text(v *fastjson.Value, into encoding.TextUnmarshaler) error {
	if v == nil || v.Type() != fastjson.TypeString {
		return errors.New("cannot unmarshal non-string")
	}
	return into.UnmarshalText(v.GetStringBytes())
}

// Address reads an address.
func (p *Params) Address(i int) (address common.Address) {
	p.note(i, text(p.at(i), &address))
	return address
}

// Hash reads a hash.
func (p *Params) Hash(i int) (hash common.Hash) {
	p.note(i, text(p.at(i), &hash))
	return hash
}

// Word reads a storage slot, which may have leading zeros or lack them.
func (p *Params) Word(i int) common.Hash {
	digits := strings.TrimPrefix(string(p.at(i).GetStringBytes()), "0x")
	var word common.Hash
	p.note(i, word.UnmarshalText(fmt.Appendf(nil, "0x%064s", digits)))
	return word
}

// Bytes reads hexadecimal data into memory of its own.
func (p *Params) Bytes(i int) (data hexutil.Bytes) {
	p.note(i, text(p.at(i), &data))
	return data
}

// JSON reads any value by reflection, and ignores unknown fields as geth does. It leaves into alone if it is absent.
func (p *Params) JSON(i int, into any) {
	if v := p.at(i); present(v) {
		p.note(i, json.Unmarshal(v.MarshalTo(nil), into))
	}
}

// Strict is like JSON, but refuses unknown fields.
func (p *Params) Strict(i int, into any) {
	if v := p.at(i); present(v) {
		p.note(i, strictjson.Unmarshal(v.MarshalTo(nil), into, strictjson.RejectUnknownMembers(true)))
	}
}

// BlockID names a block by hash, by number or by tag.
type BlockID struct {
	ByHash           bool
	Hash             common.Hash
	RequireCanonical bool
	Number           rpc.BlockNumber // negative for a tag
}

// NamesHash reports whether a block is given by its hash.
func (p *Params) NamesHash(i int) bool {
	return present(p.at(i).Get("blockHash")) || isHash(p.at(i).GetStringBytes())
}

func isHash(name []byte) bool { return len(name) == len("0x")+2*common.HashLength }

// Block reads a number, a tag, a hash or an EIP-1898 object. An absent one is "latest".
func (p *Params) Block(i int) BlockID {
	v, id := p.at(i), BlockID{Number: rpc.LatestBlockNumber}
	if !present(v) {
		return id
	}
	hash, number := v.Get("blockHash"), v.Get("blockNumber")
	if name := v.GetStringBytes(); isHash(name) {
		hash = v
	} else if name != nil {
		number = v
	}
	switch {
	case present(hash) && present(number):
		p.note(i, errors.New("cannot specify both BlockHash and BlockNumber, choose one or the other"))
	case present(hash):
		id.ByHash, id.RequireCanonical = true, v.GetBool("requireCanonical")
		p.note(i, text(hash, &id.Hash))
	case present(number):
		p.note(i, id.Number.UnmarshalJSON(number.GetStringBytes()))
	default:
		p.note(i, errors.New("neither block nor hash specified"))
	}
	return id
}

// Message is the transaction object of eth_call and eth_estimateGas. Its GasLimit is 0 if none was given.
type Message struct {
	core.Message
	to                           common.Address
	value, gasPrice, feeCap, tip uint256.Int
	hasGasPrice, hasFeeCap       bool
}

// Message reads a transaction object.
func (p *Params) Message(i int, chainID uint64) *Message {
	m := new(Message)
	m.Value, m.GasPrice, m.GasFeeCap, m.GasTipCap = &m.value, &m.gasPrice, &m.feeCap, &m.tip
	m.SkipNonceCheck().SkipEOACheck().SkipGasLimitCapCheck()
	object := p.at(i).GetObject()
	if object == nil {
		p.note(i, errors.New("the transaction must be an object"))
		return m
	}
	object.Visit(func(name []byte, v *fastjson.Value) {
		if present(v) {
			p.note(i, m.set(name, v, chainID))
		}
	})
	if m.hasGasPrice && m.hasFeeCap && p.err == nil {
		p.err = errors.New("both gasPrice and (maxFeePerGas or maxPriorityFeePerGas) specified")
	}
	return m
}

func (m *Message) set(name []byte, v *fastjson.Value, chainID uint64) error {
	switch string(name) {
	case "from":
		return text(v, &m.From)
	case "to":
		m.To = &m.to
		return text(v, m.To)
	case "data", "input":
		return text(v, (*hexutil.Bytes)(&m.Data))
	case "gas":
		return text(v, (*hexutil.Uint64)(&m.GasLimit))
	case "value":
		return text(v, (*hexutil.U256)(m.Value))
	case "gasPrice":
		m.hasGasPrice = true
		return text(v, (*hexutil.U256)(m.GasPrice))
	case "maxFeePerGas":
		m.hasFeeCap = true
		return text(v, (*hexutil.U256)(m.GasFeeCap))
	case "maxPriorityFeePerGas":
		m.hasFeeCap = true
		return text(v, (*hexutil.U256)(m.GasTipCap))
	case "accessList":
		return m.setAccessList(v)
	case "authorizationList":
		return json.Unmarshal(v.MarshalTo(nil), &m.SetCodeAuthorizations)
	case "chainId":
		var given hexutil.Uint64
		if err := text(v, &given); err != nil || uint64(given) == chainID {
			return err
		}
		return fmt.Errorf("chainId does not match node's (have=%d, want=%d)", given, chainID)
	}
	return nil
}

func (m *Message) setAccessList(v *fastjson.Value) error {
	entries, err := v.Array()
	m.AccessList = make(types.AccessList, len(entries))
	for i, entry := range entries {
		tuple, keys := &m.AccessList[i], entry.Get("storageKeys")
		if keys == nil || keys.Type() != fastjson.TypeArray {
			return errors.New("missing required field 'storageKeys' for AccessTuple")
		}
		err = cmp.Or(err, text(entry.Get("address"), &tuple.Address))
		tuple.StorageKeys = make([]common.Hash, len(keys.GetArray()))
		for j, key := range keys.GetArray() {
			err = cmp.Or(err, text(key, &tuple.StorageKeys[j]))
		}
	}
	return err
}

// Priced returns the message with its gas price worked out for a block.
func (m *Message) Priced(baseFee uint64) *core.Message {
	if m.hasGasPrice {
		m.feeCap, m.tip = m.gasPrice, m.gasPrice
	} else if m.gasPrice.AddUint64(&m.tip, baseFee).Gt(&m.feeCap) {
		m.gasPrice = m.feeCap
	}
	return &m.Message
}
