package ethrpc

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/params"
	"github.com/valyala/fastjson"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/contracts"
	"github.com/kestrel-perps/kestrel/internal/order"
)

var errFailedCanary = errors.New("an RPC endpoint answered a test wrongly")

const (
	keylessNonce = "it gave a nonce to an address that has no key"
	wrongCall    = "it gave a wrong answer to an eth_call whose result is known"
)

// canary is a query whose answer is known on every chain, with no contract deployed.
type canary uint8

const (
	// hashCanary has the SHA-256 precompile hash the block's hash, so no constant or echo passes.
	hashCanary canary = iota
	// failingCanary estimates a call that must fail: creation code that reverts at once. Gateways retry
	// failures that they do not know, and hold the whole batch meanwhile.
	failingCanary
	// passingCanary estimates the call of hashCanary.
	passingCanary
	// nonceCanary reads the nonce of an address that has no key.
	nonceCanary
	// overridesCanary is a condition whose code and funds come from state overrides. It stands where the lens does, so a provider must allow only one address.
	overridesCanary
	canaryKinds
)

var (
	// everyCanary is those that any endpoint must pass, whatever it is asked.
	everyCanary = []canary{hashCanary, failingCanary, passingCanary, nonceCanary}

	sha256Precompile = common.Address{19: 2}
	revertingCode    = common.FromHex("60006000fd")
	keyless          = common.BytesToAddress([]byte("kestrel nonce canary"))
)

// canaryFor returns the canary that must go with a kind of query, if any.
func canaryFor(kind chain.QueryKind) (canary, bool) {
	switch kind {
	case chain.Call, chain.Simulate, chain.SlotPrice:
		return hashCanary, true
	case chain.Estimate:
		return failingCanary, true
	case chain.Nonce:
		return nonceCanary, true
	case chain.Balance, chain.Tip, chain.Fingerprint, chain.Codeless:
	}
	return 0, false
}

// query names a sender in estimates, since some chains refuse one without.
func (k canary) query(at order.BlockRef) *chain.Query {
	hash := order.Call{To: sha256Precompile, Data: at.Hash[:]}
	return &[]chain.Query{
		hashCanary:      {Kind: chain.Call, Call: hash},
		failingCanary:   {Kind: chain.Estimate, From: keyless, Call: order.Call{Data: revertingCode}},
		passingCanary:   {Kind: chain.Estimate, From: keyless, Call: hash},
		nonceCanary:     {Kind: chain.Nonce, From: keyless},
		overridesCanary: {Kind: chain.Call, Call: order.Call{To: contracts.LensAddress, Data: at.Hash[:]}, Words: 1, Code: fundedHasher},
	}[k]
}

// judge returns the evidence against an endpoint that gave a wrong answer, or an error if it gave none.
func (k canary) judge(at order.BlockRef, result *fastjson.Value, refused *refusal) (evidence string, err error) {
	if k == failingCanary && refused != nil {
		return "", refused.limit() // Each client words this failure differently.
	}
	if k == passingCanary && refused != nil && refused.outOfGas() {
		return "", nil // That is the node's own cap on gas, which is no lie.
	}
	if k == overridesCanary && refused != nil {
		return "", cmp.Or(refused.limit(), fmt.Errorf("%w: %w", errNoOverrides, refused))
	}
	var a chain.Answer
	if err := decodeAnswer(&a, k.query(at), result, refused); err != nil {
		return "", err
	}
	switch digest := sha256.Sum256(at.Hash[:]); {
	case k == overridesCanary:
		return judgeOverrides(&a, at)
	case k == hashCanary && !bytes.Equal(a.Data, digest[:]):
		return wrongCall, nil
	case k == failingCanary:
		return "it estimated gas for a call that must fail", nil
	case k == passingCanary && !a.Number.GtUint64(params.TxGas/2):
		return "it gave a wrong estimate for a call whose cost is known", nil
	case k == nonceCanary && !a.Number.IsZero():
		return keylessNonce, nil
	}
	return "", nil
}
