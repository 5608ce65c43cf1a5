package client_test

import (
	"context"
	"errors"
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
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/go-json-experiment/json"

	"github.com/kestrel-perps/kestrel/client"
)

const patience = 30 * time.Second

var order = client.Request{Key: "k", ChainID: 9001, To: common.Address{1}}

// accept saves one order, which may come in a batch if it closely follows another.
func accept(w http.ResponseWriter, r *http.Request) {
	const saved = `{"key":"k","state":"queued","attempts":[],"added_later":1}`
	if r.URL.Path == "/v1/orders/batch" {
		_, _ = io.WriteString(w, `{"results":[{"key":"k","status":202,"order":`+saved+`}]}`)
		return
	}
	w.WriteHeader(http.StatusAccepted)
	_, _ = io.WriteString(w, saved)
}

func hang(_ http.ResponseWriter, r *http.Request) {
	_, _ = io.Copy(io.Discard, r.Body)
	<-r.Context().Done()
}

func hangUp(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }

func refuse(code string) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set(client.ProblemHeader, code)
		w.Header().Set(client.PeerHeader, r.RemoteAddr)
		writeProblem(w, client.NewProblem(code, "refused"))
	}
}

func writeProblem(w http.ResponseWriter, problem *client.Problem) {
	w.Header().Set("Content-Type", "application/problem+json")
	w.WriteHeader(problem.Status)
	_ = json.MarshalWrite(w, problem)
}

func proxyPage(status int) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) { http.Error(w, "<html>", status) }
}

// inTurn gives each request to the next handler, and the rest to the last.
func inTurn(handlers ...http.HandlerFunc) http.HandlerFunc {
	var asked atomic.Int32
	return func(w http.ResponseWriter, r *http.Request) { handlers[min(int(asked.Add(1)), len(handlers))-1](w, r) }
}

// cluster has an executor for each handler. A nil handler is an executor that is down.
type cluster struct {
	*client.Client
	ctx    context.Context
	cancel context.CancelFunc
	urls   []string
	mu     sync.Mutex
	tries  []*client.Try
	// giveUpAfter ends ctx once that many tries have been seen.
	giveUpAfter int
}

func newCluster(t *testing.T, hedgeAfter time.Duration, handlers ...http.HandlerFunc) *cluster {
	c := &cluster{}
	for _, handler := range handlers {
		server := httptest.NewServer(handler)
		if c.urls = append(c.urls, server.URL); handler == nil {
			defer server.Close() // Not before the others have their ports.
		}
		t.Cleanup(server.Close)
	}
	c.ctx, c.cancel = context.WithTimeout(t.Context(), patience)
	var err error
	if c.Client, err = client.New(client.Config{URLs: c.urls, Token: "secret\r\n", HedgeAfter: hedgeAfter, OnTry: c.see}); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { c.cancel(); c.Close() })
	return c
}

func (c *cluster) see(try *client.Try) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.tries = append(c.tries, try); len(c.tries) == c.giveUpAfter {
		c.cancel()
	}
}

func TestSubmitSaysWhatIsKnown(t *testing.T) {
	type turns = []http.HandlerFunc
	for name, c := range map[string]struct {
		turns turns
		want  error
	}{
		"saved after every kind of failure": {turns{hangUp, refuse(client.CodeOverloaded), proxyPage(502), refuse(client.CodeOutcomeUnknown), accept}, nil},
		"refused":                           {turns{refuse(client.CodePolicy)}, client.ErrNotSaved},
		"refused after refusals":            {turns{refuse(client.CodeUnavailable), refuse(client.CodeRequestTimeout), refuse(client.CodeExpired)}, client.ErrNotSaved},
		"only ever unavailable":             {turns{refuse(client.CodeUnavailable), refuse(client.CodeOverloaded)}, client.ErrNotSaved},
		"refused after a lost reply":        {turns{hangUp, refuse(client.CodeUnauthorized)}, client.ErrUnknown},
		"refused after a 504":               {turns{refuse(client.CodeOutcomeUnknown), refuse(client.CodePolicy)}, client.ErrUnknown},
		"refused after a proxy's 503":       {turns{proxyPage(503), refuse(client.CodePolicy)}, client.ErrUnknown},
		"unavailable after a lost reply":    {turns{hangUp, refuse(client.CodeUnavailable)}, client.ErrUnknown},
		"conflict after a lost reply":       {turns{hangUp, refuse(client.CodeStaleRevision)}, client.ErrConflict},
		"a 200 that is not Kestrel's":       {turns{proxyPage(200)}, client.ErrUnknown},
	} {
		t.Run(name, func(t *testing.T) {
			handler := inTurn(c.turns...)
			cl := newCluster(t, patience, handler, handler)
			cl.giveUpAfter = len(c.turns)
			result, err := cl.Submit(cl.ctx, &order)
			for _, kind := range []error{nil, client.ErrNotSaved, client.ErrUnknown, client.ErrConflict} {
				if errors.Is(err, kind) != errors.Is(c.want, kind) {
					t.Fatalf("want %v, got %v", c.want, err)
				}
			}
			if (result.Order != nil) != (err == nil) || len(cl.tries) != len(c.turns) {
				t.Errorf("got %+v after %d tries", result, len(cl.tries))
			}
			for i, try := range cl.tries {
				if string(try.Body) != string(cl.tries[0].Body) || try.Keys[0] != "k" || (i > 0 && try.Executor == cl.tries[i-1].Executor) {
					t.Errorf("try %d: %+v", i, try)
				}
			}
		})
	}
}

func TestNothingIsSavedIfNoExecutorListens(t *testing.T) {
	c := newCluster(t, patience, nil, nil)
	c.giveUpAfter = 5
	if _, err := c.Submit(c.ctx, &order); !errors.Is(err, client.ErrNotSaved) || !errors.Is(err, context.Canceled) || !strings.Contains(err.Error(), "refused") {
		t.Errorf("got %v", err)
	}
}

func TestHedgeLeavesTheFirstTryOpen(t *testing.T) {
	hedged := make(chan struct{})
	handler := inTurn(
		func(w http.ResponseWriter, r *http.Request) { <-hedged; accept(w, r) },
		func(w http.ResponseWriter, r *http.Request) { close(hedged); hang(w, r) },
		hang,
	)
	c := newCluster(t, 20*time.Millisecond, handler, handler)
	if result, err := c.Submit(c.ctx, &order); err != nil || result.Status != http.StatusAccepted {
		t.Fatalf("got %+v, %v", result, err)
	}
	if len(c.tries) < 2 || c.tries[0].Unknown() || !c.tries[1].Unknown() {
		t.Errorf("the hook must see the abandoned try too, and saw %+v", c.tries)
	}
}

func TestRefusalWhileATryIsOpenIsUnknown(t *testing.T) {
	handler := inTurn(hang, refuse(client.CodePolicy))
	c := newCluster(t, 20*time.Millisecond, handler, handler)
	_, err := c.Submit(c.ctx, &order)
	if problem, _ := errors.AsType[*client.Problem](err); !errors.Is(err, client.ErrUnknown) || problem.Code != client.CodePolicy {
		t.Errorf("got %v", err)
	}
}

func TestBadExecutorsAreAvoidedUntilTheyRecover(t *testing.T) {
	var recovered atomic.Bool
	var asked, served atomic.Int32
	c := newCluster(t, 0, nil, accept, func(w http.ResponseWriter, r *http.Request) {
		if asked.Add(1); !recovered.Load() {
			hang(w, r)
			return
		}
		served.Add(1)
		accept(w, r)
	})
	submit := func() {
		if _, err := c.Submit(c.ctx, &order); err != nil {
			t.Fatal(err)
		}
	}
	began := time.Now()
	for range 100 {
		submit()
	}
	if probes := 2 + int32(time.Since(began)/(250*time.Millisecond)); asked.Load() > min(probes, 20) {
		t.Errorf("the hanging executor was asked %d times", asked.Load())
	}
	for recovered.Store(true); served.Load() < 50; {
		submit()
	}
}

func TestRetryAfterIsHonoured(t *testing.T) {
	later := func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Retry-After", "1")
		refuse(client.CodeOverloaded)(w, r)
	}
	for _, executors := range []int{1, 10} {
		refusals := min(executors, 3)
		handler := inTurn(append(slices.Repeat([]http.HandlerFunc{later}, refusals), accept)...)
		c := newCluster(t, patience, slices.Repeat([]http.HandlerFunc{handler}, executors)...)
		if _, err := c.Submit(c.ctx, &order); err != nil {
			t.Fatal(err)
		}
		if pause := c.tries[refusals].Start.Sub(c.tries[refusals-1].End); pause < time.Second {
			t.Errorf("with %d executors, the client came back after %s", executors, pause)
		}
	}
}

// answerBatch treats each key as the list of problem codes that its tries get before it is saved.
func answerBatch() http.HandlerFunc {
	var mu sync.Mutex
	tries := map[string]int{}
	return func(w http.ResponseWriter, r *http.Request) {
		mu.Lock()
		defer mu.Unlock()
		var batch map[string][]client.Request
		var reply client.BatchReply
		_ = json.UnmarshalRead(r.Body, &batch)
		for _, request := range batch["orders"] {
			result := client.Result{Key: request.Key, Status: http.StatusAccepted, Order: &client.Order{Request: client.Request{Key: request.Key}}}
			if codes := strings.Fields(request.Key)[1:]; tries[request.Key] < len(codes) {
				result.Problem = client.NewProblem(codes[tries[request.Key]], "refused")
				result.Status, result.Order = result.Problem.Status, nil
			}
			tries[request.Key]++
			reply.Results = append(reply.Results, result)
		}
		w.Header().Set(client.PeerHeader, r.RemoteAddr)
		_ = json.MarshalWrite(w, reply)
	}
}

func TestBatchRetriesOnlyWhatNeedsIt(t *testing.T) {
	keys := []string{"a", "b policy", "c overloaded", "d outcome_unknown unavailable", "e outcome_unknown expired", "f conflict"}
	want := []error{nil, client.ErrNotSaved, nil, nil, client.ErrUnknown, client.ErrConflict}
	var orders []client.Request
	for _, key := range keys {
		orders = append(orders, client.Request{Key: key})
	}
	c := newCluster(t, patience, answerBatch())
	results, err := c.SubmitBatch(c.ctx, orders)
	if !errors.Is(err, client.ErrNotSaved) {
		t.Errorf("got %v", err)
	}
	for i, result := range results {
		if result.Key != keys[i] || !errors.Is(result.Err, want[i]) {
			t.Errorf("%s: got %+v", keys[i], result)
		}
	}
	if len(c.tries) != 3 || !slices.Equal(c.tries[1].Keys, keys[2:5]) || !slices.Equal(c.tries[2].Keys, keys[3:4]) {
		t.Errorf("got %d tries", len(c.tries))
	}

	c = newCluster(t, patience, inTurn(hangUp, answerBatch()))
	if results, _ := c.SubmitBatch(c.ctx, orders[:2]); results[0].Err != nil || !errors.Is(results[1].Err, client.ErrUnknown) {
		t.Errorf("after a lost reply: %+v", results)
	}
}

func TestLongBatchIsSplit(t *testing.T) {
	orders := make([]client.Request, 2*client.MaxBatch+40)
	for i := range orders {
		if orders[i].Key = fmt.Sprint(i); i >= 2*client.MaxBatch {
			orders[i].Data = make([]byte, 100<<10)
		}
	}
	c := newCluster(t, patience, answerBatch())
	results, err := c.SubmitBatch(c.ctx, orders)
	if err != nil || results[len(orders)-1].Order.Key != orders[len(orders)-1].Key {
		t.Fatal(err)
	}
	for _, try := range c.tries {
		if len(try.Keys) > client.MaxBatch || len(try.Body) > 5<<20 {
			t.Errorf("a request has %d orders in %d bytes", len(try.Keys), len(try.Body))
		}
	}
}

func TestEventsResumeAfterTheLastWholeEvent(t *testing.T) {
	stream := func(cursor, text string, then http.HandlerFunc) http.HandlerFunc {
		return func(w http.ResponseWriter, r *http.Request) {
			if got := r.URL.Query().Get("cursor"); got != cursor {
				t.Errorf("resumed at %q, not %q", got, cursor)
			}
			_, _ = io.WriteString(w, text)
			_ = http.NewResponseController(w).Flush()
			then(w, r)
		}
	}
	event := func(n int) string { return fmt.Sprintf("id: %d\ndata: {\"key\":\"k%[1]d\"}\n", n) }
	handler := inTurn(
		stream("", "id: 0\n\n", hang),
		stream("0", event(1)+"\n: keep-alive\n\n"+event(2), hangUp),
		refuse(client.CodeUnavailable),
		stream("1", event(2)+"\n", hang),
		stream("2", event(3)+"\n", hangUp),
		refuse(client.CodeCursorGone),
	)
	c := newCluster(t, 0, handler, handler)
	cursor, err := c.Cursor(c.ctx)
	if err != nil {
		t.Fatal(err)
	}
	var got []string
	for event, err := range c.Events(c.ctx, cursor) {
		if problem, ok := errors.AsType[*client.Problem](err); ok {
			got = append(got, problem.Code)
		} else {
			got = append(got, event.Key)
		}
	}
	if !slices.Equal(got, []string{"k1", "k2", "k3", client.CodeCursorGone}) {
		t.Errorf("got %q", got)
	}
}

func TestWaitAsksUntilTheStateIsPassed(t *testing.T) {
	state := func(state client.State) http.HandlerFunc {
		return func(w http.ResponseWriter, _ *http.Request) { _ = json.MarshalWrite(w, client.Order{State: state}) }
	}
	c := newCluster(t, patience, inTurn(state(client.Waiting), hangUp, state(client.Queued), state(client.Included), refuse(client.CodeNotFound)))
	if got, err := c.Wait(c.ctx, "k", client.Sent); err != nil || got.State != client.Included {
		t.Errorf("got %+v, %v", got, err)
	}
	if _, err := c.Order(c.ctx, "k"); !client.IsNotFound(err) {
		t.Errorf("got %v", err)
	}
}

func TestNewRefusesBadConfigurationWithoutRepeatingIt(t *testing.T) {
	for _, config := range []client.Config{{}, {URLs: []string{"secret:8400"}}, {URLs: []string{"http://a"}, Token: "secret\nsecret"}} {
		if _, err := client.New(config); err == nil || strings.Contains(err.Error(), "secret") {
			t.Errorf("%+v: got %v", config, err)
		}
	}
}

func TestAmountsKeepEveryDigit(t *testing.T) {
	large := new(big.Int).Lsh(big.NewInt(-1), 255)
	if got := client.Big(large).Big(); got.Cmp(large) != 0 {
		t.Errorf("%s came back as %s", large, got)
	}
	if got := client.Amount("").Big(); got.Sign() != 0 {
		t.Errorf("an amount that was left out is %s", got)
	}
}
