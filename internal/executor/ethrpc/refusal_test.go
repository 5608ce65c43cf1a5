package ethrpc

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/valyala/fastjson"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/order"
)

func refusalOf(code int, message, data string) *refusal {
	return newRefusal(fastjson.MustParse(fmt.Sprintf(`{"code":%d,"message":%q,"data":%q}`, code, message, data)), strings.NewReplacer())
}

func TestEveryClientsSendErrors(t *testing.T) {
	for want, messages := range map[chain.Class][]string{
		chain.Acknowledged: {"already known", "AlreadyKnown", "ALREADY_EXISTS: already known", "Known transaction", "transaction already imported"},
		chain.NonceLow: {
			"nonce too low: next nonce 1, tx nonce 0", "INTERNAL_ERROR: nonce too low", "Nonce too low", "OldNonce",
			"nonce too low: address 0x1, tx: 0 state: 1", "Transaction nonce too low",
		},
		chain.NonceGap: {
			"nonce too high", "nonce too far in future", "INTERNAL_ERROR: nonce gap too large: 70",
			"Transaction nonce is too distant from current sender nonce",
		},
		chain.SlotHeld: {
			"replacement transaction underpriced", "ReplacementNotAllowed", "INTERNAL_ERROR: could not replace existing tx",
			"Replacement transaction underpriced", "An existing transaction had higher priority",
		},
		chain.Cheap: {
			"transaction underpriced", "txpool is full", "transaction gas price below minimum: gas tip cap 0", "FeeTooLow",
			"FeeTooLowToCompete", "FEE_TOO_LOW: underpriced", "INTERNAL_ERROR: pending sub-pool is full",
			"Gas price below configured minimum gas price", "Gas price below current base fee", "max fee per gas less than block base fee",
		},
		chain.NoFunds: {
			"insufficient funds for gas * price + value: balance 0", "InsufficientFunds", "INTERNAL_ERROR: insufficient funds",
			"Upfront cost exceeds account balance", "Signer had insufficient balance", "Upfront gas cost exceeds account balance",
		},
		chain.BadGas: {
			"intrinsic gas too low: gas 1, minimum needed 21000", "transaction invalid, intrinsic gas too low",
			"INTERNAL_ERROR: IntrinsicGas", "Intrinsic gas exceeds gas limit", "exceeds block gas limit",
			"transaction gas limit too high (cap: 16777216, tx: 20000000)", "gas limit reached", "INTERNAL_ERROR: gas limit is too high",
			"Transaction gas limit exceeds block gas limit", "intrinsic gas too high -- tx.gas_limit > env.block.gas_limit",
			"Gas limit too low", "Exceeds transaction gas limit", "Transaction gas limit cap exceeded", "exceeds max transaction gas limit",
		},
		chain.NodeLimit: {
			"oversized data", "transaction too large", "tx fee (2.10 ether) exceeds the configured cap (1.00 ether)", "Transaction fee cap exceeded",
			"Transaction size exceeds the maximum allowed size",
		},
		chain.Reverts: {
			"execution reverted: vault: insufficient balance", "execution reverted: already known", "execution reverted: nonce too low",
			"simulation failed: reverted with reason string 'order underpriced'",
		},
		chain.Delegated:  {"in-flight transaction limit reached for delegated accounts"},
		chain.Unanswered: {"", "sequencer temporarily not available", "request timed out", "unknown transaction type", "sender is over rate limit"},
	} {
		for _, message := range messages {
			if got := refusalOf(-32000, message, "").class(); got != want {
				t.Errorf("%q is class %d, want %d", message, got, want)
			}
		}
	}
}

func TestEveryClientsLimits(t *testing.T) {
	for message, want := range map[string]error{
		"100/second request limit reached": errRateLimited, "Response is too big": errReplyLimit, "sender is over rate limit": nil,
		"response too large": errReplyLimit, "over rate limit": errRateLimited, "Too many requests": errRateLimited,
		"execution reverted: rate limit": nil, "header not found": nil,
	} {
		if got := refusalOf(-32000, message, "").limit(); !errors.Is(got, want) {
			t.Errorf("%q: %v, want %v", message, got, want)
		}
	}
}

func TestOnlyTheEVMReverts(t *testing.T) {
	for _, message := range []string{
		"header for hash not found", "hash is not currently canonical", "historical state ab is not available", "missing trie node",
		"transaction indexing is in progress", "execution aborted (timeout = 5s)", "err: intrinsic gas too low", "internal error",
		"insufficient funds for transfer", "cannot revert to snapshot", "VM execution error", "", "Revm error: database is locked",
		"out of gas", "EVM error OutOfGas", "EVM error MemoryOOG", "gas required exceeds allowance (100000)",
	} {
		if refusalOf(-32000, message, "").reverted() {
			t.Errorf("%q counts as a revert", message)
		}
	}
	nethermind := refusalOf(-32015, "VM execution error", "Reverted "+hexutil.Encode(errorData("closed")))
	if !nethermind.reverted() || nethermind.reason() != "closed" {
		t.Errorf("%+v gives %q", nethermind, nethermind.reason())
	}
}

func TestANodesOwnCapOnGasIsNoRevert(t *testing.T) {
	estimate, call := chain.Query{Kind: chain.Estimate, From: testSigner}, chain.Query{Kind: chain.Call, From: testSigner, Gas: 500_000}
	for _, c := range []struct {
		query   chain.Query
		message string
		status  chain.Status
		limit   chain.Limit
	}{
		{estimate, "gas required exceeds allowance (100000)", chain.Unknown, chain.OutOfGas},
		{estimate, "out of gas: gas required exceeds: 100000", chain.Unknown, chain.OutOfGas},
		{estimate, "gas required exceeds allowance (16777216)", chain.Reverted, 0},
		{estimate, "Out of gas: gas required exceeds allowance: 30000000", chain.Reverted, 0},
		{call, "out of gas", chain.Unknown, chain.OutOfGas},
		{call, "err: insufficient gas for floor data gas cost", chain.Unknown, chain.OutOfGas},
		{call, "execution reverted: out of gas", chain.Reverted, 0},
		{call, "EVM error InvalidFEOpcode", chain.Reverted, 0},
		{chain.Query{Kind: chain.Call}, "out of gas", chain.Reverted, chain.OutOfGas},
	} {
		if status, limit := refusalOf(-32000, c.message, "").meaning(&c.query); status != c.status || limit != c.limit {
			t.Errorf("%q gives status %d and limit %d", c.message, status, limit)
		}
	}
}

func TestReasonsAreBoundedAndPrintable(t *testing.T) {
	reason := refusalOf(3, "execution reverted", hexutil.Encode(errorData("a\n\x1b\xff\u202e"+strings.Repeat("é", 5000)))).reason()
	if !strings.HasPrefix(reason, "a????é") || len(reason) > chain.MaxDetail+3 || !utf8.ValidString(reason) {
		t.Errorf("%q", reason)
	}
}

func TestANodesCapOnGasIsNoEvidenceAgainstIt(t *testing.T) {
	for message, wrong := range map[string]bool{"gas required exceeds allowance (30000)": false, "execution reverted": true} {
		evidence, err := passingCanary.judge(order.BlockRef{}, nil, newRefusal(fastjson.MustParse(`{"code":-32000,"message":"`+message+`"}`), strings.NewReplacer()))
		if err != nil || (evidence != "") != wrong {
			t.Errorf("%q gives evidence %q and error %v", message, evidence, err)
		}
	}
}
