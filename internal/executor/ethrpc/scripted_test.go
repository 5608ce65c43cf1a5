package ethrpc

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/gorilla/websocket"
	"github.com/valyala/fastjson"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/contracts"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/order"
)

const scriptedID = 77

type scriptedCall struct {
	ID     int
	Method string
	Params []json.RawMessage
}

// canary returns the right reply to a canary, or "" if the call is none.
func (call scriptedCall) canary() string {
	var message struct {
		To   common.Address
		Data hexutil.Bytes
	}
	var account common.Address
	switch {
	case len(call.Params) == 0:
	case json.Unmarshal(call.Params[0], &account) == nil && account == keyless:
		return `"result":"0x0"`
	case json.Unmarshal(call.Params[0], &message) != nil:
	case bytes.Equal(message.Data, revertingCode):
		return `"error":{"code":3,"message":"execution reverted"}`
	case message.To == contracts.LensAddress && len(message.Data) == common.HashLength:
		return fmt.Sprintf(`"result":"%#x"`, crypto.Keccak256(message.Data))
	case message.To == sha256Precompile && call.Method == "eth_call":
		return fmt.Sprintf(`"result":"%#x"`, sha256.Sum256(message.Data))
	case message.To == sha256Precompile:
		return `"result":"0x5600"`
	}
	return ""
}

func (call scriptedCall) polls() bool {
	return call.Method == "eth_chainId" || len(call.Params) > 0 && string(call.Params[0]) == `"latest"`
}

// script is an endpoint that serves its chain ID, head and canaries, and leaves every other call to a test.
type script struct {
	chainID uint64
	head    atomic.Uint64
	// reply returns a call's "result" or "error" member. If it is empty, the call gets no reply.
	reply func(call scriptedCall) string
	// intercept may answer a request that is not a poll, and says whether it did.
	intercept func(w http.ResponseWriter, r *http.Request, calls []scriptedCall) bool
	// answersCanaries leaves those to reply too.
	answersCanaries bool
	// sockets counts subscriptions, all of them silent. With none allowed, there is only HTTP.
	allowSockets bool
	sockets      atomic.Int64
	requests     atomic.Int64
}

func hashOf(n uint64) common.Hash { return common.Hash{0xb, byte(n), byte(n >> 8)} }

func blockJSON(number uint64, transactions string) string {
	return fmt.Sprintf(`{"number":"%#x","hash":"%s","parentHash":"%s","timestamp":"0x1","gasLimit":"0x1","baseFeePerGas":"0x0","gasUsed":"0x0","transactions":%s}`,
		number, hashOf(number), hashOf(number-1), transactions)
}

func (s *script) serve(t testing.TB) *httptest.Server {
	server := httptest.NewServer(s)
	t.Cleanup(server.Close)
	return server
}

func (s *script) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if s.allowSockets && websocket.IsWebSocketUpgrade(r) {
		s.serveSilence(w, r)
		return
	}
	var calls []scriptedCall
	body, _ := io.ReadAll(r.Body)
	if bytes.HasPrefix(body, []byte("{")) {
		body = fmt.Appendf(nil, "[%s]", body)
	}
	if json.Unmarshal(body, &calls) != nil {
		http.Error(w, "no such page: "+r.URL.String(), http.StatusNotFound)
		return
	}
	if !calls[len(calls)-1].polls() && slices.ContainsFunc(calls, func(call scriptedCall) bool { return call.canary() == "" }) {
		s.requests.Add(1)
		if s.intercept != nil && s.intercept(w, r, calls) {
			return
		}
	}
	var replies []string
	for _, call := range calls {
		if member := s.member(call); member != "" {
			replies = append(replies, fmt.Sprintf(`{%s,"id":%d}`, member, call.ID))
		}
	}
	slices.Reverse(replies)
	_, _ = fmt.Fprintf(w, "[%s]", strings.Join(replies, ","))
}

func (s *script) member(call scriptedCall) string {
	switch {
	case call.Method == "eth_chainId":
		return fmt.Sprintf(`"result":"%#x"`, cmp.Or(s.chainID, scriptedID))
	case call.polls():
		return `"result":` + blockJSON(s.head.Load(), "[]")
	case call.canary() != "" && !s.answersCanaries:
		return call.canary()
	case s.reply != nil:
		return s.reply(call)
	case call.Method == "eth_sendRawTransaction":
		return fmt.Sprintf(`"result":"%s"`, hashOf(0))
	}
	return `"result":"0x05"`
}

func (s *script) serveSilence(w http.ResponseWriter, r *http.Request) {
	conn, err := new(websocket.Upgrader).Upgrade(w, r, nil)
	if err != nil {
		return
	}
	defer func() { _ = conn.Close() }()
	s.sockets.Add(1)
	for call := new(scriptedCall); conn.ReadJSON(call) == nil; {
		_ = conn.WriteMessage(websocket.TextMessage, fmt.Appendf(nil, `{%s,"id":%d}`, s.member(*call), call.ID))
	}
}

func startScripted(t testing.TB, scripts ...*script) *running {
	var urls []string
	for _, s := range scripts {
		urls = append(urls, s.serve(t).URL)
	}
	profile := profileOf(scriptedID)
	profile.BlockTime = 100 * time.Millisecond
	c := start(t, profile, urls...)
	for i := range scripts {
		eventually(t, "each endpoint is polled", c.holds(i, func(e *remote) bool { return e.Reachable() || e.trouble != nil }))
	}
	c.headAt(t, 0)
	return c
}

var genesis = order.BlockRef{Hash: hashOf(0)}

func nonceQueries(n int) []chain.Query { return slices.Repeat([]chain.Query{{Kind: chain.Nonce}}, n) }

func requireAnswered(t testing.TB, answers []chain.Answer) {
	t.Helper()
	if i := slices.IndexFunc(answers, func(a chain.Answer) bool { return a.Status != chain.Answered }); i >= 0 {
		t.Fatalf("answer %d: %+v", i, answers[i])
	}
}

func TestWrongChainIsNeverUsed(t *testing.T) {
	wrong := &script{chainID: 5, allowSockets: true}
	wrong.head.Store(500)
	c := startScripted(t, wrong, &script{}, &script{})
	requireAnswered(t, c.Read(t.Context(), genesis, nonceQueries(3)))
	c.Send(t.Context(), testSigner, [][]byte{{1}}, false)
	c.Send(t.Context(), testSigner, [][]byte{{1}}, true)
	must.Get(c.Nonces(t.Context(), []common.Address{testSigner}, true))
	eventually(t, "the cause is logged", func() bool { return strings.Contains(c.logged.String(), "its chain ID is 5, not 77") })
	if n := wrong.requests.Load(); n != 0 {
		t.Errorf("%d requests went to the wrong chain", n)
	}
}

func TestHeadsArriveWithoutAWorkingSubscription(t *testing.T) {
	for _, silent := range []bool{false, true} {
		s := &script{allowSockets: silent}
		c := startScripted(t, s)
		eventually(t, "heads are announced, and a silent subscription is replaced", func() bool {
			before := c.onHeads.Load()
			c.headAt(t, s.head.Add(1))
			eventually(t, "onHead is called", func() bool { return c.onHeads.Load() > before })
			return s.head.Load() > 3 && (!silent || s.sockets.Load() > 1)
		})
	}
}

func TestRepliesAreMatchedByIDAndCompletedElsewhere(t *testing.T) {
	echoing := func(skip byte) *script {
		return &script{reply: func(call scriptedCall) string {
			if call.Params[0][len(call.Params[0])-2]%2 == skip {
				return ""
			}
			return `"result":` + string(call.Params[0])
		}}
	}
	c := startScripted(t, echoing(0), echoing(1))
	queries := make([]chain.Query, 100)
	for i := range queries {
		queries[i] = chain.Query{Kind: chain.Balance, From: common.Address{19: byte(i)}}
	}
	eventually(t, "both endpoints are well", func() bool { return c.isWell(0)() && c.isWell(1)() })
	for i, a := range c.Read(t.Context(), genesis, queries) {
		if a.Status != chain.Answered || a.Number.Uint64() != uint64(i) {
			t.Fatalf("answer %d: %+v", i, a)
		}
	}
}

func TestNonsenseIsUnknown(t *testing.T) {
	for _, body := range []string{
		``, `null`, `[]`, `<html>`, `[{"id":1}]`, `[{"id":1,"result":null}]`, `[{"id":1,"result":"0x1"`, `[{"id":9,"result":"0x01"}]`,
		`[{"id":1,"result":"01"}]`, `[{"id":1,"result":"0xzz"}]`, `{"id":null,"error":{"code":3,"message":"execution reverted"}}`,
		`[{"id":1,"result":"0x01","error":{"message":"busy"}}]`, `[{"id":1,"error":"busy"}]`,
	} {
		c := startScripted(t, &script{intercept: func(w http.ResponseWriter, _ *http.Request, _ []scriptedCall) bool {
			_, _ = w.Write([]byte(body))
			return true
		}})
		if a := c.Read(t.Context(), genesis, []chain.Query{{Kind: chain.Call}})[0]; a.Status != chain.Unknown || a.Data != nil {
			t.Errorf("%s read as %+v", body, a)
		}
		if sent := c.Send(t.Context(), testSigner, [][]byte{{1}}, false); sent.Classes[0] != chain.Unanswered || sent.HasPending {
			t.Errorf("%s read as %+v", body, sent)
		}
	}
}

func TestBatchLimitsAreLearntAndOrderKept(t *testing.T) {
	for status, body := range map[int]string{
		http.StatusRequestEntityTooLarge: "",
		http.StatusOK:                    `{"id":null,"error":{"code":-32600,"message":"batch limit 10 exceeded"}}`,
		http.StatusBadRequest:            `{"id":null,"error":{"code":-32014,"message":"maximum 10 calls in 1 go"}}`,
		http.StatusForbidden:             `[{"id":1,"error":{"code":-32600,"message":"no"}}]`,
		http.StatusServiceUnavailable:    `{"id":null,"error":{"code":-32005,"message":"Batch size limit exceeded"}}`,
	} {
		var refusals, sends atomic.Int64
		c := startScripted(t, &script{intercept: func(w http.ResponseWriter, _ *http.Request, calls []scriptedCall) bool {
			if len(calls) > 10 {
				refusals.Add(1)
				http.Error(w, body, status)
				return true
			}
			for _, call := range calls {
				if call.Method == "eth_sendRawTransaction" && string(call.Params[0]) != fmt.Sprintf(`"0x%02x"`, sends.Add(1)) {
					t.Errorf("send %d is %s", sends.Load(), call.Params[0])
				}
			}
			return false
		}})
		began := time.Now()
		requireAnswered(t, c.Read(t.Context(), genesis, nonceQueries(100)))
		if refusals.Load() == 0 || !strings.Contains(c.logged.String(), "gets smaller ones") {
			t.Errorf("HTTP %d: no limit was learnt", status)
		}
		// What was learnt is believed for only a second at first, which a busy machine may outlast.
		c.locked(func(now time.Time) {
			budget := &c.remotes[0].Budget
			budget.Calls.Halve(2*budget.Batch(100, began), now.Add(time.Hour), now.Add(time.Hour))
		})
		learning := refusals.Load()
		var raws [][]byte
		for i := range 50 {
			raws = append(raws, []byte{byte(i + 1)})
		}
		if sent := c.Send(t.Context(), testSigner, raws, false); slices.Contains(sent.Classes, chain.Unanswered) || sent.Pending != 5 || refusals.Load() != learning {
			t.Errorf("HTTP %d: %+v after %d more refusals", status, sent, refusals.Load()-learning)
		}
	}
}

func TestOneHugeResultSparesItsBatch(t *testing.T) {
	c := startScripted(t, &script{intercept: func(w http.ResponseWriter, _ *http.Request, calls []scriptedCall) bool {
		if !slices.ContainsFunc(calls, func(call scriptedCall) bool { return call.Method == "eth_call" && call.canary() == "" }) {
			return false
		}
		for chunk, err := make([]byte, 1<<20), error(nil); err == nil; {
			_, err = w.Write(chunk)
		}
		return true
	}})
	answers := c.Read(t.Context(), genesis, []chain.Query{{Kind: chain.Call}, {Kind: chain.Nonce}})
	if answers[0].Status != chain.Unknown || answers[1].Status != chain.Answered || !c.holds(0, func(e *remote) bool { return e.Budget.Batch(100, time.Now()) == 100 })() {
		t.Errorf("%+v", answers)
	}
}

func TestAnEndpointThatForbidsSimulationsAnswersTheRest(t *testing.T) {
	const forbidden = `"error":{"code":-32600,"message":"Unsupported method: eth_simulateV1"}`
	simulates := func(call scriptedCall) bool { return call.Method == "eth_simulateV1" }
	for name, s := range map[string]*script{
		"the call": {reply: func(call scriptedCall) string {
			return map[bool]string{true: forbidden, false: `"result":"0x5208"`}[simulates(call)]
		}},
		"its whole batch": {intercept: func(w http.ResponseWriter, _ *http.Request, calls []scriptedCall) bool {
			if slices.ContainsFunc(calls, simulates) {
				http.Error(w, "not allowed", http.StatusMethodNotAllowed)
			}
			return slices.ContainsFunc(calls, simulates)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			answers := startScripted(t, s).Read(t.Context(), genesis, []chain.Query{{Kind: chain.Simulate, Series: &chain.Series{Calls: make([]chain.Query, 1)}}, {Kind: chain.Estimate}})
			if requireAnswered(t, answers[1:]); answers[0].Limit != chain.NoMethod {
				t.Errorf("the simulation got %+v", answers[0])
			}
		})
	}
}

func TestRetryAfterIsObeyed(t *testing.T) {
	s := &script{intercept: func(w http.ResponseWriter, _ *http.Request, _ []scriptedCall) bool {
		w.Header().Set("Retry-After", "30")
		w.WriteHeader(http.StatusTooManyRequests)
		return true
	}}
	c := startScripted(t, s)
	for range 3 {
		c.Read(t.Context(), genesis, nonceQueries(1))
		c.Send(t.Context(), testSigner, nil, false)
		_, _ = c.Nonces(t.Context(), []common.Address{testSigner}, true)
	}
	if n := s.requests.Load(); n != 1 {
		t.Errorf("%d requests, want 1", n)
	}
}

func TestEstimatesByNumberStayPinned(t *testing.T) {
	var orphaned atomic.Bool
	c := startScripted(t, &script{answersCanaries: true, reply: func(call scriptedCall) string {
		byHash := strings.Contains(string(call.Params[1]), "blockHash")
		switch {
		case call.Method == "eth_estimateGas" && byHash:
			return `"error":{"code":-32602,"message":"Invalid block parameter"}`
		case byHash && orphaned.Load():
			return `"error":{"code":-32000,"message":"hash is not currently canonical"}`
		}
		return cmp.Or(call.canary(), `"result":"0x5208"`)
	}})
	requireAnswered(t, c.Read(t.Context(), genesis, []chain.Query{{Kind: chain.Estimate}}))
	orphaned.Store(true)
	if a := c.Read(t.Context(), genesis, []chain.Query{{Kind: chain.Estimate}})[0]; a.Status != chain.Unknown {
		t.Errorf("estimated on another block: %+v", a)
	}
}

func receiptJSON(tx, block common.Hash, from common.Address) string {
	return fmt.Sprintf(`{"transactionHash":"%s","blockHash":"%s","from":"%s","status":"0x1","gasUsed":"0xa","effectiveGasPrice":"0x3","l1Fee":"0x7"}`, tx, block, from)
}

func TestScanMustBeComplete(t *testing.T) {
	mine, other := receiptJSON(hashOf(11), hashOf(0), testSigner), receiptJSON(hashOf(12), hashOf(0), echo)
	list := func(receipts ...string) string { return `"result":[` + strings.Join(receipts, ",") + "]" }
	hashes := fmt.Sprintf(`["%s","%s"]`, hashOf(11), hashOf(12))
	scan := func(transactions, receipts string) (fee uint64, err error) {
		c := startScripted(t, &script{reply: func(call scriptedCall) string {
			if call.Method == "eth_getBlockReceipts" {
				return receipts
			}
			return `"result":` + blockJSON(0, transactions)
		}})
		blocks, err := c.Blocks(t.Context(), 0, 1, ours, nil)
		if err != nil {
			return 0, err
		}
		for _, r := range blocks[0].Receipts {
			fee += r.Fee.Uint64()
		}
		return fee, nil
	}
	if fee, err := scan(hashes, list(mine, other)); err != nil || fee != 37 {
		t.Errorf("fee %d, %v; want gas times price plus the L1 fee", fee, err)
	}
	for name, receipts := range map[string]string{
		"null": `"result":null`, "empty": list(), "partial": list(other), "shuffled": list(other, mine), "repeated": list(other, other),
		"null receipt": list("null", other), "no reply": "", "indexing": `"error":{"message":"transaction indexing is in progress"}`,
		"other block": list(receiptJSON(hashOf(11), hashOf(1), testSigner), other),
		"no sender":   list(strings.Replace(mine, "from", "form", 1), other),
		"no status":   list(strings.Replace(mine, "status", "root", 1), other),
	} {
		if _, err := scan(hashes, receipts); err == nil {
			t.Errorf("%s passed for a complete scan", name)
		}
	}
	if _, err := scan("null", list()); err == nil {
		t.Error("a block with no list of transactions passed for an empty one")
	}
}

func TestNoncesSpanEndpoints(t *testing.T) {
	with := func(latest, pending int) *script {
		return &script{reply: func(call scriptedCall) string {
			return fmt.Sprintf(`"result":"%#x"`, map[string]int{`"latest"`: latest, `"pending"`: pending}[string(call.Params[1])])
		}}
	}
	c := startScripted(t, with(3, 4), with(4, 9), &script{intercept: hang})
	eventually(t, "the pending nonces of the two that answer", func() bool {
		pools := must.Get(c.Nonces(t.Context(), []common.Address{testSigner}, true))
		return pools.Highest[0] == 9 && pools.Seconded[0] == 4
	})
}

func hang(_ http.ResponseWriter, r *http.Request, _ []scriptedCall) bool {
	<-r.Context().Done()
	return true
}

func TestRetryOvertakesAHungSend(t *testing.T) {
	for _, endpoints := range []int{1, 2} {
		var hung atomic.Bool
		scripts := make([]*script, endpoints)
		for i := range scripts {
			scripts[i] = &script{intercept: func(w http.ResponseWriter, r *http.Request, calls []scriptedCall) bool {
				return hung.CompareAndSwap(false, true) && hang(w, r, calls)
			}}
		}
		c := startScripted(t, scripts...)
		for i := range scripts {
			eventually(t, "each endpoint is well", c.isWell(i))
		}
		ctx, abandon := context.WithCancel(t.Context())
		var slow sync.WaitGroup
		slow.Go(func() { c.Send(ctx, testSigner, [][]byte{{1}}, false) })
		eventually(t, "the send hangs", hung.Load)
		home := slices.IndexFunc(scripts, func(s *script) bool { return s.requests.Load() == 1 })
		if sent := c.Send(t.Context(), testSigner, [][]byte{{1}}, true); sent.Classes[0] != chain.Acknowledged {
			t.Fatalf("%+v", sent)
		}
		abandon()
		slow.Wait()
		if got := scripts[home].requests.Load(); got != int64(3-endpoints) {
			t.Errorf("with %d endpoints the signer's own got %d sends", endpoints, got)
		}
	}
}

func TestARefusedSendIsRepeatedOnlyWhileASequencerHoldsALaterNonce(t *testing.T) {
	var asked [3]atomic.Int64
	gapFilled := make(chan struct{})
	s := &script{chainID: scriptedID, reply: func(call scriptedCall) string {
		var raw hexutil.Bytes
		_ = json.Unmarshal(call.Params[0], &raw) // Only sends come here.
		switch nonce, count := raw[0], asked[raw[0]].Add(1); {
		case nonce == 0 && count == 2:
			close(gapFilled)
		case nonce != 1:
			return `"error":{"code":429,"message":"rate limit"}`
		}
		select {
		case <-gapFilled:
		case <-time.After(10 * time.Second):
		}
		return fmt.Sprintf(`"result":"%s"`, hashOf(1))
	}}
	s.head.Store(1)
	profile := profileOf(scriptedID)
	profile.Replacement, profile.PendingNonce = false, false
	r := start(t, profile, s.serve(t).URL)
	r.headAt(t, 1)
	sent := r.Send(t.Context(), common.Address{1}, [][]byte{{0}, {1}, {2}}, false)
	if want := []chain.Class{chain.Acknowledged, chain.Acknowledged, chain.Unanswered}; !slices.Equal(sent.Classes, want) || asked[2].Load() != 1 {
		t.Errorf("the classes are %v, and the last was sent %d times", sent.Classes, asked[2].Load())
	}
}

func TestURLSecretsStayHidden(t *testing.T) {
	const path, query, password = "pathsecret123", "querysecret456", "password789"
	server := (&script{intercept: func(w http.ResponseWriter, r *http.Request, _ []scriptedCall) bool {
		_, got, _ := r.BasicAuth()
		if got != password {
			t.Error("the URL's password was not sent")
		}
		_, _ = fmt.Fprintf(w, `[{"id":1,"error":{"message":"bad key in %s for %s"}}]`, r.URL, got)
		return true
	}}).serve(t)
	url := fmt.Sprintf("http://user:%s@%s/v3/%s?key=%s", password, server.Listener.Addr(), path, query)
	c := start(t, profileOf(scriptedID), url, "http://bad host/"+path)
	c.headAt(t, 0)
	var said []any
	listen := func() {
		_, err := c.Finalized(t.Context())
		said = append(said, err, c.Read(t.Context(), genesis, nonceQueries(1))[0].Detail)
	}
	listen()
	server.Close()
	listen()
	eventually(t, "the loss is logged", func() bool { return strings.Contains(c.logged.String(), "unreachable") })
	all := fmt.Sprint(said, c.logged.String(), must.Get(c.registry.Gather()))
	for _, secret := range []string{path, query, password} {
		if strings.Contains(all, secret) || !strings.Contains(all, "bad key") {
			t.Errorf("%s in %s", secret, all)
		}
	}
}

func FuzzReply(f *testing.F) {
	f.Add(`[{"id":1,"result":"0x1"},{"id":2,"error":{"code":3,"message":"execution reverted","data":"0x08c379a0"}}]`)
	f.Add(`[{"id":2,"result":` + blockJSON(1, `["0x00"]`) + `},{"id":1,"result":[` + receiptJSON(hashOf(1), hashOf(0), testSigner) + `]}]`)
	e := &remote{transport: must.Get(newTransport("http://127.0.0.1"))}
	f.Fuzz(func(t *testing.T, reply string) {
		s := scratch{open: []bool{true, true}}
		s.reply.WriteString(reply)
		reads := 0
		var items [][]byte
		err := e.deliver(&s, batch{items: &items, read: func(_ int, result *fastjson.Value, refused *refusal) error {
			reads++
			var d decoder
			var a chain.Answer
			d.header(result)
			d.outline(result)
			new(decoder).receipts(items, outline{Head: chain.Head{BlockRef: genesis}, hashes: []common.Hash{hashOf(1)}}, ours)
			return errors.Join(decodeAnswer(&a, &chain.Query{Kind: chain.Call}, result, refused), decodeAnswer(&a, &chain.Query{Kind: chain.Estimate}, result, refused))
		}}, []int{0, 1})
		if reads > 2 || err == nil && reads != 2 {
			t.Errorf("%d of 2 calls were read, and the error is %v", reads, err)
		}
	})
}
