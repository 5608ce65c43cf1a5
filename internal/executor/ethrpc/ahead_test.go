package ethrpc

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"regexp"
	"testing"
	"time"

	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// ahead checks a nonce, and a call that succeeds until a second before some time. That runs a second before it, and at it.
func (n *witnessNode) ahead(t *testing.T, head *chain.Head, maxAge time.Duration) (nonce, good, old chain.Answer) {
	end := head.Time + 12
	run := func(at uint64) chain.Query {
		call := chain.Query{From: testSigner, Call: order.Call{To: witness(expiring), Data: uint256.NewInt(end).PaddedBytes(32)}, Gas: 1_000_000, Price: head.BaseFee}
		series := chain.Series{Calls: []chain.Query{call}, Start: at - 1, BlockGas: head.GasLimit, BaseFee: head.BaseFee, Capped: true, Aside: true}
		return chain.Query{Kind: chain.Simulate, Series: &series}
	}
	ctx, cancel := context.WithTimeout(t.Context(), maxAge)
	defer cancel()
	answers := n.Check(ctx, n.head, []chain.Query{run(end - 1), {Kind: chain.Nonce, From: testSigner}, run(end)}, maxAge)
	return answers[1], answers[0], answers[2]
}

func (n *witnessNode) seesAhead(t *testing.T) {
	head := n.headAt(t, n.head.Number)
	for range 2 { // The second knows the endpoint.
		_, good, old := n.ahead(t, &head, time.Minute)
		if good.Status != chain.Answered || old.Status != chain.Answered || !good.Runs[0].Succeeded || old.Runs[0].Succeeded {
			t.Fatalf("before its end a call gives %+v, and then %+v", good, old)
		}
	}
}

func TestEveryClientRunsACallAtALaterTime(t *testing.T) {
	if !bytes.Equal(timeEcho, assemble("TIMESTAMP 0 MSTORE 32 0 RETURN")) {
		t.Error("timeEcho is not what its source gives")
	}
	onEveryClient(t, func(t *testing.T, n *witnessNode) { n.seesAhead(t) })
}

// A gateway's treatment of a request returns the body to pass on, or nil if it has dealt with it.
type treatment func(w http.ResponseWriter, r *http.Request, body []byte) []byte

var timeOverride, seriesMethod = regexp.MustCompile(`,\{"time":"0x[0-9a-f]+"\}\]`), regexp.MustCompile("eth_simulateV1")

func rewrites(pattern *regexp.Regexp, with string) treatment {
	return func(_ http.ResponseWriter, _ *http.Request, body []byte) []byte {
		return pattern.ReplaceAll(body, []byte(with))
	}
}

// stops answers a request with a status, or never if that is zero.
func stops(pattern *regexp.Regexp, status int) treatment {
	return func(w http.ResponseWriter, r *http.Request, body []byte) []byte {
		switch {
		case !pattern.Match(body):
			return body
		case status == 0:
			<-r.Context().Done()
		default:
			w.WriteHeader(status)
		}
		return nil
	}
}

func gethTreated(t *testing.T, treatments ...treatment) *witnessNode {
	node := startGeth(t)
	n := newWitnessNode(t, node)
	gateway := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body) // A broken request is the node's to refuse.
		for _, treat := range treatments {
			if body = treat(w, r, body); body == nil {
				return
			}
		}
		if reply, err := http.Post(node.url, "application/json", bytes.NewReader(body)); err == nil {
			_, _ = io.Copy(w, reply.Body)
			_ = reply.Body.Close()
		}
	}))
	t.Cleanup(gateway.Close)
	n.running = start(t, profileOf(node.chainID), gateway.URL)
	return n
}

var ignoresTime, lacksSeries = rewrites(timeOverride, "]"), rewrites(seriesMethod, "eth_unknown")

// Bugs 441, 442 and 299.
func TestEitherWayRunsACallAtALaterTime(t *testing.T) {
	for name, treat := range map[string]treatment{
		"no eth_simulateV1":                lacksSeries,
		"that never answers":               stops(seriesMethod, 0),
		"that has a rate limit":            stops(seriesMethod, http.StatusTooManyRequests),
		"an override that is ignored":      ignoresTime,
		"one that is refused":              rewrites(timeOverride, ",{},{}]"),
		"one that fails its whole request": stops(timeOverride, http.StatusBadGateway),
	} {
		t.Run(name, func(t *testing.T) { gethTreated(t, treat).seesAhead(t) })
	}
}

// Bug 442.
func TestAnEndpointWithNeitherWayInGoodTimeSaysSoAndAnswersTheRest(t *testing.T) {
	t.Parallel()
	for name, treat := range map[string]treatment{"lacking": lacksSeries, "silent": stops(seriesMethod, 0)} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := gethTreated(t, ignoresTime, treat)
			head := n.headAt(t, n.head.Number)
			eventually(t, "the check is answered", func() bool {
				nonce, _, old := n.ahead(t, &head, time.Second)
				if old.Status != chain.Unknown {
					t.Fatalf("the run gives %+v", old)
				}
				return nonce.Status == chain.Answered && old.Limit == chain.NoMethod
			})
		})
	}
}

// Bug 441.
func TestARateLimitIsNotTakenForTheLackOfARunAhead(t *testing.T) {
	t.Parallel()
	for name, treatments := range map[string][]treatment{
		"on the override":   {stops(timeOverride, http.StatusTooManyRequests), lacksSeries},
		"on eth_simulateV1": {ignoresTime, stops(seriesMethod, http.StatusTooManyRequests)},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := gethTreated(t, treatments...)
			head := n.headAt(t, n.head.Number)
			for checks, began := 0, time.Now(); checks < 3 || time.Since(began) < lateFor+2*time.Second; checks++ {
				if _, _, old := n.ahead(t, &head, 3*time.Second); old.Status != chain.Unknown || old.Limit != 0 {
					t.Fatalf("the run gives %+v", old)
				}
				time.Sleep(100 * time.Millisecond)
			}
		})
	}
}

func TestOpenBug442ASilentSimulationHoldsUpNoOrderThoughTheOverrideIsIgnored(t *testing.T) {
	knownbug.Expect(t, 442, "its orders wait for the run")
	n := gethTreated(t, ignoresTime, stops(seriesMethod, 0))
	head := n.headAt(t, n.head.Number)
	if _, _, old := n.ahead(t, &head, time.Second); old.Status == chain.Unknown && old.Limit == 0 {
		t.Error("its orders wait for the run")
	}
}
