package ethrpc

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/params"
	"github.com/valyala/fastjson"

	"github.com/kestrel-perps/kestrel/internal/chain"
)

var (
	errNoEndpoint  = errors.New("no current RPC endpoint")
	errRateLimited = errors.New("rate limited")
	errTooLarge    = errors.New("too large")
	errBatchLimit  = fmt.Errorf("batch %w", errTooLarge)
	errReplyLimit  = fmt.Errorf("reply %w", errTooLarge)
	errMalformed   = errors.New("malformed or incomplete reply")
	errNoBlock     = errors.New("the endpoint lacks the block")
	errWrongChain  = errors.New("serves another chain")
)

const (
	codeReverted      = 3
	codeNoMethod      = -32601
	codeExecution     = -32015
	codeInvalidParams = -32602
	codeInternal      = -32603
	// internalError is all that some nodes say of a call that fails.
	internalError = "internal error"
)

// refusal is a JSON-RPC error object. It may be the call's own fault, so it is not held against
// the endpoint.
type refusal struct {
	code    int
	message string
	// data is the error's data, if that is a string.
	data string
	// text is the message and any data that is not hex, in lower case, for matching. It is not redacted, so it is never shown.
	text string
}

func newRefusal(v *fastjson.Value, redact interface{ Replace(string) string }) *refusal {
	r := &refusal{
		code:    v.GetInt("code"),
		message: redact.Replace(string(v.GetStringBytes("message"))),
		data:    string(v.GetStringBytes("data")),
	}
	r.text = strings.ToLower(string(v.GetStringBytes("message")))
	if r.text == internalError { // It holds no secret, and must stay known though the URL has one of its words.
		r.message = string(v.GetStringBytes("message"))
	}
	if r.data != "" && !strings.HasPrefix(r.data, "0x") {
		r.text += ": " + strings.ToLower(r.data)
	}
	return r
}

func (r *refusal) Error() string { return chain.Printable(r.message) }

func (r *refusal) says(phrases ...string) bool {
	return slices.ContainsFunc(phrases, func(p string) bool { return strings.Contains(r.text, p) })
}

// limit returns the endpoint's limit that the refusal plainly reports, if any.
func (r *refusal) limit() error {
	switch {
	case r.reverted(): // A contract may give any reason, "rate limit" included.
		return nil
	case r.says("response too large", "response is too big"):
		return errReplyLimit
	case r.says("sender is over"): // That is one address's share, and not the endpoint's.
		return nil
	case r.code == http.StatusTooManyRequests || r.says(rateLimitWords...):
		return errRateLimited
	}
	return nil
}

// rateLimitWords are how providers and gateways refuse a call for its rate under HTTP 200. Their codes also have other meanings.
var rateLimitWords = []string{
	"rate limit", "rate-limit", "ratelimit", "too many requests", "request limit", "request rate", "request count exceeded",
	"requests per", "per second", "compute units", "quota", "throttl", "credit limit", "credits limited", "usage limit",
}

// lacksBlock reports whether a query was refused because the node does not know its block.
func (r *refusal) lacksBlock() bool {
	return !r.reverted() && r.code != codeNoMethod && !r.says("method") && r.says("not found", "unknown block", "not currently canonical", "not canonical", "blockoutofrange")
}

// reverted reports whether the EVM ran a call and it failed, for a cause that no node's limit can be.
func (r *refusal) reverted() bool {
	if r.code == codeReverted && r.says("revert") || strings.HasPrefix(r.text, "revert") || r.says(
		"execution reverted", "vm execution error: revert", "processing transaction: revert", "error: transaction reverted",
	) {
		return true
	}
	// Before version 1.34, Nethermind gives a revert's reason with no word for it, under a code that is only for calls that ran.
	if r.code == codeExecution && (strings.HasPrefix(r.text, "err: ") || r.says("vm execution error.: ")) {
		return !r.outOfGas() && !r.says("insufficient sender balance")
	}
	return !r.outOfGas() && (r.halted() || r.says(
		"invalid opcode", "invalid instruction", "bad instruction", "badinstruction", "invalid jump", "gas uint64 overflow",
		"stack underflow", "stack limit reached", "write protection", "return data out of bounds",
	))
}

// halted reports whether reth or anvil says that the call's own code halted. Both begin so for a sender who lacks the call's value,
// and reth for a fault of its own, which it gives the code that anvil gives every halt. Only reth writes a colon.
func (r *refusal) halted() bool {
	rethsOwnFault := r.code == codeInternal && strings.HasPrefix(r.text, "evm error:")
	return strings.HasPrefix(r.text, "evm error") && !rethsOwnFault && !r.says("outoffunds")
}

func (r *refusal) outOfGas() bool {
	return r.says("out of gas", "outofgas", "memoryoog", "gas required exceeds", "intrinsic gas too low", "floor data gas")
}

var allowancePattern = regexp.MustCompile(`gas required exceeds\D*(\d+)`)

// allowance returns the most gas with which a node tried an estimate, or zero if it does not say.
func (r *refusal) allowance() (gas uint64) {
	if match := allowancePattern.FindStringSubmatch(r.text); match != nil {
		gas, _ = strconv.ParseUint(match[1], 10, 64) // On overflow it gives the largest.
	}
	return gas
}

// meaning translates the refusal of a query.
func (r *refusal) meaning(q *chain.Query) (chain.Status, chain.Limit) {
	switch runs := q.Kind == chain.Call || q.Kind == chain.Estimate; {
	case r.code == codeNoMethod, (q.Kind == chain.Simulate || q.Kind == chain.Tip) && r.says("method") && r.code != codeInternal && r.limit() == nil:
		return chain.Unknown, chain.NoMethod
	case runs && r.reverted(), q.Kind == chain.Estimate && r.allowance() >= cmp.Or(q.Gas, params.MaxTxGas):
		return chain.Reverted, 0
	case runs && r.outOfGas() && (q.From == common.Address{}):
		// A probe has all the gas that the node allows, so it is not worth trying there again.
		return chain.Reverted, chain.OutOfGas
	case runs && r.outOfGas(),
		// Besu has no other words for it. No order fails on that until an estimate shows that its limit is too low.
		q.Kind == chain.Call && q.Gas != 0 && r.text == internalError:
		return chain.Unknown, chain.OutOfGas
	}
	return chain.Unknown, 0
}

// refusesHash reports whether an estimate may have been refused for naming its block by hash.
func (r *refusal) refusesHash() bool { return r.code == codeInvalidParams && !r.reverted() }

// maxRevertData bounds what is saved with an order. A million resting ones may each have a last check.
const maxRevertData = 2 << 10

func (r *refusal) revertData() []byte {
	data, err := hexutil.Decode(strings.TrimPrefix(r.data, "Reverted "))
	if err != nil {
		return nil
	}
	return data
}

// wholeData gives nothing rather than a part, which would not decode.
func (r *refusal) wholeData() string {
	if data := r.revertData(); len(data) <= maxRevertData {
		return string(data)
	}
	return ""
}

// reason says why a call reverted.
func (r *refusal) reason() string { return cmp.Or(chain.RevertReason(r.revertData()), r.Error()) }

// sendErrors lists what geth, reth, Nethermind, Erigon, Besu, Nitro, Monad and anvil say of a
// send. Their codes are unreliable. The first match wins, because "replacement transaction
// underpriced" contains "transaction underpriced".
var sendErrors = []struct {
	class   chain.Class
	phrases []string
}{
	// What follows this word is a contract's text, which may hold any of the phrases below.
	{chain.Reverts, []string{"revert"}},
	{chain.Acknowledged, []string{"already known", "alreadyknown", "already imported"}},
	{chain.NonceLow, []string{"nonce too low", "oldnonce"}},
	{chain.NonceGap, []string{"nonce too high", "nonce too far", "nonce gap", "noncegap", "nonce is too distant"}},
	{chain.SlotHeld, []string{
		"replacement transaction underpriced", "replacementnotallowed", "could not replace existing",
		"existing transaction had higher priority",
	}},
	{chain.Delegated, []string{"delegated account", "delegated sender"}},
	{chain.Cheap, []string{
		"underpriced", "pool is full", "feetoolow", "fee_too_low", "gas price below", "less than block base fee",
		"transaction fee too low", "priority fee below minimum",
	}},
	{chain.NoFunds, []string{"insufficient funds", "insufficientfunds", "upfront cost exceeds", "upfront gas cost exceeds", "insufficient balance"}},
	{chain.BadGas, []string{
		"intrinsic gas", "intrinsicgas", "exceeds block gas limit", "gas limit too high", "gas limit is too high",
		"gas limit reached", "floor data gas", "gas limit too low", "transaction gas limit",
	}},
	{chain.NodeLimit, []string{
		"oversized data", "transaction too large", "transaction size exceeds", "exceeds the configured cap", "transaction fee cap exceeded",
	}},
}

// class translates the refusal of a send.
func (r *refusal) class() chain.Class {
	if strings.HasPrefix(r.text, "known transaction") { // As a substring it would match "unknown transaction".
		return chain.Acknowledged
	}
	for _, entry := range sendErrors {
		if r.says(entry.phrases...) {
			return entry.class
		}
	}
	return chain.Unanswered
}
