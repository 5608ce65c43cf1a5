package ethrpc

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// ahead checks a nonce, and a call that succeeds until a second before some time. That runs a second before it, and at it.
func (n *witnessNode) ahead(t *testing.T, head *chain.Head, maxAge time.Duration) (nonce, good, old chain.Answer) {
	end := head.Time + 12
	run := func(at uint64) chain.Query {
		return chain.Query{Kind: chain.Call, From: testSigner, Call: order.Call{To: witness(expiring), Data: uint256.NewInt(end).PaddedBytes(32)}, Time: at}
	}
	ctx, cancel := context.WithTimeout(t.Context(), maxAge)
	defer cancel()
	answers := n.Check(ctx, n.head, []chain.Query{run(end - 1), {Kind: chain.Nonce, From: testSigner}, run(end)}, maxAge)
	return answers[1], answers[0], answers[2]
}

func (n *witnessNode) seesAhead(t *testing.T) {
	head := n.headAt(t, n.head.Number)
	if _, good, old := n.ahead(t, &head, time.Minute); good.Status != chain.Answered || old.Status != chain.Reverted {
		t.Fatalf("before its end a call gives %+v, and then %+v", good, old)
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

// gethTreated also returns the URL of its gateway.
func gethTreated(t *testing.T, treatments ...treatment) (*witnessNode, string) {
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
	return n, gateway.URL
}

// Bug 442.
func TestACallAtALaterTimeNeedsNoSimulation(t *testing.T) {
	n, url := gethTreated(t, stops(seriesMethod, 0))
	if n.seesAhead(t); TryTimeOverride(t.Context(), *n.profile(), url) != nil {
		t.Error("its trial fails")
	}
}

// Bugs 441 and 442.
func TestAnEndpointThatObeysNoOverrideOfTheTimeGivesNoAnswerAndIsNamed(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		treat               treatment
		answersRest, warned bool
	}{
		"it is ignored":              {rewrites(timeOverride, "]"), true, true},
		"it is refused":              {rewrites(timeOverride, ",{},{}]"), true, true},
		"it fails a whole request":   {stops(timeOverride, http.StatusBadGateway), false, true},
		"it hangs a whole request":   {stops(timeOverride, 0), false, false},
		"it has a limit on its rate": {stops(timeOverride, http.StatusTooManyRequests), false, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n, url := gethTreated(t, c.treat)
			head, warned := n.headAt(t, n.head.Number), false
			for began := time.Now(); !warned && time.Since(began) < chain.SilenceLimit*3/2; time.Sleep(100 * time.Millisecond) {
				nonce, good, old := n.ahead(t, &head, 2*time.Second)
				if good.Status != chain.Unknown || old.Status != chain.Unknown {
					t.Fatalf("the runs give %+v and %+v", good, old)
				}
				if c.answersRest && (nonce.Status != chain.Answered || !strings.Contains(old.Detail, chain.TimeOverride)) {
					t.Fatalf("the nonce is %+v, and the run gives %+v", nonce, old)
				}
				n.locked(func(now time.Time) {
					warned = slices.ContainsFunc(n.set.Warnings(now), func(w wire.Warning) bool { return strings.Contains(w.Detail, chain.TimeOverride) })
				})
			}
			if warned != c.warned {
				t.Errorf("it warns: %t", warned)
			}
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			if TryTimeOverride(ctx, *n.profile(), url) == nil {
				t.Error("its trial passes")
			}
		})
	}
}
