package client_test

import (
	"errors"
	"io"
	"net/http"
	"slices"
	"strconv"
	"testing"

	"github.com/kestrel-perps/kestrel/client"
)

func page(status int, contentType, body string) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", contentType)
		w.WriteHeader(status)
		_, _ = io.WriteString(w, body)
	}
}

// unmarked is a refusal without the header, as a gateway might send it.
func unmarked(code string) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) { writeProblem(w, client.NewProblem(code, "refused")) }
}

func TestOnlyKestrelSaysThatNothingWasSaved(t *testing.T) {
	const plain, problem = "application/json", "application/problem+json"
	for name, c := range map[string]struct {
		reply http.HandlerFunc
		want  error
	}{
		"a gateway's 503 with its own code": {page(503, plain, `{"code":"ServiceUnavailable"}`), client.ErrUnknown},
		"one with Kestrel's code":           {page(503, plain, `{"code":"unavailable"}`), client.ErrUnknown},
		"one in Kestrel's very form":        {unmarked(client.CodeUnavailable), client.ErrUnknown},
		"a 408 in that form":                {unmarked(client.CodeRequestTimeout), client.ErrUnknown},
		"a gateway's 429":                   {proxyPage(429), client.ErrUnknown},
		"a gateway's 499":                   {proxyPage(499), client.ErrUnknown},
		"a gateway's 409":                   {page(409, plain, `{"code":"conflict"}`), client.ErrUnknown},
		"a gateway's 403, as a problem":     {page(403, problem, `{"type":"about:blank","status":403,"code":"blocked"}`), client.ErrUnknown},
		"a redirect":                        {proxyPage(302), client.ErrUnknown},
		"Kestrel's 503":                     {refuse(client.CodeDiskFull), client.ErrNotSaved},
		"a later Kestrel's new code": {func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set(client.ProblemHeader, "new")
			w.Header().Set(client.PeerHeader, r.RemoteAddr)
			page(422, problem, `{"code":"new"}`)(w, r)
		}, client.ErrNotSaved},
		"a verdict in that form":  {unmarked(client.CodePolicy), client.ErrUnknown},
		"a conflict in that form": {unmarked(client.CodeConflict), client.ErrUnknown},
	} {
		t.Run(name, func(t *testing.T) {
			for call, write := range map[string]func(*cluster) error{
				"submit": func(c *cluster) error { _, err := c.Submit(c.ctx, &order); return err },
				"batch":  func(c *cluster) error { _, err := c.SubmitBatch(c.ctx, []client.Request{order}); return err },
				"cancel": func(c *cluster) error { _, err := c.Cancel(c.ctx, order.Key); return err },
			} {
				cl := newCluster(t, patience, c.reply)
				cl.giveUpAfter = 1
				if err := write(cl); !errors.Is(err, c.want) {
					t.Errorf("%s: want %v, got %v", call, c.want, err)
				}
			}
		})
	}
}

func TestAGatewaysNotFoundIsNotKestrels(t *testing.T) {
	c := newCluster(t, patience, page(404, "application/json", `{"code":"not_found"}`))
	if _, err := c.Order(c.ctx, "k"); err == nil || client.IsNotFound(err) {
		t.Errorf("got %v", err)
	}
}

// behindGateway shows an executor a gateway's address. That may have made an earlier try, which was saved.
func behindGateway(executor http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		r.RemoteAddr = "127.0.0.1:1"
		executor(w, r)
	}
}

func TestAGatewaysOwnRetryHidesNoSavedOrder(t *testing.T) {
	// Between a gateway's tries a token may be revoked, the policy may change, or an older executor may be asked.
	lasting := []string{client.CodeUnauthorized, client.CodeForbidden, client.CodePolicy, client.CodeUnknownField}
	for _, code := range slices.Concat(lasting, []string{client.CodeUnavailable, client.CodeDiskFull, client.CodeOverloaded, client.CodeRequestTimeout}) {
		c := newCluster(t, patience, behindGateway(refuse(code)))
		c.giveUpAfter = 1
		if _, err := c.Submit(c.ctx, &order); !errors.Is(err, client.ErrUnknown) || errors.Is(err, client.ErrRefused) != slices.Contains(lasting, code) {
			t.Errorf("%s: got %v", code, err)
		}
		for want, executor := range map[error]http.HandlerFunc{client.ErrNotSaved: answerBatch(), client.ErrUnknown: behindGateway(answerBatch())} {
			c = newCluster(t, patience, executor)
			c.giveUpAfter = 1
			if _, err := c.SubmitBatch(c.ctx, []client.Request{{Key: "k " + code}}); !errors.Is(err, want) {
				t.Errorf("%s in a batch: want %v, got %v", code, want, err)
			}
		}
	}
}

// Bug 487.
func TestAGatewaysNotFoundEndsOnlyAStreamThatNeverOpened(t *testing.T) {
	events := func(key string) http.HandlerFunc {
		return page(200, "text/event-stream", "id: "+key+"\ndata: {\"key\":\""+key+"\"}\n\n")
	}
	for want, turns := range map[string][]http.HandlerFunc{
		"a b 410": {events("a"), proxyPage(404), events("b"), refuse(client.CodeCursorGone)},
		"b 410":   {page(200, "text/event-stream", "id: 0\n\n"), proxyPage(404), events("b"), refuse(client.CodeCursorGone)},
		"404":     {proxyPage(404)},
		"a 401":   {events("a"), proxyPage(401)},
		"a 410":   {events("a"), unmarked(client.CodeCursorGone)},
	} {
		c := newCluster(t, patience, inTurn(turns...))
		var got string
		for event, err := range c.Events(c.ctx, client.FromNow) {
			if problem, ok := errors.AsType[*client.Problem](err); ok {
				got += strconv.Itoa(problem.Status)
			} else if err == nil {
				got += event.Key + " "
			}
		}
		if got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}
