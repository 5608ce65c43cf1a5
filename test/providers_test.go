package test_test

import (
	"bytes"
	"cmp"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"reflect"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"golang.org/x/time/rate"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/perps"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
)

type rpcCall struct {
	Version string            `json:"jsonrpc"`
	ID      json.RawMessage   `json:"id"`
	Method  string            `json:"method"`
	Params  []json.RawMessage `json:"params"`
}

// fault is what a provider makes of a node.
type fault struct {
	// call returns the members of the provider's own reply, or "" to pass the call on.
	call func(*rpcCall) string
	// In the node's replies, from is replaced by to.
	from, to string
	// mostCalls, unless zero, is its limit on a batch.
	mostCalls int
	// both providers have it. Otherwise the second is sound.
	both bool
	// second, if set, is what the second provider does instead.
	second *fault
	// costsOpinion means that the provider no longer counts, so orders need a third.
	costsOpinion bool
}

func refusal(code, message string) string {
	return `"error":{"code":` + code + `,"message":"` + message + `"}`
}

// answering gives the same reply to every call of some methods.
func answering(reply string, methods ...string) func(*rpcCall) string {
	return func(c *rpcCall) string {
		if slices.Contains(methods, c.Method) {
			return reply
		}
		return ""
	}
}

var zeroWord = `"result":"` + common.Hash{}.Hex() + `"`

func providerFaults() map[string]fault {
	quota, met, asked := rate.NewLimiter(100, 20), new(atomic.Bool), new(atomic.Int64)
	// The keys are random, and may all prefer one provider. So the one that gets the first send swallows them all.
	var swallower atomic.Int32
	swallows := func(provider int32) func(*rpcCall) string {
		return func(c *rpcCall) string {
			if c.Method == "eth_sendRawTransaction" && (swallower.CompareAndSwap(0, provider) || swallower.Load() == provider) {
				return zeroWord
			}
			return ""
		}
	}
	return map[string]fault{
		"swallows sends":    {call: swallows(1), second: &fault{call: swallows(2)}},
		"answers zero":      {costsOpinion: true, call: answering(zeroWord, "eth_call")},
		"has no receipts":   {costsOpinion: true, call: answering(`"result":null`, "eth_getBlockReceipts", "eth_getTransactionReceipt")},
		"says all reverted": {costsOpinion: true, from: `"status":"0x1"`, to: `"status":"0x0"`},
		"has no price":      {both: true, from: `"effectiveGasPrice"`, to: `"other"`},
		"has a small batch": {both: true, mostCalls: 2},
		"has a rate limit": {both: true, call: func(*rpcCall) string {
			if met.Swap(true) && quota.Allow() { // A slow machine would never meet it.
				return ""
			}
			return refusal("-32007", "100/second request limit reached")
		}},
		"often lacks the block": {both: true, call: func(c *rpcCall) string {
			if c.Method == "eth_call" && asked.Add(1)%8 == 0 {
				return refusal("-32000", "header not found")
			}
			return ""
		}},
		"hides its pool": {both: true, call: func(c *rpcCall) string {
			if c.Method == "eth_getTransactionCount" && string(c.Params[1]) == `"pending"` {
				c.Params[1] = []byte(`"latest"`)
			}
			return ""
		}},
		"has few methods": {both: true, call: func(c *rpcCall) string {
			return answering(refusal("-32601", "no such method"), "eth_getBlockReceipts", "eth_simulateV1", "eth_maxPriorityFeePerGas")(c)
		}},
	}
}

// provider serves the node over plain HTTP, with a fault once that is set. played counts the replies that it changed.
func (n *node) provider(playing *atomic.Pointer[fault], played *atomic.Int64) string {
	serve := func(calls []*rpcCall, f *fault) (replies []string) {
		var passed []*rpcCall
		for _, c := range calls {
			params, members := slices.Clone(c.Params), ""
			if f.call != nil {
				members = f.call(c)
			}
			if members != "" || !reflect.DeepEqual(params, c.Params) {
				played.Add(1)
			}
			if members == "" {
				passed = append(passed, c)
			} else {
				replies = append(replies, `{"jsonrpc":"2.0","id":`+string(c.ID)+","+members+"}")
			}
		}
		if len(passed) == 0 {
			return replies
		}
		request := must.Get(http.NewRequest(http.MethodPost, n.url, bytes.NewReader(must.Get(json.Marshal(passed)))))
		request.Header = http.Header{"Content-Type": {"application/json"}, "Accept-Encoding": {"identity"}} // An instrumented node compresses slowly.
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			panic(http.ErrAbortHandler)
		}
		defer func() { _ = response.Body.Close() }()
		body, _ := io.ReadAll(response.Body) // What is cut short is passed on so.
		list := strings.TrimSuffix(strings.TrimPrefix(strings.TrimSpace(string(body)), "["), "]")
		if f.from != "" && strings.Contains(list, f.from) {
			played.Add(1)
			list = strings.ReplaceAll(list, f.from, f.to)
		}
		return append(replies, list)
	}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body) // A broken request is refused below.
		var calls []*rpcCall
		var reply string
		switch f, one := cmp.Or(playing.Load(), new(fault)), new(rpcCall); {
		case json.Unmarshal(body, one) == nil:
			reply = serve([]*rpcCall{one}, f)[0]
		case json.Unmarshal(body, &calls) != nil:
			w.WriteHeader(http.StatusBadRequest)
		case f.mostCalls > 0 && len(calls) > f.mostCalls:
			played.Add(1)
			reply = `{"jsonrpc":"2.0","id":null,` + refusal("-32014", "maximum 2 calls in 1 batch") + "}"
		default:
			reply = "[" + strings.Join(serve(calls, f), ",") + "]"
		}
		_, _ = io.WriteString(w, reply) // The caller may have gone.
	}))
	n.t.Cleanup(server.Close)
	return server.URL
}

func TestTheMainJobThroughFaultyProvidersOfChainsThatWeDidNotWrite(t *testing.T) {
	t.Parallel()
	for kind, start := range nodes {
		for name, f := range providerFaults() {
			t.Run(kind+"/"+name, func(t *testing.T) {
				t.Parallel()
				n := start(t)
				var first, second atomic.Pointer[fault]
				var played atomic.Int64
				urls := n.provider(&first, &played) + "," + n.provider(&second, &played)
				if f.costsOpinion {
					urls += "," + n.provider(new(atomic.Pointer[fault]), &played)
				}
				d := startFunded(n, urls, "--confirmations", "1")
				n.keepMining()
				stops := d.trades("stop", 40)
				for i := range stops {
					stops[i].Trigger = &client.Condition{To: perps.Address, Data: perps.Price(1), Op: client.Lte, Value: "5"}
				}
				keys := d.submit(stops...)
				second.Store(f.second)
				if first.Store(&f); f.both {
					second.Store(&f)
				}
				reverts := d.trade("reverts")
				reverts.Data = perps.Execute(perps.KeyHash(reverts.Key), trader, 0, 0, 0)
				d.submit(reverts)
				d.confirm(d.trades("plain", 10)...)
				d.fails("reverts", "simulation_reverted")
				(&cluster{user: d.user}).stillRest(keys)

				n.send(1, types.DynamicFeeTx{To: &perps.Address, Data: perps.SetPrice(1, 5), Gas: 100_000})
				d.reach(client.Confirmed, keys...)
				if d.audit(); played.Load() == 0 {
					t.Error("the fault never showed")
				}
			})
		}
	}
}

func TestOrdersWaitForAFaultyProviderThatIsOneOfTwo(t *testing.T) {
	t.Parallel()
	faults := providerFaults()
	faults["caps gas"] = fault{costsOpinion: true, call: answering(refusal("-32000", "gas required exceeds allowance (30000)"), "eth_estimateGas")}
	faults["cannot estimate"] = fault{costsOpinion: true, call: answering(refusal("-32603", "Revm error: database is locked"), "eth_estimateGas")}
	for name, f := range faults {
		if !f.costsOpinion {
			continue
		}
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := startGeth(t)
			var first atomic.Pointer[fault]
			var played atomic.Int64
			d := startFunded(n, n.provider(&first, &played)+","+n.url, "--confirmations", "1")
			n.keepMining()
			d.confirm(d.trade("before"))
			first.Store(&f)
			keys := d.submit(d.trades("during", 10)...)
			eventually(t, "status shows the wait", func() bool {
				return slices.ContainsFunc(must.Get(d.api.Status(d.ctx())).Warnings, func(w client.Warning) bool {
					return w.Urgent && (strings.Contains(w.Detail, "RPC endpoint 0") || strings.Contains(w.Detail, "[0 1]"))
				})
			})
			for _, key := range keys {
				if o := d.order(key); o.State.Ended() {
					t.Fatalf("it does not wait: %+v", o)
				}
			}
			first.Store(nil)
			d.reach(client.Confirmed, keys...)
			d.audit()
		})
	}
}
