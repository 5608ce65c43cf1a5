package simchain

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/rpc"
	"github.com/gorilla/websocket"
	"golang.org/x/sync/errgroup"

	"github.com/kestrel-perps/kestrel/internal/lab/simchain/archive"
	"github.com/kestrel-perps/kestrel/internal/lab/simchain/ethjson"
)

const (
	// maxSocketRequests is how many requests of one WebSocket run at once. The rest wait unread.
	maxSocketRequests = 256
	maxSubscriptions  = 64
	// writeTimeout cuts off a client that has stopped reading.
	writeTimeout = 10 * time.Second
)

// socket is one WebSocket connection.
type socket struct {
	*endpoint
	conn      *websocket.Conn
	open      context.Context
	hangUp    context.CancelFunc
	followers sync.WaitGroup

	writing sync.Mutex

	subscribing   sync.Mutex
	subscriptions map[rpc.ID]context.CancelFunc
}

func (e *endpoint) serveSocket(w http.ResponseWriter, r *http.Request) {
	if !e.travel() {
		panic(http.ErrAbortHandler)
	}
	conn, err := new(websocket.Upgrader).Upgrade(w, r, nil)
	if err != nil {
		return // Upgrade has answered
	}
	defer e.track(conn.NetConn(), http.StateClosed)
	s := &socket{endpoint: e, conn: conn, subscriptions: map[rpc.ID]context.CancelFunc{}}
	s.open, s.hangUp = context.WithCancel(e.ctx)
	context.AfterFunc(s.open, func() { _ = conn.Close() })
	conn.SetReadLimit(maxRequestBytes)
	pong := conn.PingHandler()
	conn.SetPingHandler(func(data string) error {
		e.awake()
		return pong(data)
	})

	var requests errgroup.Group
	requests.SetLimit(maxSocketRequests)
	for {
		_, message, err := conn.ReadMessage()
		if err != nil {
			break
		}
		requests.Go(func() error {
			s.answer(message)
			return nil
		})
	}
	s.hangUp()
	_ = requests.Wait() // none returns an error
	s.followers.Wait()
}

func (s *socket) answer(message []byte) {
	x := s.newExchange()
	defer x.release()
	x.socket, x.body = s, message
	if !x.serve(s.open) {
		s.hangUp()
		return
	}
	if len(x.out) > 0 {
		s.write(x.out)
	}
	for _, start := range x.after {
		s.followers.Go(start)
	}
}

func (s *socket) write(message []byte) {
	s.writing.Lock()
	defer s.writing.Unlock()
	if errors.Join(s.conn.SetWriteDeadline(time.Now().Add(writeTimeout)), s.conn.WriteMessage(websocket.TextMessage, message)) != nil {
		s.hangUp()
	}
}

var errNoNotifications = &ethjson.Error{Code: ethjson.CodeNoMethod, Message: "notifications not supported"}

func (x *exchange) subscribe(p *ethjson.Params, out []byte) ([]byte, error) {
	var kind string
	p.JSON(0, &kind)
	s := x.socket
	switch {
	case s == nil:
		return nil, errNoNotifications
	case kind != "newHeads":
		return nil, &ethjson.Error{Code: ethjson.CodeNoMethod, Message: fmt.Sprintf("no %q subscription in eth namespace", kind)}
	}
	s.subscribing.Lock()
	defer s.subscribing.Unlock()
	if len(s.subscriptions) == maxSubscriptions {
		return nil, errors.New("too many subscriptions")
	}
	id, last := rpc.NewID(), x.blocks.Head(x.fault.unannounced(x.blocks.Head(0).Number))
	ctx, cancel := context.WithCancel(s.open)
	s.subscriptions[id] = cancel
	x.after = append(x.after, func() {
		defer cancel()
		s.follow(ctx, id, last)
	})
	return ethjson.AppendJSON(out, id)
}

func (x *exchange) unsubscribe(p *ethjson.Params, out []byte) ([]byte, error) {
	var id rpc.ID
	p.JSON(0, &id)
	s := x.socket
	if s == nil {
		return nil, errNoNotifications
	}
	s.subscribing.Lock()
	defer s.subscribing.Unlock()
	cancel := s.subscriptions[id]
	if cancel == nil {
		return nil, errors.New("subscription not found")
	}
	cancel()
	delete(s.subscriptions, id)
	return ethjson.AppendJSON(out, true)
}

// follow announces each block after last. After a reorg it announces only the new head, as geth does.
func (s *socket) follow(ctx context.Context, id rpc.ID, last *archive.Ref) {
	for ctx.Err() == nil && s.awake() {
		changed, now := s.blocks.Changed(), s.condition.Load()
		next := s.blocks.Head(now.unannounced(s.blocks.Head(0).Number))
		if next.Number <= last.Number {
			select {
			case <-changed:
			case <-now.ended:
			case <-ctx.Done():
			}
			continue
		}
		if child := s.blocks.ByNumber(last.Number + 1); child.Parent == last.Hash {
			next = child
		}
		if sleep(ctx, time.Until(time.Unix(0, next.Time).Add(time.Duration(now.Delay)/2))) && s.announce(id, next) != nil {
			s.hangUp()
		}
		last = next
	}
}

func (s *socket) announce(id rpc.ID, ref *archive.Ref) error {
	block, err := s.blocks.Load(ref)
	if err != nil {
		return err
	}
	header, err := s.render(block).header()
	if err == nil {
		header, err = s.condition.Load().announced(header)
	}
	if err == nil {
		s.write(fmt.Appendf(nil, `{"jsonrpc":"2.0","method":"eth_subscription","params":{"subscription":%q,"result":%s}}`, id, header))
	}
	return err
}
