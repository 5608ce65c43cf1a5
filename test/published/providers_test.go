package published_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/kestrel-perps/kestrel/internal/lab/simchain"
)

// providers stand in front of one node, with the distances, weights and quotas of the simulator's ordinary ones.
// A call's gas takes the time that the node needs for it.
type providers struct {
	urls []string
	// quota is the units a second of all together.
	quota float64

	mu   sync.Mutex
	used usage
}

// usage is what the providers were asked. Refused calls count in all of it.
type usage struct {
	since                 time.Time
	calls, units, refused int
	methods               map[string]int
}

func (n *node) startProviders() *providers {
	p := &providers{}
	p.take()
	upstream := &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 100}}
	for _, terms := range simchain.OrdinaryProviders() {
		server := httptest.NewServer(&provider{p, terms, rate.NewLimiter(rate.Limit(terms.WeightedLimit), int(terms.WeightedLimit)), upstream, n.url})
		n.b.Cleanup(server.Close)
		p.urls, p.quota = append(p.urls, server.URL), p.quota+terms.WeightedLimit
	}
	return p
}

// take returns the usage since it was last called.
func (p *providers) take() (used usage) {
	p.mu.Lock()
	defer p.mu.Unlock()
	used, p.used = p.used, usage{since: time.Now(), methods: map[string]int{}}
	return used
}

type provider struct {
	all      *providers
	terms    simchain.EndpointFaults
	units    *rate.Limiter
	upstream *http.Client
	nodeURL  string
}

func (p *provider) ServeHTTP(w http.ResponseWriter, request *http.Request) {
	oneWay := time.Duration(p.terms.Delay) / 2
	time.Sleep(oneWay)
	reply, err := p.answer(request.Body)
	time.Sleep(oneWay)
	if rand.Float64() < p.terms.TailChance {
		time.Sleep(time.Duration(p.terms.Tail))
	}
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadGateway)
		return
	}
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(reply) // The caller may have given up.
}

// answer refuses the calls that are over the quota one by one, and passes the rest to the node.
func (p *provider) answer(request io.Reader) (any, error) {
	body, err := io.ReadAll(request)
	if err != nil {
		return nil, err
	}
	single := bytes.HasPrefix(body, []byte("{"))
	if single {
		body = slices.Concat([]byte("["), body, []byte("]"))
	}
	var calls, admitted []rpcCall
	if err := json.Unmarshal(body, &calls); err != nil {
		return nil, err
	}
	const refusal = `{"jsonrpc":"2.0","id":%s,"error":{"code":429,"message":"Your app has exceeded its compute units per second capacity."}}`
	var refusals []json.RawMessage
	for _, call := range calls {
		if p.admit(call.Method) {
			admitted = append(admitted, call)
		} else {
			refusals = append(refusals, fmt.Appendf(nil, refusal, call.ID))
		}
	}
	replies, err := p.forward(admitted)
	replies = append(replies, refusals...)
	if single && err == nil {
		return replies[0], nil
	}
	return replies, err
}

type rpcCall struct {
	Version string          `json:"jsonrpc"`
	ID      json.RawMessage `json:"id"`
	Method  string          `json:"method"`
	Params  json.RawMessage `json:"params,omitempty"`
}

func (p *provider) admit(method string) bool {
	p.all.mu.Lock()
	defer p.all.mu.Unlock()
	used, weight := &p.all.used, p.terms.Weight(method)
	used.calls++
	used.methods[method]++
	used.units += weight
	admitted := p.units.AllowN(time.Now(), weight)
	if !admitted {
		used.refused++
	}
	return admitted
}

func (p *provider) forward(calls []rpcCall) (replies []json.RawMessage, err error) {
	body, err := json.Marshal(calls)
	if err != nil || len(calls) == 0 {
		return nil, err
	}
	response, err := p.upstream.Post(p.nodeURL, "application/json", bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	defer func() { _ = response.Body.Close() }() // It was only read.
	err = json.NewDecoder(response.Body).Decode(&replies)
	return replies, err
}
