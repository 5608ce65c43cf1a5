package simchain

import (
	"bytes"
	"context"
	"errors"
	"mime"
	"net"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gorilla/websocket"
	"golang.org/x/time/rate"

	"github.com/kestrel-perps/kestrel/internal/node/ops"
)

// These are geth's limits.
const (
	maxRequestBytes = 5 << 20
	readTimeout     = 30 * time.Second
	idleTimeout     = 120 * time.Second
)

// endpoint is one port of a chain, with its own faults.
type endpoint struct {
	*Chain
	number   int    // as the witness log has it
	bit      uint64 // as the pool has it
	listener *net.TCPListener
	server   *http.Server

	condition atomic.Pointer[condition]
	requests  atomic.Uint64
	refused   atomic.Uint64
	calls     map[string]*atomic.Uint64

	local sync.Mutex // guards conns, draw, and changes of condition
	conns map[*net.TCPConn]struct{}
	draw  func() float64
}

// condition is an endpoint's faults, and what goes with them, until they next change.
type condition struct {
	EndpointFaults
	limiter, units *rate.Limiter
	ended          chan struct{}
	onset          onset
	// busyUntil is when the gas of all calls so far will have run. The endpoint's lock guards it.
	busyUntil time.Time
}

// newEndpoint listens as endpoint i of the configuration, or as the control endpoint if i is past the last.
func newEndpoint(c *Chain, i int) (*endpoint, error) {
	cfg, number := EndpointConfig{Listen: c.cfg.Control}, controlEndpoint
	if i < len(c.cfg.Endpoints) {
		cfg, number = c.cfg.Endpoints[i], i
	}
	listener, err := new(net.ListenConfig).Listen(c.ctx, "tcp", cfg.Listen)
	if err != nil {
		return nil, err
	}
	e := &endpoint{
		Chain: c, number: number, bit: 1 << i, listener: listener.(*net.TCPListener), draw: c.random(firstEndpointStream + i).Float64,
		calls: map[string]*atomic.Uint64{}, conns: map[*net.TCPConn]struct{}{},
	}
	for name := range methods {
		e.calls[name] = new(atomic.Uint64)
	}
	e.server = &http.Server{
		Handler: e, ReadHeaderTimeout: readTimeout, IdleTimeout: idleTimeout, ConnState: e.track,
		BaseContext: func(net.Listener) context.Context { return c.ctx },
	}
	if number == controlEndpoint {
		mux := http.NewServeMux()
		ops.Register(mux, ops.NewRegistry(), c.ctx.Err)
		mux.Handle("/", e)
		e.server.Handler = mux
	}
	e.setFaults(cfg.Faults)
	return e, nil
}

func (e *endpoint) url() string { return "http://" + e.listener.Addr().String() }

func (e *endpoint) serve() {
	if err := e.server.Serve(e.listener); !errors.Is(err, http.ErrServerClosed) {
		e.stop(err)
	}
}

func (e *endpoint) close() {
	_ = e.server.Close()   // only the listener can fail to close, and it goes either way
	_ = e.listener.Close() // in case serve never ran
}

// track lists the open connections, and resets new ones while the endpoint is down. The port stays bound, so that
// no other program can take it meanwhile.
func (e *endpoint) track(conn net.Conn, state http.ConnState) {
	if state != http.StateNew && state != http.StateClosed {
		return
	}
	e.local.Lock()
	defer e.local.Unlock()
	switch tcp := conn.(*net.TCPConn); {
	case state == http.StateClosed:
		delete(e.conns, tcp)
	case e.condition.Load().Down:
		reset(tcp)
	default:
		e.conns[tcp] = struct{}{}
	}
}

func reset(conn *net.TCPConn) {
	_ = conn.SetLinger(0) // fails only if it is already closed
	_ = conn.Close()
}

func (e *endpoint) setFaults(faults EndpointFaults) {
	head := e.blocks.Head(0)
	next := &condition{EndpointFaults: faults, ended: make(chan struct{}), onset: onset{number: head.Number}}
	if faults.Lie == LieFork {
		next.onset.state = head.State()
	}
	if faults.RateLimit > 0 {
		next.limiter = rate.NewLimiter(rate.Limit(faults.RateLimit), max(1, int(faults.RateLimit)))
	}
	if faults.WeightedLimit > 0 {
		next.units = rate.NewLimiter(rate.Limit(faults.WeightedLimit), max(heaviest, int(faults.WeightedLimit)))
	}
	e.local.Lock()
	defer e.local.Unlock()
	if old := e.condition.Swap(next); old != nil {
		close(old.ended)
	}
	if faults.Down {
		for conn := range e.conns {
			reset(conn)
		}
	}
}

// chance returns the endpoint's next random number from [0, 1).
func (e *endpoint) chance() float64 {
	e.local.Lock()
	defer e.local.Unlock()
	return e.draw()
}

func (e *endpoint) happens(probability float64) bool {
	return probability > 0 && e.chance() < probability
}

func (e *endpoint) below(n int) int { return int(e.chance() * float64(n)) }

// travel is one leg of a round trip: half the delay, and any pause. It reports whether the message gets through.
// It outlasts the client's patience, because a request that is on its way arrives whether or not anyone still waits.
func (e *endpoint) travel() bool {
	return sleep(e.ctx, time.Duration(e.condition.Load().Delay)/2) && e.awake()
}

// awake waits out a pause, and reports whether the endpoint is then up.
func (e *endpoint) awake() bool {
	for {
		now := e.condition.Load()
		if now.Down || !now.Paused {
			return !now.Down
		}
		select {
		case <-now.ended:
		case <-e.ctx.Done():
			return false
		}
	}
}

// ServeHTTP serves JSON-RPC, over a POST or a WebSocket.
func (e *endpoint) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if !e.join() {
		panic(http.ErrAbortHandler)
	}
	defer e.tasks.Done()
	if websocket.IsWebSocketUpgrade(r) {
		e.serveSocket(w, r)
		return
	}
	// As in geth, this also keeps a web page from posting here.
	if kind, _, _ := mime.ParseMediaType(r.Header.Get("Content-Type")); r.Method != http.MethodPost || kind != "application/json" {
		http.Error(w, "POST a JSON-RPC request with content type application/json", http.StatusUnsupportedMediaType)
		return
	}
	x := e.newExchange()
	defer x.release()
	body := bytes.NewBuffer(x.body[:0])
	if _, err := body.ReadFrom(http.MaxBytesReader(w, r.Body, maxRequestBytes)); err != nil {
		http.Error(w, "content length too large", http.StatusRequestEntityTooLarge)
		return
	}
	x.body = body.Bytes()
	if !x.serve(r.Context()) {
		panic(http.ErrAbortHandler)
	}
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("Content-Length", strconv.Itoa(len(x.out)+len(x.part)))
	w.WriteHeader(x.status)
	for _, piece := range [...][]byte{x.out[:x.partAt], x.part, x.out[x.partAt:]} {
		_, _ = w.Write(piece) // a client that has gone needs no reply
	}
}
