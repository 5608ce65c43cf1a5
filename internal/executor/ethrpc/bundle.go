package ethrpc

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"hash/maphash"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/params"
	"github.com/valyala/fastjson"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// A bundle is one eth_call that makes several calls of one sender. For that call alone, a state override
// puts the bundler's code at the sender's address, so each call has its true msg.sender and tx.origin. Each is
// undone before the next. Only a success is believed: any other call is asked again as a plain eth_call.

const (
	// probeGas is what a call with no limit gets. One that uses half may have wanted more, and is asked plainly.
	probeGas = 400_000
	// entryGas and byteGas cover the bundler's own work for a call and for a byte of its data, on any chain.
	entryGas, byteGas = 50_000, 100
	// What could not be bundled is remembered for misfitPeriod, or until there are maxMisfits.
	misfitPeriod, maxMisfits = time.Minute, 4096
)

// bundler takes the gas that it should start with as a word, and then each call: its data's length in 4
// bytes, its gas in 8, its address, its value as a word and its data. If it starts with less gas, the chain
// has a surcharge, which it takes from each call's. For each it returns a word, and then what the call
// returned. The word's first half is the gas used, or zero after a failure, and its second the length.
// To anyone else it behaves as an address without code does. A test assembles it.
var bundler = common.FromHex("5a333014600857005b6000358060ff1c6059578181119190030219600060205b803611602a57506000f35b828252803560e01c604001808284602001376000600082602001856000305af1" +
	"50013d6000833e903d0190601f565b196060360380606060003760203560201b60c01c8281115a600060008560006040356020358a8903f1905a900391160260801b3d016000523d600060203e3d6020016000fd")

// bundle is some of a request's queries, by their indexes.
type bundle struct {
	from       common.Address
	members    []int
	gas, price uint64
}

// gasInBundle returns what a query's call has left when it starts to run, and whether it can be bundled.
func gasInBundle(q *chain.Query) (gas uint64, ok bool) {
	switch data := q.Call.Data; {
	case q.Kind != chain.Call || len(data) == 0 || q.Call.To == q.From:
		return 0, false
	case q.Gas == 0:
		return probeGas, q.Call.Value.IsZero()
	case q.Gas < params.TxGas+params.CallStipend+byteGas*uint64(len(data)): // A chain's least charge for the data may be more than that.
		return 0, false
	case q.Call.Value.IsZero():
		return q.Gas - intrinsicGas(data), true
	default:
		return q.Gas - intrinsicGas(data) - params.CallStipend, true
	}
}

func intrinsicGas(data []byte) uint64 {
	zeros := uint64(bytes.Count(data, []byte{0}))
	return params.TxGas + zeros*params.TxDataZeroGas + (uint64(len(data))-zeros)*params.TxDataNonZeroGasEIP2028
}

// add reports whether there was room. No bundle asks a node for more gas than one transaction can have.
func (b *bundle) add(i int, q *chain.Query, gas uint64) bool {
	needed := gas + gas/16 + entryGas + byteGas*uint64(len(q.Call.Data))
	if gas > params.MaxTxGas || b.gas+needed > params.MaxTxGas {
		return false
	}
	b.members, b.gas = append(b.members, i), b.gas+needed
	return true
}

func (r *request) bundle(b *bundle, queries []*chain.Query, at order.BlockRef) {
	var room [1024]byte
	input := room[:common.HashLength]
	for _, i := range b.members {
		call := &queries[i].Call
		gas, _ := gasInBundle(queries[i])
		value := call.Value.Bytes32()
		input = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(input, uint32(len(call.Data))), gas)
		input = append(append(append(input, call.To[:]...), value[:]...), call.Data...)
	}
	// The first word is priced as zeros, which makes a surcharge seem a little more, never less.
	binary.BigEndian.PutUint64(input[common.HashLength-8:], b.gas-intrinsicGas(input))
	r.method("eth_call").call(&chain.Query{From: b.from, Call: order.Call{To: b.from, Data: input}, Gas: b.gas, Price: b.price}).pin(at.Hash)
	r.text(",{").hex(b.from[:]).text(`:{"code":`).hex(bundler).text("}}")
}

// returns gives what each member returned, or nil for one that did not clearly succeed.
func (b *bundle) returns(queries []*chain.Query, result *fastjson.Value) [][]byte {
	var d decoder
	output, returned := d.bytes(result), make([][]byte, len(b.members))
	for k, i := range b.members {
		if len(output) < common.HashLength {
			return nil
		}
		used, size := binary.BigEndian.Uint64(output[8:]), binary.BigEndian.Uint64(output[24:])
		if output = output[common.HashLength:]; size > uint64(len(output)) {
			return nil
		}
		if used != 0 && used < cmp.Or(queries[i].Gas, probeGas/2)+entryGas {
			returned[k] = output[:size:size]
		}
		output = output[size:]
	}
	if d.err != nil || len(output) > 0 {
		return nil
	}
	return returned
}

// bundles sorts queries into bundles of two or more, and the rest. The canary joins any sender's, and so costs no call.
func (m *misfits) bundles(queries []*chain.Query, canary int) (bundles []*bundle, plain []int) {
	m.Lock()
	defer m.Unlock()
	if time.Since(m.since) > misfitPeriod || len(m.keys) > maxMisfits {
		m.since, m.keys = time.Now(), map[uint64]bool{}
	}
	for i, q := range queries {
		if i == canary {
			continue
		}
		gas, ok := gasInBundle(q)
		if !ok || len(m.keys) > 0 && (m.keys[callKey(q)] || m.keys[functionKey(q)]) {
			plain = append(plain, i)
		} else if !slices.ContainsFunc(bundles, func(b *bundle) bool { return b.from == q.From && b.price == q.Price && b.add(i, q, gas) }) {
			if next := (&bundle{from: q.From, gas: entryGas, price: q.Price}); next.add(i, q, gas) {
				bundles = append(bundles, next)
			} else {
				plain = append(plain, i)
			}
		}
	}
	if canary >= 0 && !slices.ContainsFunc(bundles, func(b *bundle) bool { return b.add(canary, queries[canary], probeGas) }) {
		plain = append(plain, canary)
	}
	return slices.DeleteFunc(bundles, func(b *bundle) bool {
		if len(b.members) == 1 {
			plain = append(plain, b.members[0])
		}
		return len(b.members) == 1
	}), plain
}

// exchangeBundled is exchange for a batch whose calls are queries at a block. canary is the index of the
// hashCanary, or negative. It vouches only for its own request, so it goes with whatever is asked a second time, after a call of again.
func (c *Client) exchangeBundled(ctx context.Context, e *remote, at order.BlockRef, queries []*chain.Query, canary int, again func(), calls batch) error {
	bundles, plain := e.misfits.bundles(queries, canary)
	if len(bundles) == 0 {
		return c.exchange(ctx, e, calls)
	}
	// A bundle that its sender cannot pay for, or whose price is too low, says nothing of its members.
	read, unpaid := make([]bool, len(queries)), false
	var failure error
	deliver := func(i int, result *fastjson.Value, refused *refusal) {
		read[i], failure = true, cmp.Or(failure, calls.read(i, result, refused))
	}
	var arena fastjson.Arena
	err := c.exchange(ctx, e, batch{
		size: len(bundles) + len(plain),
		write: func(r *request, k int) {
			if k < len(bundles) {
				r.bundle(bundles[k], queries, at)
			} else {
				calls.write(r, plain[k-len(bundles)])
			}
		},
		read: func(k int, result *fastjson.Value, refused *refusal) error {
			if k >= len(bundles) {
				deliver(plain[k-len(bundles)], result, refused)
				return nil
			}
			unpaid = unpaid || refused != nil && bundles[k].price != 0 && refused.class() != chain.Unanswered
			for n, data := range bundles[k].returns(queries, result) {
				if data != nil {
					deliver(bundles[k].members[n], arena.NewString(hexutil.Encode(data)), nil)
				}
			}
			return nil
		},
	})
	var rest []int
	for i := range queries {
		if !read[i] {
			rest = append(rest, i)
		}
	}
	if len(rest) == 0 || !mayDislikeBundles(err) {
		return cmp.Or(err, failure)
	}
	if canary >= 0 && read[canary] {
		rest = append(rest, canary)
		again()
	}
	return cmp.Or(c.exchange(ctx, e, batch{
		size:  len(rest),
		write: func(r *request, k int) { calls.write(r, rest[k]) },
		read: func(k int, result *fastjson.Value, refused *refusal) error {
			if rest[k] != canary && !unpaid {
				e.misfits.note(queries[rest[k]], refused == nil)
			}
			return calls.read(rest[k], result, refused)
		},
	}), failure)
}

// mayDislikeBundles reports whether plain calls may fare better than a request that ended with err.
func mayDislikeBundles(err error) bool {
	status, _ := errors.AsType[statusError](err)
	return responded(err) || errors.Is(err, errMalformed) || status >= http.StatusBadRequest && status < http.StatusInternalServerError && !errors.Is(err, errRateLimited)
}

// misfits are what one endpoint is asked plainly from the start, so that it costs a second round trip only once.
type misfits struct {
	sync.Mutex
	keys  map[uint64]bool
	since time.Time
}

// note takes a call that had to be asked again. If it then passed, the endpoint has no state overrides,
// or its contract looks at its caller's code, so the whole function is a misfit.
func (m *misfits) note(q *chain.Query, passed bool) {
	key := callKey(q)
	if passed {
		key = functionKey(q)
	}
	m.Lock()
	defer m.Unlock()
	m.keys[key] = true
}

var misfitSeed = maphash.MakeSeed()

func callKey(q *chain.Query) uint64 {
	return maphash.Bytes(misfitSeed, q.Call.To[:]) ^ maphash.Bytes(misfitSeed, q.Call.Data)
}

func functionKey(q *chain.Query) uint64 {
	const selector = 4
	return callKey(&chain.Query{Call: order.Call{To: q.Call.To, Data: q.Call.Data[:min(len(q.Call.Data), selector)]}})
}
