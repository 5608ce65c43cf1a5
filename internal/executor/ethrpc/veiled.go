package ethrpc

import (
	"context"
	"slices"
	"strings"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/params"
	"github.com/holiman/uint256"
	"github.com/valyala/fastjson"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// Some nodes call a revert only "Internal error", as they do their own troubles. Such a call is run again from code that is put
// at its sender, and that returns whether it succeeded. A node in trouble gives no such result. A contract can tell that its
// sender has code, and may refuse that. So the call must also fail from its plain sender, inside a wrapper that is put around the
// contract. Neither run passes a call. They only show what an error was.

// The relay ignores any caller but itself, and calls the address between its two parts with the data and value that it was given.
// It returns whether that succeeded, and the gas before and after.
var (
	relayHead = common.FromHex("333014600757005b" + "366000600037" + "5a" + "600060003660003473")
	relayTail = common.FromHex("5af1" + "600052" + "602052" + "5a604052" + "60606000f3")
)

func (r *request) relayed(q *chain.Query, at order.BlockRef) {
	// Address zero is named too, since Hardhat has another sender for a call that names none.
	r.method("eth_call").text(`{"data":`).hex(q.Call.Data).text(`,"from":`).hex(q.From[:]).text(`,"to":`).hex(q.From[:])
	r.text(`,"value":"`).text(q.Call.Value.Hex()).text(`"}`).pin(at.Hash)
	r.text(",{").hex(q.From[:]).text(`:{"code":`).hex(slices.Concat(relayHead, q.Call.To[:], relayTail)).text("}}")
}

// The wrapper runs the contract's own code, which is moved to the address between its two parts. It gives the
// transaction's sender the same result as the relay, and any other caller what that code gave.
var (
	wrapperHead = common.FromHex("366000600037" + "5a" + "6000600036600073")
	wrapperTail = common.FromHex("5af4" + "333214603d57" + "3d600060003e" + "603857" + "3d6000fd" + "5b3d6000f3" + "5b" + "600052" + "602052" + "5a604052" + "60606000f3")
)

func (r *request) wrapped(q *chain.Query, code []byte, at order.BlockRef) {
	r.method("eth_call").text(`{"data":`).hex(q.Call.Data).text(`,"from":`).hex(q.From[:]).text(`,"to":`).hex(q.Call.To[:])
	r.text(`,"value":"`).text(q.Call.Value.Hex()).text(`"}`).pin(at.Hash)
	r.text(",{").hex(q.Call.To[:]).text(`:{"code":`).hex(slices.Concat(wrapperHead, keyless[:], wrapperTail))
	r.text("},").hex(keyless[:]).text(`:{"code":`).hex(code).text("}}")
}

// relayFailed reports whether the relay's result shows a failure that more gas would not mend.
func relayFailed(result []byte) bool {
	if len(result) != 3*common.HashLength {
		return false // The node has ignored the override.
	}
	word := func(i int) uint64 { return new(uint256.Int).SetBytes32(result[i*common.HashLength:]).Uint64() }
	// A call that uses up its gas leaves its caller a 64th.
	succeeded, before, after := word(0) != 0, word(1), word(2)
	return !succeeded && (after > before/32 || before >= params.MaxTxGas/10*9)
}

func isVeiled(a *chain.Answer) bool {
	return a.Status == chain.Unknown && strings.EqualFold(a.Detail, internalError)
}

// failsPlainly keeps those of some queries that also fail as a plain call. A contract may refuse the relay only for being code.
func (c *Client) failsPlainly(ctx context.Context, e *remote, at order.BlockRef, queries []*chain.Query, veiled []int) (failing []int) {
	var estimates []int
	var calls []*chain.Query
	for _, i := range veiled {
		if q := queries[i]; q.Kind == chain.Call {
			failing = append(failing, i)
		} else {
			estimates, calls = append(estimates, i), append(calls, &chain.Query{Kind: chain.Call, From: q.From, Call: q.Call})
		}
	}
	if len(calls) == 0 {
		return failing
	}
	answers, _ := c.query(ctx, e, at, calls, nil) // A failure leaves them unknown.
	for k, i := range estimates {
		if answers[k].Status == chain.Reverted || isVeiled(&answers[k]) {
			failing = append(failing, i)
		}
	}
	return failing
}

// unveil turns into reverts those of an endpoint's answers that it can show to be such.
func (c *Client) unveil(ctx context.Context, e *remote, at order.BlockRef, queries []*chain.Query, answers []chain.Answer) {
	var veiled []int
	for i, q := range queries {
		if (q.Kind == chain.Call || q.Kind == chain.Estimate) && q.Call.To != q.From && isVeiled(&answers[i]) {
			veiled = append(veiled, i)
		}
	}
	veiled = c.failsPlainly(ctx, e, at, queries, veiled)
	// each makes a call for each query that is left, and keeps those whose result suits. A failure leaves the answers unknown.
	each := func(write func(r *request, i int), suits func(i int, result []byte) bool) {
		kept := map[int]bool{}
		_ = c.exchange(ctx, e, batch{
			size:  len(veiled),
			most:  modestReply,
			write: func(r *request, k int) { write(r, veiled[k]) },
			read: decoding(func(d *decoder, k int, result *fastjson.Value) {
				kept[veiled[k]] = suits(veiled[k], d.bytes(result)) && d.err == nil
			}),
		})
		veiled = slices.DeleteFunc(veiled, func(i int) bool { return !kept[i] })
	}
	codes, failed := map[int][]byte{}, func(_ int, result []byte) bool { return relayFailed(result) }
	each(func(r *request, i int) { r.relayed(queries[i], at) }, failed)
	each(func(r *request, i int) { r.method("eth_getCode").hex(queries[i].Call.To[:]).pin(at.Hash) }, func(i int, code []byte) bool {
		codes[i] = code
		return true
	})
	each(func(r *request, i int) { r.wrapped(queries[i], codes[i], at) }, failed)
	for _, i := range veiled {
		answers[i].Status, answers[i].Limit = chain.Reverted, 0
	}
}
