package ethrpc

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/gorilla/websocket"
	"github.com/valyala/fastjson"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/chain/agree"
	"github.com/kestrel-perps/kestrel/internal/node/failpoint"
)

const (
	// minPollGap bounds the polls that nudges can cause.
	minPollGap = 20 * time.Millisecond
	// maxPollGap is how often an endpoint with a live subscription has its chain ID and speed checked.
	maxPollGap = 5 * time.Second
	// maxMissedHeads is how many new heads polls may find before the subscription counts as silent.
	maxMissedHeads = 3
	minResubscribe = 100 * time.Millisecond
	maxResubscribe = 30 * time.Second
)

// feed is the state of an endpoint's newHeads subscription.
type feed struct {
	// unsubscribe is nil while there is no subscription.
	unsubscribe func()
	pushed      time.Time
	// missed counts the new heads that polls have found since the last push.
	missed   int
	lastPoll time.Time
}

// keepPolling polls whenever the subscription cannot be relied on, and when nudged.
func (c *Client) keepPolling(ctx context.Context, e *endpoint) {
	for {
		c.poll(ctx, e)
		if !sleep(ctx, minPollGap, nil) {
			return
		}
		for nudged := false; ; {
			wait := time.Until(c.nextPoll(e, nudged))
			if wait <= 0 {
				break
			}
			select {
			case <-ctx.Done():
				return
			case <-e.nudges:
				nudged = true
			case <-time.After(wait):
			}
		}
	}
}

func (c *Client) nextPoll(e *endpoint, nudged bool) time.Time {
	c.mu.Lock()
	defer c.mu.Unlock()
	gap := min(c.profile().BlockTime/5, time.Second)
	switch {
	case errors.Is(e.trouble, errWrongChain):
		gap = time.Second
	case nudged:
		gap = 0
	case !e.reachable:
		gap = minPenalty / 2
	case e.unsubscribe == nil || e.missed > 0:
	case c.profile().EmptyBlocks:
		overdue := e.pushed.Add(c.profile().BlockTime * 3 / 2)
		gap = min(max(gap, overdue.Sub(e.lastPoll)), maxPollGap)
	default:
		gap = time.Second
	}
	if e.penalised && e.reachable {
		gap = min(gap, max(minPenalty/2, e.penaltyEnd.Sub(e.lastPoll)))
	}
	return e.lastPoll.Add(max(gap, e.backoffEnd.Sub(e.lastPoll)))
}

// poll asks for the chain ID and the head. It alone decides whether an endpoint is reachable, and
// whether a penalised one is preferred again.
func (c *Client) poll(ctx context.Context, e *endpoint) {
	c.mu.Lock()
	prompt, timeout := 2*c.promptness(), agree.SilenceLimit
	if e.reachable {
		timeout = max(time.Second, 8*e.roundTrip)
	}
	c.mu.Unlock()

	began := time.Now()
	overdue := time.AfterFunc(prompt, func() {
		c.update(func(now time.Time) {
			if e.polled && e.answered.Before(began) {
				e.penalise(now)
			}
		})
	})
	limited, cancel := context.WithTimeout(ctx, timeout)
	head, intact, err := c.askHead(limited, e)
	cancel()
	wasPrompt := overdue.Stop()
	if ctx.Err() != nil {
		return
	}

	var before, after error
	c.update(func(now time.Time) {
		before = e.trouble
		if err == nil {
			c.pollAnswered(e, head, intact, began, now, wasPrompt)
		} else {
			e.pollFailed(err, began, now)
		}
		e.polled, e.lastPoll, after = true, now, e.trouble
	})
	switch {
	case errors.Is(after, errWrongChain) && !errors.Is(before, errWrongChain):
		e.log.Error("RPC endpoint will not be used", "error", after)
	case after != nil && before == nil:
		e.log.Warn("RPC endpoint is unreachable", "error", after)
	case after == nil && before != nil:
		e.log.Info("RPC endpoint is reachable")
	}
}

func (c *Client) pollAnswered(e *endpoint, head chain.Head, intact bool, began, now time.Time, wasPrompt bool) {
	if !e.reachable {
		signal(e.doubts)
	}
	e.reachable, e.trouble, e.answered = !e.stopped, nil, now
	defer func() {
		if c.heads.leftBehind(&e.view, now) {
			e.record.Missed(agree.Heads, began, now)
		} else {
			c.panel.Answered(&e.record, now)
		}
	}()
	e.roundTrip = smooth(e.roundTrip, now.Sub(began))
	c.firstAnswer = cmp.Or(c.firstAnswer, now)
	if wasPrompt {
		e.pass(now)
	} else if e.polled {
		e.penalise(now)
	}
	if e.pushed.After(began) && head.Number <= e.last.Number {
		return // The subscription's news is newer.
	}
	if e.intact = intact; c.heads.report(&e.view, head, now, failpoint.Wall()) && e.unsubscribe != nil {
		if e.missed++; e.missed >= maxMissedHeads {
			e.unsubscribe()
		}
	}
}

func (e *endpoint) pollFailed(err error, began, now time.Time) {
	e.fail(err, now)
	defer func(asked time.Time) {
		if errors.Is(err, errRateLimited) {
			e.record.Heard(agree.Heads, now)
		} else if !e.reachable {
			e.record.Missed(agree.Heads, asked, now)
		}
	}(began)
	// An endpoint that answers other requests is busy or rationed, not gone.
	if errors.Is(err, errRateLimited) || errors.Is(err, errMalformed) || responded(err) {
		began = began.Add(-maxBackoff)
	}
	if errors.Is(err, errWrongChain) || e.answered.Before(began) {
		e.reachable, e.trouble = false, err
	}
}

func (c *Client) askHead(ctx context.Context, e *endpoint) (head chain.Head, intact bool, err error) {
	var id uint64
	err = c.exchange(ctx, e, batch{
		size: 2,
		write: func(r *request, i int) {
			if i == 0 {
				r.method("eth_chainId")
			} else {
				r.method("eth_getBlockByNumber").text(`"latest",false`)
			}
		},
		read: decoding(func(d *decoder, i int, result *fastjson.Value) {
			if i == 0 {
				id = d.uint64(result)
			} else {
				head, intact = d.header(result), hashesRight(result)
			}
		}),
	})
	if err == nil && id != c.profile().ID {
		err = fmt.Errorf("%w: its chain ID is %d, not %d", errWrongChain, id, c.profile().ID)
	}
	return head, intact, err
}

func (c *Client) keepSubscribed(ctx context.Context, e *endpoint) {
	for wait := minResubscribe; ; wait = min(2*wait, maxResubscribe) {
		began := time.Now()
		err := c.subscribe(ctx, e)
		c.mu.Lock()
		e.unsubscribe = nil
		if e.pushed.After(began) || !e.reachable {
			wait = min(wait, time.Second) // The long waits are for endpoints that have no WebSocket.
		}
		c.mu.Unlock()
		signal(e.nudges)
		e.log.Debug("no newHeads subscription, so polling", "error", err)
		if !sleep(ctx, wait, nil) {
			return
		}
	}
}

// subscribe reports an endpoint's new heads until the connection fails or is found silent.
func (c *Client) subscribe(ctx context.Context, e *endpoint) error {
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
	c.update(func(time.Time) { e.unsubscribe, e.missed = cancel, 0 })
	signal(e.nudges) // A block may have come between the last poll and the subscription.

	for {
		message, err := e.receive(conn, &s)
		if err != nil {
			return err
		}
		var d decoder
		header := message.Get("params", "result")
		head, intact := d.header(header), hashesRight(header)
		if d.err != nil {
			return d.err
		}
		c.update(func(now time.Time) {
			e.pushed, e.missed, e.intact = now, 0, intact
			c.heads.report(&e.view, head, now, failpoint.Wall())
		})
	}
}

// ask makes one call on a socket that has no subscription yet.
func (e *endpoint) ask(conn *websocket.Conn, s *scratch, call string) (*fastjson.Value, error) {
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

func (e *endpoint) receive(conn *websocket.Conn, s *scratch) (*fastjson.Value, error) {
	s.reply.Reset()
	if err := e.readMessage(conn, &s.reply); err != nil {
		return nil, err
	}
	return s.parse()
}
