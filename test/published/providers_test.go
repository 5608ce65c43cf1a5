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

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"golang.org/x/time/rate"

	"github.com/kestrel-perps/kestrel/internal/lab/simchain"
)

// providers stand in front of one node, with the distances, weights and quotas of the simulator's ordinary ones.
// A call's gas takes the time that the node needs for it.
type providers struct {
	urls []string
	// quota is the units a second of all together.
	quota float64
	// resolver, unless zero, is a watch's.
	resolver common.Address

	mu   sync.Mutex
	used usage
}

// usage is what the providers were asked. Refused calls count in all of it.
type usage struct {
	since                 time.Time
	calls, units, refused int
	methods               map[string]int
	// resolves counts the calls of a resolver's lens, and subjects what they asked about.
	resolves, subjects int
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
	const refusal = `{"jsonrpc":"2.0","id":%s,"error":{"code":%d,"message":%q}}`
	var refusals []json.RawMessage
	for _, call := range calls {
		switch {
		case !p.admit(call):
			refusals = append(refusals, fmt.Appendf(nil, refusal, call.ID, 429, "Your app has exceeded its compute units per second capacity."))
		case call.logBlocks() > mostLogBlocks:
			refusals = append(refusals, fmt.Appendf(nil, refusal, call.ID, -32602, "The block range is too wide."))
		default:
			admitted = append(admitted, call)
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

// mostLogBlocks is how many blocks' logs a provider gives at once. The loans here lie far closer together than a real venue's, so it is small.
const mostLogBlocks = 10

// firstArgument has what is read of a call's or a filter's fields. It is zero for any other.
func (c rpcCall) firstArgument() (first struct {
	Data, Input        hexutil.Bytes
	FromBlock, ToBlock hexutil.Uint64
}) {
	_ = json.Unmarshal(c.Params, &[]any{&first}) // Other methods take other types.
	return first
}

func (c rpcCall) logBlocks() uint64 {
	if c.Method != "eth_getLogs" {
		return 0
	}
	filter := c.firstArgument()
	return uint64(filter.ToBlock - filter.FromBlock + 1)
}

// subjects returns how many, of one word each, it asks a resolver about.
func (c rpcCall) subjects(resolver common.Address) int {
	const gasSize, subjectSize = 4, 1 + common.HashLength
	if c.Method != "eth_call" || resolver == (common.Address{}) {
		return 0
	}
	call := c.firstArgument()
	if rest, asks := bytes.CutPrefix(slices.Concat(call.Data, call.Input), resolver[:]); asks {
		return (len(rest) - gasSize) / subjectSize
	}
	return 0
}

func (p *provider) admit(call rpcCall) bool {
	method, subjects := call.Method, call.subjects(p.all.resolver)
	p.all.mu.Lock()
	defer p.all.mu.Unlock()
	used, weight := &p.all.used, p.terms.Weight(method)
	used.calls++
	used.methods[method]++
	used.units += weight
	admitted := p.units.AllowN(time.Now(), weight)
	if !admitted {
		used.refused++
	} else if subjects > 0 {
		used.resolves, used.subjects = used.resolves+1, used.subjects+subjects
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
