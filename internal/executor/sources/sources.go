// Package sources fetches the bytes that orders append to their calls, from the sources in the configuration.
//
// Orders keep their room in a lane while they wait for a source. So once one has gone silent,
// its fetches fail at once, until a trial in the background is answered. A feed that has not been silent itself may be spared that.
package sources

import (
	"bytes"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/order"
)

const (
	// maxConns bounds the connections to one source. Watched feeds may use maxWatching of them, which leaves the rest to checks.
	maxConns, maxWatching = 512, 256
	// dialTimeout bounds a dial, and then a TLS handshake. Both go on after their fetch has given up, and count against maxConns.
	dialTimeout = 2 * time.Second
	// A silence is remembered for silenceMemory, so that the first order after an outage is not turned away, and for at most maxSilent feeds.
	silenceMemory, maxSilent = 3 * time.Second, 10_000
	// maxReply leaves room for 0x and white space.
	maxReply = 2*order.MaxAppended + 64
)

// Client fetches feeds. It is safe for concurrent use.
type Client struct {
	life             context.Context
	tasks            *sync.WaitGroup
	urlOf            func(source string) (string, error)
	patience, memory time.Duration
	late             error

	mu    sync.Mutex
	links map[string]*link
	// silent says when feeds' last fetches ran out of time. One without an ID stands for its whole source.
	silent map[order.Feed]time.Time
	// answers says whether feeds' last fetches were in time, for at most maxSilent of them.
	answers map[order.Feed]bool
	// onTrial has those that are being fetched in the background.
	onTrial map[order.Feed]bool
}

// link is the connections to one source.
type link struct {
	http *http.Transport
	// watching has an element for each fetch of a watched feed that is under way.
	watching chan struct{}
	// answeredAt is when a fetch was last in time. The client's lock guards it.
	answeredAt time.Time
}

// link uses HTTP/1.1, where a fetch that runs out of time closes its connection. With HTTP/2 all would go on using one that is dead.
func (c *Client) link(source string) *link {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.links[source] == nil {
		c.links[source] = &link{watching: make(chan struct{}, maxWatching), http: &http.Transport{
			Proxy: http.ProxyFromEnvironment, DialContext: (&net.Dialer{Timeout: dialTimeout}).DialContext, TLSHandshakeTimeout: dialTimeout,
			MaxConnsPerHost: maxConns, MaxIdleConnsPerHost: maxConns, IdleConnTimeout: time.Minute,
		}}
	}
	return c.links[source]
}

// New returns a client whose background work is in tasks, and ends with life. urlOf may refuse a source, in words that clients read.
func New(life context.Context, tasks *sync.WaitGroup, urlOf func(source string) (string, error), patience time.Duration) *Client {
	return &Client{
		life: life, tasks: tasks, urlOf: urlOf, patience: patience, memory: silenceMemory, late: fmt.Errorf("it did not answer within %s", patience),
		links: map[string]*link{}, silent: map[order.Feed]time.Time{}, answers: map[order.Feed]bool{}, onTrial: map[order.Feed]bool{},
	}
}

// Read answers queries with read, once the feeds that they append have been fetched afresh, each once.
func (c *Client) Read(queries []chain.Query, read func([]chain.Query) []chain.Answer) []chain.Answer {
	return complete(queries, c.fetch, read)
}

func complete(queries []chain.Query, fetch func(order.Feed) chain.Fetched, read func([]chain.Query) []chain.Answer) []chain.Answer {
	feeds := chain.Feeds(queries)
	if feeds == nil {
		return read(queries)
	}
	var mu sync.Mutex
	var fetches sync.WaitGroup
	fetched := make(map[order.Feed]chain.Fetched, len(feeds))
	for _, feed := range feeds {
		fetches.Go(func() {
			got := fetch(feed)
			if got.Err != nil {
				got.Err = fmt.Errorf("source %q, asked for %q: %w", feed.Source, feed.ID, got.Err)
			}
			mu.Lock()
			defer mu.Unlock()
			fetched[feed] = got
		})
	}
	fetches.Wait()
	asked, merge := chain.Complete(queries, fetched)
	if asked == nil {
		return merge(nil)
	}
	return merge(read(asked))
}

func (c *Client) fetch(feed order.Feed) chain.Fetched {
	c.mu.Lock()
	silent := c.givesNothing(feed) && !c.spared(feed)
	if silent && !c.onTrial[feed] {
		c.onTrial[feed] = true
		c.tasks.Go(func() { c.try(feed) })
	}
	c.mu.Unlock()
	if silent {
		return chain.Fetched{Err: c.late}
	}
	return c.try(feed)
}

// try fetches a feed, and notes whether it was silent.
func (c *Client) try(feed order.Feed) chain.Fetched {
	via := c.link(feed.Source).http
	got, wasIdle := c.ask(via, feed)
	if first := c.note(feed, got.Err); first && wasIdle { // What cut its connection may have cut the idle ones too.
		c.tasks.Go(via.CloseIdleConnections)
	}
	return got
}

// note takes the end of a fetch, and reports whether it begins a silence. Only a feed's first silence counts against its source's other feeds.
func (c *Client) note(feed order.Feed, err error) (first bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.onTrial, feed)
	if len(c.silent) >= maxSilent {
		clear(c.silent)
	}
	if _, known := c.answers[feed]; !known && len(c.answers) >= maxSilent {
		clear(c.answers)
	}
	whole := order.Feed{Source: feed.Source}
	if c.answers[feed] = !errors.Is(err, c.late); c.answers[feed] {
		c.links[feed.Source].answeredAt = time.Now()
		delete(c.silent, feed)
		delete(c.silent, whole)
		return false
	}
	first = !c.isSilent(feed) && !c.isSilent(whole)
	if !c.isSilent(feed) || c.isSilent(whole) {
		c.silent[whole] = time.Now()
	}
	c.silent[feed] = time.Now()
	return first
}

// ask waits for an answer for the client's patience, and reports whether it asked on a connection that had been idle.
// The request's own time starts anew once it has a connection. Otherwise a far source would lose each one that it had just been given.
func (c *Client) ask(via *http.Transport, feed order.Feed) (got chain.Fetched, wasIdle bool) {
	ctx, cancel := context.WithCancel(c.life)
	patience, idle, answer := c.patience, new(atomic.Bool), make(chan chain.Fetched, 1)
	limit := time.AfterFunc(patience, cancel)
	trace := &httptrace.ClientTrace{GotConn: func(conn httptrace.GotConnInfo) {
		idle.Store(conn.WasIdle)
		limit.Reset(patience)
	}}
	c.tasks.Go(func() {
		defer cancel()
		defer limit.Stop()
		data, err := c.get(httptrace.WithClientTrace(ctx, trace), via, feed)
		if err != nil && ctx.Err() != nil {
			err = c.late
		}
		answer <- chain.Fetched{Data: data, Err: err}
	})
	select {
	case got = <-answer:
	case <-time.After(patience):
		got.Err = c.late
	}
	return got, idle.Load()
}

func (c *Client) givesNothing(feed order.Feed) bool {
	return c.isSilent(feed) || c.isSilent(order.Feed{Source: feed.Source})
}

// spared reports whether only other IDs of a silent source may be hanging: this one has last answered, or it is new and another just has.
func (c *Client) spared(feed order.Feed) bool {
	answers, known := c.answers[feed]
	return answers || !known && time.Since(c.links[feed.Source].answeredAt) < c.memory
}

func (c *Client) isSilent(feed order.Feed) bool { return time.Since(c.silent[feed]) < c.memory }

// get follows no redirect. Clients read its errors, so they hold nothing of the URL or of the reply's body.
func (c *Client) get(ctx context.Context, via *http.Transport, feed order.Feed) ([]byte, error) {
	address, err := c.urlOf(feed.Source)
	if err != nil {
		return nil, err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, address, nil)
	if err != nil {
		return nil, errors.New("its URL is malformed")
	}
	if request.URL.RawQuery != "" {
		request.URL.RawQuery += "&"
	}
	request.URL.RawQuery += "id=" + url.QueryEscape(feed.ID)
	request.Header.Set("Cache-Control", "no-cache")
	if user := request.URL.User; user != nil {
		password, _ := user.Password()
		request.SetBasicAuth(user.Username(), password)
	}
	reply, err := via.RoundTrip(request)
	if refused, ok := errors.AsType[*net.OpError](err); ok && refused.Op == "dial" {
		return nil, errors.New("it cannot be reached")
	} else if err != nil {
		return nil, errors.New("its connection or its TLS failed")
	}
	defer func() { _ = reply.Body.Close() }() // The answer is whole, or the error says that it is not.
	text, err := io.ReadAll(io.LimitReader(reply.Body, maxReply+1))
	switch {
	case reply.StatusCode != http.StatusOK:
		return nil, fmt.Errorf("it answered with status %d", reply.StatusCode)
	case err != nil:
		return nil, errors.New("its answer broke off")
	}
	return parse(text)
}

func parse(text []byte) ([]byte, error) {
	data, err := hex.AppendDecode(nil, bytes.TrimPrefix(bytes.ToLower(bytes.TrimSpace(text)), []byte("0x")))
	switch {
	case len(text) > maxReply || len(data) > order.MaxAppended:
		return nil, fmt.Errorf("its answer is over the limit of %d bytes", order.MaxAppended)
	case err != nil:
		return nil, errors.New("its answer is not hex")
	case len(data) == 0:
		return nil, errors.New("its answer is empty")
	}
	return data, nil
}
