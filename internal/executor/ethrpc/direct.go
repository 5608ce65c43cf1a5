package ethrpc

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/contracts"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// A direct condition is one call from address zero, whose price is its block's base fee. go-ethereum shows a base fee of zero to
// a call that names no price, and takes a price only from a sender with funds, so a state override gives it those.
// There is no other way to read one: an endpoint that does not show that it obeys overrides gives no value.

// highPrice is above any base fee, and ampleFunds pays for any gas at that price.
const highPrice, ampleFunds = 1e15, `"0x100000000000000000000000000000000"`

var errNoOverrides = errors.New("the RPC endpoint refuses or ignores state overrides in eth_call")

// fundedHasher returns the hash of its first word of data if its caller has half of ampleFunds, and otherwise nothing. A test assembles it.
var fundedHasher = common.FromHex("3331607f1c600957005b600035600052602060002060005260206000f3")

func isCondition(q *chain.Query) bool {
	return q.Kind == chain.Call && (q.From == common.Address{} || q.Code != nil) && q.Words != 0 && q.Call.To != chain.Creation
}

// direct writes a condition's call, or one of the lens. Its Code, unless nil, is put at the address that it calls.
func (r *request) direct(q *chain.Query, at order.BlockRef) {
	call := &q.Call
	// Hardhat has another sender for a call that names none.
	r.method("eth_call").text(`{"data":`).hex(call.Data).text(`,"to":`).hex(call.To[:]).text(`,"from":`).hex(q.From[:])
	r.text(`,"maxPriorityFeePerGas":"0x0","maxFeePerGas":`).quantity(highPrice).text("}").pin(at.Hash)
	r.text(",{")
	if q.Code == nil || q.From != call.To {
		r.hex(q.From[:]).text(`:{"balance":` + ampleFunds + "}")
		if q.Code != nil {
			r.text(",")
		}
	}
	if q.Code != nil {
		r.hex(call.To[:]).text(`:{"code":`).hex(q.Code)
		if call.To != contracts.LensAddress { // It stands in for a guard or a sender, and pays for calls.
			r.text(`,"balance":` + ampleFunds)
		}
		r.text("}")
	}
	r.text("}")
}

// judgeOverrides is judge for overridesCanary.
func judgeOverrides(a *chain.Answer, at order.BlockRef) (evidence string, err error) {
	switch {
	case len(a.Data) == 0:
		return "", errNoOverrides
	case !bytes.Equal(a.Data, crypto.Keccak256(at.Hash[:])):
		return wrongCall, nil
	}
	return "", nil
}

func hasOverrides(q *chain.Query) bool {
	return isCondition(q) || isSimulation(q) || q.Kind == chain.Fingerprint
}

// queryWithOverrides is query, but a request that holds conditions also proves that the endpoint obeys state overrides.
// If it does not, they have no value, and the rest is asked without them.
func (c *Client) queryWithOverrides(ctx context.Context, e *remote, at order.BlockRef, queries []*chain.Query, canaries []canary) ([]chain.Answer, error) {
	tests, hasConditions := canaries, slices.ContainsFunc(queries, isCondition)
	if hasConditions { // This canary proves all that hashCanary does.
		tests = append(slices.DeleteFunc(slices.Clone(canaries), func(k canary) bool { return k == hashCanary }), overridesCanary)
	}
	answers, err := c.query(ctx, e, at, queries, tests)
	// A gateway may fail a whole request for its overrides, with any status or by cutting the connection.
	cutOff := func() bool {
		_, broke := errors.AsType[networkError](err)
		return broke && ctx.Err() == nil && !unwanted(ctx) && slices.ContainsFunc(queries, hasOverrides)
	}
	if cutOff() { // Once may be chance.
		answers, err = c.query(ctx, e, at, queries, tests)
	}
	_, badStatus := errors.AsType[statusError](err)
	if hasConditions && (badStatus || cutOff() || errors.Is(err, errNoOverrides)) {
		answers, err = c.queryWithout(ctx, e, at, queries, canaries, isCondition, errNoOverrides.Error())
	}
	if cutOff() {
		return c.queryWithout(ctx, e, at, queries, canaries, hasOverrides, errNoOverrides.Error())
	}
	return answers, err
}
