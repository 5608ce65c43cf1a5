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
// sender has code, so this passes no call. It only shows what an error was.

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
	// A failure leaves the answers unknown.
	_ = c.exchange(ctx, e, batch{
		size:  len(veiled),
		most:  modestReply,
		write: func(r *request, k int) { r.relayed(queries[veiled[k]], at) },
		read: decoding(func(d *decoder, k int, result *fastjson.Value) {
			if a := &answers[veiled[k]]; relayFailed(d.bytes(result)) && d.err == nil {
				a.Status, a.Limit = chain.Reverted, 0
			}
		}),
	})
}
