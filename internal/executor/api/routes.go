package api

import (
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/executor/console"
	"github.com/kestrel-perps/kestrel/internal/executor/tokens"
	"github.com/kestrel-perps/kestrel/internal/node/ops"
)

type route struct {
	pattern string
	// handle either answers or returns a problem.
	handle func(*exchange) *client.Problem
	scope  tokens.Scope
	// quota is nil if handle chooses one.
	quota   *quota
	maxBody int
	query   []string
}

func (s *server) routes() []route {
	l := s.limits
	return []route{
		{"POST /v1/orders", s.submit, tokens.Submit, &l.submits, maxOrderBody, nil},
		{"POST /v1/orders/batch", s.inHistory(s.submitBatch), tokens.Submit, &l.batches, maxBatchBody, []string{"history"}},
		{"POST /v1/orders/{key}/cancel", s.cancel, tokens.Submit, &l.cancels, 0, nil},
		{"POST /v1/orders/cancel", s.cancelPrefix, tokens.Submit, &l.cancels, maxOrderBody, nil},
		{"GET /v1/position", s.position, tokens.Read, &l.positions, 0, []string{"prefix", "partial", "within"}},
		{"GET /v1/orders/{key}", s.get, tokens.Read, nil, 0, []string{"wait", "timeout", "include"}},
		{"GET /v1/orders", s.list, tokens.Read, &l.pages, 0, []string{"prefix", "state", "reason", "suspension", "after", "limit"}},
		{"GET /v1/transactions/{hash}", s.transaction, tokens.Read, &l.pages, 0, nil},
		{"GET /v1/carriers/{hash}", s.carrier, tokens.Read, &l.pages, 0, nil},
		{"GET /v1/events", s.events, tokens.Read, &l.streams, 0, []string{"cursor", "prefix"}},
		{"GET /v1/lanes/{chain_id}/{signer}/journal", s.journal, tokens.Read, &l.pages, 0, []string{"from", "limit"}},
		{"GET /v1/lanes", s.lanes, tokens.Read, &l.admin, 0, []string{"partial"}},
		{"GET /v1/lanes/{chain_id}/{signer}", s.lane, tokens.Read, &l.admin, 0, nil},
		{"GET /v1/chains/{chain_id}", s.chain, tokens.Read, &l.admin, 0, nil},
		{"GET /v1/status", s.status, tokens.Read, &l.admin, 0, nil},
		{"GET /v1/recovery", s.recovery, tokens.Read, &l.admin, 0, []string{"within"}},
		{"GET /v1/recovery/transactions", s.outside, tokens.Read, &l.admin, 0, []string{"from"}},
		{"POST /v1/recovery/begin", s.atPosition(s.begin), tokens.Admin, &l.admin, 0, []string{"position"}},
		{"POST /v1/recovery/fence", s.fence, tokens.Admin, &l.admin, freeBody, nil},
		{"POST /v1/recovery/adopt", s.adopt, tokens.Admin, &l.admin, maxOrderBody, nil},
		{"POST /v1/recovery/dismiss", s.dismiss, tokens.Admin, &l.admin, maxOrderBody, nil},
		{"POST /v1/recovery/resume", s.everywhere(s.resume), tokens.Admin, &l.admin, freeBody, []string{"position"}},
		{"POST /v1/recovery/release", s.everywhere(s.release), tokens.Admin, &l.admin, freeBody, []string{"position"}},
		{"PATCH /v1/lanes/{chain_id}/{signer}", s.setLane, tokens.Admin, &l.admin, freeBody, nil},
		{"POST /v1/lanes/{chain_id}/{signer}/accept", s.acceptNonce, tokens.Admin, &l.admin, freeBody, nil},
		{"PATCH /v1/chains/{chain_id}", s.setChain, tokens.Admin, &l.admin, freeBody, nil},
		{"GET /v1/suspensions", s.suspensions, tokens.Read, &l.pages, 0, nil},
		{"POST /v1/suspensions/add", s.suspend, tokens.Admin, &l.admin, freeBody, []string{"position"}},
		{"POST /v1/suspensions/lift", s.lift, tokens.Admin, &l.admin, freeBody, nil},
		{"GET /v1/watches", s.watches, tokens.Read, &l.admin, 0, nil},
		{"GET /v1/watches/{name}", s.watches, tokens.Read, &l.admin, 0, nil},
		{"GET /v1/watches/{name}/subjects", s.subjects, tokens.Read, &l.pages, 0, []string{"state", "after", "limit"}},
		{"GET /v1/watches/{name}/subjects/{subject}", s.subject, tokens.Read, &l.pages, 0, nil},
		{"POST /v1/watches/preview", s.preview, tokens.Admin, &l.pages, maxOrderBody, nil},
		{"POST /v1/watches/add", s.saveWatch(false), tokens.Admin, &l.admin, maxOrderBody, []string{"position", "accept_risk"}},
		{"POST /v1/watches/change", s.saveWatch(true), tokens.Admin, &l.admin, maxOrderBody, []string{"position", "accept_risk"}},
		{"POST /v1/watches/remove", s.removeWatch, tokens.Admin, &l.admin, freeBody, []string{"position"}},
	}
}

func (s *server) handler() http.Handler {
	mux := http.NewServeMux()
	for _, route := range s.routes() {
		seconds := s.metrics.seconds.WithLabelValues(route.pattern)
		mux.HandleFunc(route.pattern, func(w http.ResponseWriter, r *http.Request) {
			began := time.Now()
			x := &exchange{writer: w, request: r}
			if refusal := s.unlessOutvoted(s.run(&route, x)); refusal != nil {
				x.refuse(refusal, nil)
			}
			seconds.Observe(time.Since(began).Seconds())
			s.metrics.requests.WithLabelValues(route.pattern, strconv.Itoa(x.status)).Inc()
		})
	}
	ops.Register(mux, s.Registry, s.Ready)
	mux.Handle("GET "+console.Path, console.Handler())
	mux.Handle("GET /{$}", http.RedirectHandler(console.Path, http.StatusFound))
	mux.HandleFunc("GET /openapi.json", func(w http.ResponseWriter, r *http.Request) {
		x := exchange{writer: w, request: r}
		x.begin(http.StatusOK, jsonType)
		x.write(openAPI)
	})
	mux.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) {
		x := exchange{writer: w, request: r}
		x.refuse(unrouted(mux, &x), nil)
	})
	return mux
}

// run takes the route's quota only once the body is whole, so a slow sender holds none of it.
func (s *server) run(route *route, x *exchange) *client.Problem {
	if refusal := s.authorize(x, route.scope); refusal != nil {
		return refusal
	}
	if x.token.Prefix != "" && !confinable[route.pattern] {
		return x.confined("")
	}
	if refusal := x.readQuery(route.query); refusal != nil {
		return refusal
	}
	if route.maxBody > 0 {
		defer func() { s.limits.bodyBytes.give(x.charged) }()
		if refusal := x.readBody(route.maxBody, &s.limits.bodyBytes); refusal != nil {
			return refusal
		}
		if refusal := x.lapsed(); refusal != nil {
			return refusal
		}
	}
	if route.quota != nil {
		give, refusal := route.quota.takeFor(x.token.Name)
		if refusal != nil {
			return refusal
		}
		defer give()
	}
	return route.handle(x)
}

func (s *server) authorize(x *exchange, needed tokens.Scope) *client.Problem {
	scheme, secret, _ := strings.Cut(x.request.Header.Get("Authorization"), " ")
	if !strings.EqualFold(scheme, "Bearer") {
		return problem(client.CodeUnauthorized, "send the header Authorization: Bearer TOKEN")
	}
	var known bool
	secret = strings.TrimSpace(secret)
	if x.token, known = s.tokens.Lookup(secret); !known {
		return problem(client.CodeUnauthorized, "the token is not known")
	}
	x.lapsed = func() *client.Problem {
		switch now, known := s.tokens.Lookup(secret); {
		case now == x.token:
			return nil
		case known || s.tokens.Denied():
			return problem(client.CodeUnavailable, "the token file changed while this request was open")
		}
		return problem(client.CodeUnauthorized, "the token was removed while this request was open")
	}
	if !x.token.Scope.Allows(needed) {
		return problem(client.CodeForbidden, "this needs a token with scope %s, and %q has scope %s", needed, x.token.Name, x.token.Scope)
	}
	return nil
}

// unrouted tells a wrong method from a wrong path.
func unrouted(mux *http.ServeMux, x *exchange) *client.Problem {
	var allowed []string
	for _, method := range []string{http.MethodGet, http.MethodPost, http.MethodPatch} {
		if _, pattern := mux.Handler(&http.Request{Method: method, URL: x.request.URL}); pattern != "/" {
			allowed = append(allowed, method)
		}
	}
	if len(allowed) == 0 {
		return problem(client.CodeNotFound, "there is nothing at %q; /openapi.json lists the API", excerpt(x.request.URL.Path))
	}
	x.writer.Header().Set("Allow", strings.Join(allowed, ", "))
	return problem(client.CodeMethodNotAllowed, "this path takes %s", strings.Join(allowed, " or "))
}

type metrics struct {
	requests, submissions *prometheus.CounterVec
	seconds               *prometheus.HistogramVec
}

func newMetrics(registry *prometheus.Registry) metrics {
	with := promauto.With(registry)
	return metrics{
		requests: with.NewCounterVec(prometheus.CounterOpts{
			Name: "kestrel_api_requests_total", Help: "API requests, by route and HTTP status.",
		}, []string{"route", "status"}),
		submissions: with.NewCounterVec(prometheus.CounterOpts{
			Name: "kestrel_api_submissions_total", Help: "Well-formed orders submitted, alone or in batches, by HTTP status.",
		}, []string{"status"}),
		seconds: with.NewHistogramVec(prometheus.HistogramOpts{
			Name: "kestrel_api_request_seconds", Help: "Time from a request's headers to its reply, by route.",
			Buckets: prometheus.ExponentialBuckets(0.0005, 2, 14),
		}, []string{"route"}),
	}
}
