// Package ethjson reads Ethereum JSON-RPC requests and writes the replies. The busy paths use no reflection.
package ethjson

import (
	"encoding/json"
	"errors"
	"strconv"

	"github.com/valyala/fastjson"
)

// Error codes, as geth and proxyd use them.
const (
	CodeReverted       = 3
	CodeServer         = -32000
	CodeTimeout        = -32002
	CodeTooLarge       = -32003
	CodeRateLimited    = -32016
	CodeInvalidRequest = -32600
	CodeNoMethod       = -32601
	CodeInvalidParams  = -32602
	CodeParse          = -32700
)

// Error is a JSON-RPC error. Any other error is sent with CodeServer.
type Error struct {
	Code    int    `json:"code"`
	Message string `json:"message"`
	Data    string `json:"data,omitempty"`
}

func (e *Error) Error() string { return e.Message }

// Call is one request. It is valid until its Parser is used again.
type Call struct {
	// ID is nil in a notification, which gets no reply.
	ID *fastjson.Value
	// Method is empty if the request is not valid.
	Method []byte
	Params Params
}

// Parser parses requests, and reuses its memory.
type Parser struct {
	json  fastjson.Parser
	calls []Call
}

// Parse parses one request or a batch.
func (p *Parser) Parse(body []byte) (calls []Call, batch bool, err error) {
	root, err := p.json.ParseBytes(body)
	if err != nil {
		return nil, false, &Error{Code: CodeParse, Message: "parse error"}
	}
	items := []*fastjson.Value{root}
	if batch = root.Type() == fastjson.TypeArray; batch {
		if items = root.GetArray(); len(items) == 0 {
			return nil, false, &Error{Code: CodeInvalidRequest, Message: "empty batch"}
		}
	}
	p.calls = p.calls[:0]
	for _, item := range items {
		call := Call{ID: item.Get("id"), Params: newParams(item.Get("params"))}
		if string(item.GetStringBytes("jsonrpc")) == "2.0" {
			call.Method = item.GetStringBytes("method")
		}
		p.calls = append(p.calls, call)
	}
	return p.calls, batch, nil
}

// BeginResult appends a reply up to its result. The caller appends the result and a closing brace.
func BeginResult(out []byte, id *fastjson.Value) []byte {
	return append(beginReply(out, id), `,"result":`...)
}

// AppendError appends a whole reply.
func AppendError(out []byte, id *fastjson.Value, err error) []byte {
	reply, ok := errors.AsType[*Error](err)
	if !ok {
		reply = &Error{Code: CodeServer, Message: err.Error()}
	}
	out, _ = AppendJSON(append(beginReply(out, id), `,"error":`...), reply) // an Error always encodes
	return append(out, '}')
}

func beginReply(out []byte, id *fastjson.Value) []byte {
	out = append(out, `{"jsonrpc":"2.0","id":`...)
	if id == nil {
		return AppendNull(out)
	}
	return id.MarshalTo(out)
}

// AppendJSON appends any value, by reflection.
func AppendJSON(out []byte, value any) ([]byte, error) {
	encoded, err := json.Marshal(value)
	return append(out, encoded...), err
}

// AppendNull appends null.
func AppendNull(out []byte) []byte { return append(out, "null"...) }

// AppendQuantity appends a number as a hexadecimal string.
func AppendQuantity(out []byte, n uint64) []byte {
	return append(strconv.AppendUint(append(out, `"0x`...), n, 16), '"')
}
