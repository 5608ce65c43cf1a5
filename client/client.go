// Package client is the Go client of Kestrel's HTTP API, and defines the API's JSON types.
// The OpenAPI file, the TypeScript client's types and the limits that the server applies to each
// field are generated from these types, their comments and their jsonschema tags.
//
// Every call retries across executors until it has an answer or its context ends, so give it a
// context with a deadline. A retry always carries the same bytes for an order, and an order's key makes that
// safe. A write never reports ErrNotSaved while any of its tries could have been saved.
package client

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"net/url"
	"strings"
	"sync/atomic"
	"time"
	"unicode"
)

const (
	defaultHedgeAfter = 250 * time.Millisecond
	// tryTimeout is well above the time after which an executor gives up on its store.
	tryTimeout = 5 * time.Second
	// maxIdleConnections is per executor. Too few would make every burst dial anew.
	maxIdleConnections = 4096
	// idleTimeout is below the server's, so that no order is sent on a connection as it closes.
	idleTimeout = time.Minute
)

// Config says how to reach a cluster.
type Config struct {
	// URLs are the executors, such as "https://executor-1.example.com:8400".
	URLs  []string
	Token string
	// HedgeAfter is how long a try may go unanswered before another executor is asked too.
	// By default it is 250 ms, and as little as 50 ms for a small request while those are usually answered promptly.
	HedgeAfter time.Duration
	// Separate gives each Submit an HTTP request of its own, however many are made at once.
	Separate bool
	// Transport replaces the default one, for example to trust a private certificate authority.
	Transport http.RoundTripper
	// OnTry sees every HTTP try except event streams, before the call that made it returns
	// (but a Submit that gives up does not wait for a request that it shares with others).
	// Calls that run concurrently run it concurrently. It must not change what it is shown.
	OnTry func(*Try)
}

// Client is safe for concurrent use. Share one: it keeps connections, and remembers which
// executors are down.
type Client struct {
	config    Config
	header    http.Header
	executors []executor
	turn      atomic.Uint64
	hedgeDebt atomic.Int64
	// answeredFrom is when the try began that last settled a small write, or nil.
	answeredFrom atomic.Pointer[time.Time]
	// usual is how long a small request takes, in nanoseconds. It is not kept if Config sets HedgeAfter.
	usual    atomic.Int64
	adaptive bool
	gatherer gatherer
	bunch    bunch
}

// New returns a client. It makes no connection yet.
func New(config Config) (*Client, error) {
	if len(config.URLs) == 0 {
		return nil, errors.New("no executor URL is given")
	}
	token := strings.TrimSpace(config.Token)
	if strings.ContainsFunc(token, unicode.IsControl) {
		return nil, errors.New("the token holds a line break or a control character")
	}
	adaptive := config.HedgeAfter == 0
	config.HedgeAfter = cmp.Or(config.HedgeAfter, defaultHedgeAfter)
	if config.Transport == nil {
		config.Transport = &http.Transport{
			Proxy:               http.ProxyFromEnvironment,
			DialContext:         (&net.Dialer{Timeout: tryTimeout}).DialContext,
			TLSHandshakeTimeout: tryTimeout,
			MaxIdleConnsPerHost: maxIdleConnections,
			IdleConnTimeout:     idleTimeout,
			DisableCompression:  true,
		}
	}
	c := &Client{
		config:    config,
		adaptive:  adaptive,
		header:    http.Header{"Authorization": {"Bearer " + token}, "Content-Type": {"application/json"}},
		executors: make([]executor, len(config.URLs)),
	}
	for i, raw := range config.URLs {
		base, err := url.Parse(strings.TrimSpace(raw))
		if err != nil || base.Host == "" || (base.Scheme != "http" && base.Scheme != "https") {
			return nil, fmt.Errorf("executor URL %d is not of the form http://HOST:PORT or https://HOST:PORT", i+1)
		}
		c.executors[i].url = base.Scheme + "://" + base.Host + strings.TrimRight(base.EscapedPath(), "/")
	}
	c.turn.Store(uint64(rand.Uint32())) // Short-lived clients must not all start at the first executor.
	return c, nil
}

// Close closes the connections that are not in use.
func (c *Client) Close() { (&http.Client{Transport: c.config.Transport}).CloseIdleConnections() }
