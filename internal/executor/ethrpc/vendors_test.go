package ethrpc

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"math/big"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/chain/quota"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
)

// These mocks answer as named providers do. journal/providers-checked.md has the source of each.

func errorReply(id any, code int, message string) string {
	return fmt.Sprintf(`{"jsonrpc":"2.0","id":%v,"error":{"code":%d,"message":%q}}`, id, code, message)
}

// wholly refuses a request with one error.
func wholly(status, code int, message string) func(http.ResponseWriter, *script, []scriptedCall) {
	return func(w http.ResponseWriter, _ *script, _ []scriptedCall) {
		w.WriteHeader(status)
		_, _ = io.WriteString(w, errorReply(1, code, message))
	}
}

// afterOne serves a request's first call, and refuses each of the others, under HTTP 200.
func afterOne(refuse func(id int) string) func(http.ResponseWriter, *script, []scriptedCall) {
	return func(w http.ResponseWriter, s *script, calls []scriptedCall) {
		replies := []string{fmt.Sprintf(`{%s,"id":%d}`, s.member(calls[0]), calls[0].ID)}
		for _, call := range calls[1:] {
			replies = append(replies, refuse(call.ID))
		}
		_, _ = fmt.Fprintf(w, "[%s]", strings.Join(replies, ","))
	}
}

func saying(code int, message string) func(int) string {
	return func(id int) string { return errorReply(id, code, message) }
}

func TestEachProvidersRateLimitIsLearntAndItsCallsGoAgain(t *testing.T) {
	const overCapacity = "Your app has exceeded its compute units per second capacity."
	for name, refuse := range map[string]func(http.ResponseWriter, *script, []scriptedCall){
		"Alchemy":                       wholly(429, 429, overCapacity),
		"Alchemy, in a batch":           afterOne(saying(429, overCapacity)),
		"Infura":                        wholly(429, 429, "Too Many Requests"),
		"Infura's credits for a day":    wholly(402, 402, "Payment Required"),
		"Infura's older daily limit":    wholly(429, -32005, "daily request count exceeded, request rate limited"),
		"Infura, in a batch":            afterOne(func(int) string { return `{"code":-32005,"message":"Too Many Requests"}` }),
		"QuickNode":                     wholly(429, 429, "The requests per second (RPS) of your requests are higher than your plan allows."),
		"QuickNode, in a batch":         afterOne(saying(-32007, "25/second request limit reached")),
		"QuickNode's credits, by calls": afterOne(saying(-32012, "credits limited to 6000/sec")),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var met atomic.Bool
			s := new(script)
			s.intercept = func(w http.ResponseWriter, _ *http.Request, calls []scriptedCall) bool {
				first := len(calls) >= 20 && !met.Swap(true)
				if first {
					refuse(w, s, calls)
				}
				return first
			}
			c := startScripted(t, s)
			requireAnswered(t, c.Read(t.Context(), genesis, nonceQueries(20)))
			if !c.isRationed(c.remotes[0]) {
				t.Error("it is not known to have a rate limit")
			}
		})
	}
}

func TestAProviderThatRefusesEverythingIsDownAndItsRepeatsGoElsewhere(t *testing.T) {
	for _, c := range []struct {
		status, code int
		message      string
	}{
		{401, -32600, "Must be authenticated!"},
		{403, -32600, "Monthly capacity limit exceeded."},
		{403, -32600, "App is inactive."},
		{503, -32000, "Unable to complete request at this time."},
	} {
		t.Run(c.message, func(t *testing.T) {
			t.Parallel()
			// The one that gets the first send is shut from then on.
			var shut atomic.Int32
			var urls []string
			for number := int32(1); number <= 2; number++ {
				server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
					body, _ := io.ReadAll(r.Body) // The script refuses what is cut short.
					if strings.Contains(string(body), "eth_sendRawTransaction") {
						shut.CompareAndSwap(0, number)
					}
					if r.Body = io.NopCloser(strings.NewReader(string(body))); shut.Load() == number {
						wholly(c.status, c.code, c.message)(w, nil, nil)
					} else {
						new(script).ServeHTTP(w, r)
					}
				}))
				t.Cleanup(server.Close)
				urls = append(urls, server.URL)
			}
			client := start(t, profileOf(scriptedID), urls...)
			for i := range urls {
				eventually(t, "each endpoint is well", client.isWell(i))
			}
			for i, want := range []chain.Class{chain.Unanswered, chain.Acknowledged} {
				if sent := client.Send(t.Context(), testSigner, [][]byte{{1}}, i > 0); sent.Classes[0] != want {
					t.Errorf("send %d ends as %+v", i, sent)
				}
			}
			eventually(t, "it is unreachable, in its own words", client.holds(int(shut.Load()-1), func(e *remote) bool {
				return e.trouble != nil && strings.Contains(e.trouble.Error(), c.message)
			}))
		})
	}
}

func TestRequestsKeepWithinAlchemysLimits(t *testing.T) {
	const mostBytes, mostCalls, largestTx = 2_600_000, 1000, 128 << 10
	c := startScripted(t, &script{intercept: func(_ http.ResponseWriter, r *http.Request, calls []scriptedCall) bool {
		if r.ContentLength > mostBytes || len(calls) > mostCalls {
			t.Errorf("a request has %d calls in %d bytes", len(calls), r.ContentLength)
		}
		return false
	}})
	requireAnswered(t, c.Read(t.Context(), genesis, nonceQueries(2*mostCalls)))
	sent := c.Send(t.Context(), testSigner, slices.Repeat([][]byte{make([]byte, largestTx)}, 12), false)
	if slices.Contains(sent.Classes, chain.Unanswered) {
		t.Errorf("%+v", sent)
	}
}

func TestUsualWeightsAreAtLeastAlchemys(t *testing.T) {
	for method, units := range map[string]float64{
		"eth_call": 26, "eth_simulateV1": 40, "eth_sendRawTransaction": 50, "eth_getBlockReceipts": 500, "eth_estimateGas": 20,
		"eth_getBlockByNumber": 20, "eth_getTransactionReceipt": 20, "eth_maxPriorityFeePerGas": 10, "eth_chainId": 5,
	} {
		if got := new(quota.Plan).Weight(method); got != max(units, 20) {
			t.Errorf("%s weighs %v, and takes %v", method, got, units)
		}
	}
}

// protect is Flashbots Protect, for one sender of whom nothing is mined.
type protect struct {
	mu sync.Mutex
	// marked bytes are acknowledged without a look. They are marked before they are judged.
	marked  map[common.Hash]bool
	held    map[uint64]bool
	highest uint64
}

func (p *protect) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	var call scriptedCall
	if json.NewDecoder(r.Body).Decode(&call) != nil {
		w.WriteHeader(http.StatusBadRequest)
		return
	}
	member := new(script).member(call)
	if call.Method == "eth_sendRawTransaction" {
		member = cmp.Or(p.take(call.Params[0]), member)
	}
	_, _ = fmt.Fprintf(w, `{%s,"id":%d}`, member, call.ID)
}

func (p *protect) take(param json.RawMessage) (refusal string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	var raw hexutil.Bytes
	var tx types.Transaction
	if json.Unmarshal(param, &raw) != nil || tx.UnmarshalBinary(raw) != nil {
		return `"error":{"code":-32600,"message":"reading transaction object failed"}`
	}
	cancels := *tx.To() == testSigner && len(tx.Data()) <= 2 && p.held[tx.Nonce()]
	switch {
	case !cancels && tx.GasTipCap().Sign() == 0:
		return `"error":{"code":-32600,"message":"transaction underpriced: gas tip cap 0, minimum needed 1"}`
	case p.marked[tx.Hash()]:
		return ""
	}
	if p.marked[tx.Hash()] = true; tx.Nonce() > p.highest+1 {
		return `"error":{"code":-32603,"message":"invalid nonce"}`
	}
	p.held[tx.Nonce()], p.highest = !cancels, max(p.highest, tx.Nonce())
	return ""
}

func TestSendsThroughFlashbotsProtect(t *testing.T) {
	t.Parallel()
	relay := &protect{marked: map[common.Hash]bool{}, held: map[uint64]bool{}}
	server := httptest.NewServer(relay)
	t.Cleanup(server.Close)
	if found := TryRelay(t.Context(), profileOf(scriptedID), server.URL); found.Grade == Prevents {
		t.Errorf("the doctor finds %+v", found)
	}
	c := startScripted(t, new(script))
	c.SetRelays(1, []string{server.URL})
	tx := func(nonce uint64, to common.Address, tip int64) []byte {
		return must.Get(types.NewTx(&types.DynamicFeeTx{Nonce: nonce, To: &to, GasTipCap: big.NewInt(tip)}).MarshalBinary())
	}
	call := func(nonce uint64) []byte { return tx(nonce, keyless, 1) }
	expect := func(what string, class chain.Class, raws ...[]byte) {
		if sent := c.Relay(t.Context(), testSigner, raws, false); !slices.Equal(sent.Classes, slices.Repeat([]chain.Class{class}, len(raws))) {
			t.Errorf("%s: %+v, want class %d", what, sent, class)
		}
	}
	expect("a line of calls", chain.Acknowledged, call(0), call(1), call(2), call(3), call(4))
	expect("no tip", chain.Cheap, tx(5, keyless, 0))
	expect("a nonce behind a gap", chain.Unanswered, call(9))
	expect("its repeat, which goes nowhere", chain.Doubtful, call(9))
	everywhere := c.Withdraw(t.Context(), testSigner, [][]byte{tx(4, testSigner, 2)})
	relay.mu.Lock()
	defer relay.mu.Unlock()
	if !everywhere || relay.held[4] || !relay.held[3] {
		t.Errorf("after a no-op, which it has answered for (%t), it holds %v", everywhere, relay.held)
	}
}
