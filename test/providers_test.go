package test_test

import (
	"bytes"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"regexp"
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

// fault is what a provider makes of a node. call returns the members of its reply, or "" to pass the node's on.
type fault struct {
	call func(c *rpcCall, ask func() string) string
	// mostCalls, unless zero, is its limit on a batch.
	mostCalls int
	// both providers have it. Otherwise the second is sound.
	both bool
}

func refusal(code, message string) string {
	return `"error":{"code":` + code + `,"message":"` + message + `"}`
}

// answering gives the same reply to every call of some methods.
func answering(reply string, methods ...string) func(*rpcCall, func() string) string {
	return func(c *rpcCall, _ func() string) string {
		if slices.Contains(methods, c.Method) {
			return reply
		}
		return ""
	}
}

func rewriting(pattern, with string) func(*rpcCall, func() string) string {
	compiled := regexp.MustCompile(pattern)
	return func(_ *rpcCall, ask func() string) string { return compiled.ReplaceAllString(ask(), with) }
}

var zeroWord = `"result":"` + common.Hash{}.Hex() + `"`

func providerFaults() map[string]fault {
	quota, asked := rate.NewLimiter(150, 150), new(atomic.Int64)
	return map[string]fault{
		"swallows sends":    {call: answering(zeroWord, "eth_sendRawTransaction")},
		"answers zero":      {call: answering(zeroWord, "eth_call")},
		"has no receipts":   {call: answering(`"result":null`, "eth_getBlockReceipts", "eth_getTransactionReceipt")},
		"says all reverted": {call: rewriting(`"status":"0x1"`, `"status":"0x0"`)},
		"has no price":      {both: true, call: rewriting(`"effectiveGasPrice"`, `"other"`)},
		"has a small batch": {both: true, mostCalls: 10},
		"has a rate limit": {both: true, call: func(*rpcCall, func() string) string {
			if quota.Allow() {
				return ""
			}
			return refusal("-32007", "150/second request limit reached")
		}},
		"often lacks the block": {both: true, call: func(c *rpcCall, _ func() string) string {
			if c.Method == "eth_call" && asked.Add(1)%8 == 0 {
				return refusal("-32000", "header not found")
			}
			return ""
		}},
		"hides its pool": {both: true, call: func(c *rpcCall, _ func() string) string {
			if c.Method == "eth_getTransactionCount" && string(c.Params[1]) == `"pending"` {
				c.Params[1] = []byte(`"latest"`)
			}
			return ""
		}},
		"has few methods": {both: true, call: func(c *rpcCall, _ func() string) string {
			if c.Method == "eth_call" && len(c.Params) > 2 {
				return refusal("-32602", "too many arguments, want at most 2")
			}
			return answering(refusal("-32601", "no such method"), "eth_getBlockReceipts", "eth_simulateV1", "eth_maxPriorityFeePerGas")(c, nil)
		}},
	}
}

// provider serves the node over plain HTTP, with a fault once that is set. played counts the replies that it changed.
func (n *node) provider(playing *atomic.Pointer[fault], played *atomic.Int64) string {
	serve := func(c *rpcCall, f *fault) string {
		before, truth := string(must.Get(json.Marshal(c))), ""
		ask := func() string {
			if truth != "" {
				return truth
			}
			var reply struct{ Result, Error json.RawMessage }
			truth = refusal("-32000", "the node is gone")
			if response, err := http.Post(n.url, "application/json", bytes.NewReader(must.Get(json.Marshal(c)))); err == nil {
				defer func() { _ = response.Body.Close() }()
				if err := json.NewDecoder(response.Body).Decode(&reply); err == nil && reply.Error != nil {
					truth = `"error":` + string(reply.Error)
				} else if err == nil {
					truth = `"result":` + string(reply.Result)
				}
			}
			return truth
		}
		var members string
		if f != nil && f.call != nil {
			members = f.call(c, ask)
		}
		if members == "" {
			members = ask()
		}
		if members != truth || string(must.Get(json.Marshal(c))) != before {
			played.Add(1)
		}
		return `{"jsonrpc":"2.0","id":` + string(c.ID) + "," + members + "}"
	}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body) // A broken request is refused below.
		var calls []*rpcCall
		var reply string
		switch f, one := playing.Load(), new(rpcCall); {
		case json.Unmarshal(body, one) == nil:
			reply = serve(one, f)
		case json.Unmarshal(body, &calls) != nil:
			w.WriteHeader(http.StatusBadRequest)
		case f != nil && f.mostCalls > 0 && len(calls) > f.mostCalls:
			played.Add(1)
			reply = `{"jsonrpc":"2.0","id":null,` + refusal("-32014", "maximum 10 calls in 1 batch") + "}"
		default:
			var replies []string
			for _, c := range calls {
				replies = append(replies, serve(c, f))
			}
			reply = "[" + strings.Join(replies, ",") + "]"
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
				d := startFunded(n, n.provider(&first, &played)+","+n.provider(&second, &played), "--confirmations", "1")
				n.keepMining()
				stops := d.trades("stop", 100)
				for i := range stops {
					stops[i].Trigger = &client.Condition{To: perps.Address, Data: perps.Price(1), Op: client.Lte, Value: "5"}
				}
				keys := d.submit(stops...)
				if first.Store(&f); f.both {
					second.Store(&f)
				}
				reverts := d.trade("reverts")
				reverts.Data = perps.Execute(perps.KeyHash(reverts.Key), trader, 0, 0, 0)
				d.submit(reverts)
				d.confirm(d.trades("plain", 20)...)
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
