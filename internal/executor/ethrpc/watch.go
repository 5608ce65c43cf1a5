package ethrpc

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/gorilla/websocket"
	"github.com/valyala/fastjson"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/chain/endpoint"
	"github.com/kestrel-perps/kestrel/internal/chain/quota"
	"github.com/kestrel-perps/kestrel/internal/node/failpoint"
	"github.com/kestrel-perps/kestrel/internal/order"
)

const minResubscribe, maxResubscribe = 100 * time.Millisecond, 30 * time.Second

// keepPolling asks for the head whenever that is due.
func (c *Client) keepPolling(ctx context.Context, e *remote) {
	for wait := time.Duration(0); sleep(ctx, wait, e.pollMoved); {
		c.locked(func(now time.Time) {
			if !now.Before(c.set.NextPoll(e.Endpoint)) {
				poll := c.set.BeginPoll(e.Endpoint, now)
				c.publish(now)
				e.spawn(func(ctx context.Context) { c.poll(ctx, e, poll) })
			}
			wait = c.set.NextPoll(e.Endpoint).Sub(now)
		})
	}
}

// poll also logs what it shows of the endpoint.
func (c *Client) poll(ctx context.Context, e *remote, poll endpoint.Poll) {
	limited, cancel := context.WithTimeout(quota.With(ctx, quota.Heads), chain.SilenceLimit)
	defer cancel()
	settle := e.beginPoll(poll.Repeats)
	header, err := c.askHead(limited, e, poll.Identify)
	settle(err == nil)
	defer c.tryArray(ctx, e, limited.Err() != nil)
	var before, after error
	c.update(func(now time.Time) {
		if c.set.Polled(e.Endpoint, poll, header, resultOf(ctx, err), now, failpoint.Wall()) && e.unsubscribe != nil {
			e.unsubscribe()
		}
		if !e.Reachable() {
			after = err
		}
		before, e.trouble = e.trouble, after
	})
	switch {
	case ctx.Err() != nil:
	case errors.Is(after, errWrongChain) && !errors.Is(before, errWrongChain):
		e.log.Error("RPC endpoint will not be used", "error", after)
	case after != nil && before == nil:
		e.log.Warn("RPC endpoint is unreachable", "error", after)
	case after == nil && before != nil:
		e.log.Info("RPC endpoint is reachable")
	}
}

func (c *Client) askHead(ctx context.Context, e *remote, identify bool) (header endpoint.Header, err error) {
	id, calls := c.profile().ID, 1
	if identify {
		calls++
	}
	err = c.exchange(ctx, e, batch{
		size:   calls,
		sure:   true,
		header: true,
		write: func(r *request, i int) {
			if i < calls-1 {
				r.method("eth_chainId")
			} else {
				r.head()
			}
		},
		read: decoding(func(d *decoder, i int, result *fastjson.Value) {
			if i < calls-1 {
				id = d.uint64(result)
			} else {
				header = d.checkedHeader(result)
			}
		}),
	})
	if err == nil && id != c.profile().ID {
		err = fmt.Errorf("%w: its chain ID is %d, not %d", errWrongChain, id, c.profile().ID)
	}
	return header, err
}

func (r *request) head() { r.method("eth_getBlockByNumber").text(`"latest",false`) }

// keepExamining tests an endpoint whenever that is due.
func (c *Client) keepExamining(ctx context.Context, e *remote) {
	for ctx.Err() == nil {
		var exam *endpoint.Exam
		wait := time.Hour
		c.locked(func(now time.Time) {
			if at, wanted := c.set.NextExam(e.Endpoint); wanted && now.Before(at) {
				wait = at.Sub(now)
			} else if wanted {
				exam = c.set.BeginExam(e.Endpoint, now)
			}
		})
		if exam == nil {
			sleep(ctx, wait, e.examMoved)
			continue
		}
		found := c.examine(ctx, e, exam)
		c.update(func(now time.Time) { c.set.Examined(e.Endpoint, exam, found, now) })
	}
}

func (c *Client) examine(ctx context.Context, e *remote, exam *endpoint.Exam) (found endpoint.Findings) {
	limited, cancel := context.WithTimeout(quota.With(ctx, quota.Heads), chain.SilenceLimit/2)
	defer cancel()
	var asks sync.WaitGroup
	asks.Go(func() {
		_, err := c.query(limited, e, exam.Head, nil, everyCanary)
		found.Canaries = resultOf(ctx, err)
	})
	if exam.Name {
		asks.Go(func() { found.Named, found.MinesOnDemand = c.askName(limited, e) })
	}
	if exam.Receipts != 0 {
		asks.Go(func() {
			_, err := scanner{Client: c, e: e}.blocks(limited, exam.Receipts, 1, true)
			found.NoReceipts = err != nil && !errors.Is(err, errRateLimited)
		})
	}
	blocks, errs := make([]order.BlockRef, len(exam.Numbers)), make([]error, len(exam.Numbers))
	for i, number := range exam.Numbers {
		asks.Go(func() { blocks[i], errs[i] = c.blockNumbered(limited, e, number) })
	}
	asks.Wait()
	if !slices.ContainsFunc(errs, func(err error) bool { return !responded(err) }) {
		found.Blocks = blocks
	}
	return found
}

// askName finds out whether the endpoint is a development node, which mines on demand whatever its chain ID.
func (c *Client) askName(ctx context.Context, e *remote) (answered, minesOnDemand bool) {
	name, err := fetchFrom(ctx, c, e, false, func(r *request) { r.method("web3_clientVersion") },
		func(_ *decoder, v *fastjson.Value) string { return strings.ToLower(string(v.GetStringBytes())) })
	return responded(err), strings.HasPrefix(name, "anvil") || strings.HasPrefix(name, "hardhat")
}

func (c *Client) keepSubscribed(ctx context.Context, e *remote) {
	for wait := minResubscribe; ; wait = min(2*wait, maxResubscribe) {
		err := c.subscribe(ctx, e)
		c.locked(func(time.Time) {
			if e.unsubscribe != nil || !e.Reachable() {
				wait = min(wait, time.Second) // The long waits are for endpoints that have no WebSocket.
			}
			e.unsubscribe = nil
			c.set.Subscribed(e.Endpoint, false)
		})
		e.log.Debug("no newHeads subscription, so polling", "error", err)
		if !sleep(ctx, wait, nil) {
			return
		}
	}
}

// subscribe reports an endpoint's new heads until the connection fails or is found silent.
func (c *Client) subscribe(ctx context.Context, e *remote) error {
	conn, err := e.dial(ctx)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = conn.Close() })

	var s scratch
	handshake := time.AfterFunc(dialTimeout, cancel)
	defer handshake.Stop()
	// The socket's URL is a guess, and may lead to another node.
	id, err := e.ask(conn, &s, `"eth_chainId","params":[]`)
	if err != nil {
		return err
	}
	if new(decoder).uint64(id) != c.profile().ID {
		return errWrongChain
	}
	if _, err := e.ask(conn, &s, `"eth_subscribe","params":["newHeads"]`); err != nil {
		return err
	}
	handshake.Stop()
	c.locked(func(time.Time) {
		e.unsubscribe = cancel
		c.set.Subscribed(e.Endpoint, true)
	})

	for {
		message, err := e.receive(conn, &s)
		if err != nil {
			return err
		}
		var d decoder
		header := d.checkedHeader(message.Get("params", "result"))
		if d.err != nil {
			return d.err
		}
		c.update(func(now time.Time) { c.set.Pushed(e.Endpoint, header, now, failpoint.Wall()) })
	}
}

// ask makes one call on a socket that has no subscription yet.
func (e *remote) ask(conn *websocket.Conn, s *scratch, call string) (*fastjson.Value, error) {
	if err := conn.WriteMessage(websocket.TextMessage, []byte(`{"jsonrpc":"2.0","id":1,"method":`+call+`}`)); err != nil {
		return nil, e.hide(err)
	}
	reply, err := e.receive(conn, s)
	if err != nil {
		return nil, err
	}
	if field := reply.Get("error"); !isNull(field) {
		return nil, newRefusal(field, e.redact)
	}
	return reply.Get("result"), nil
}

func (e *remote) receive(conn *websocket.Conn, s *scratch) (*fastjson.Value, error) {
	s.reply.Reset()
	if err := e.readMessage(conn, &s.reply, maxReply); err != nil {
		return nil, err
	}
	return s.parse(s.reply.Bytes())
}
