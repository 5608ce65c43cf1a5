package ethrpc

import (
	"context"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/valyala/fastjson"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/node/failpoint"
	"github.com/kestrel-perps/kestrel/internal/order"
)

const (
	// maxOvertaken is how many retries in a row move a signer off an endpoint that is otherwise well.
	maxOvertaken = 3
	// retryCost and retryBurst are the budget for repeated sends.
	retryCost, retryBurst = 4, 32
)

// route is where a signer's transactions go. They keep to one endpoint, because a pool that gets
// them out of order drops those behind a gap.
type route struct {
	home, last *endpoint
	// overtaken counts the retries since home last answered a send.
	overtaken int
}

// Send sends one signer's transactions in order, then reads its pending nonce from the same
// endpoint. It moves to another endpoint if one fails, but waits for one that hangs: the caller
// repeats a slow send with retry set, which goes elsewhere. After too many of those, a retry only reads
// the nonce, which shows what is left to send.
func (c *Client) Send(ctx context.Context, signer common.Address, raws [][]byte, retry bool) chain.Sent {
	sent := chain.Sent{Classes: make([]chain.Class, len(raws))}
	if !c.maySend(retry, len(raws)) {
		raws = nil
	}
	var tried []*endpoint
	for ctx.Err() == nil {
		e := c.pickRoute(signer, retry, tried)
		if e == nil {
			break
		}
		tried = append(tried, e)
		began := time.Now()
		err := c.sendTo(ctx, e, signer, raws, &sent)
		if responded(err) || time.Since(began) < c.hedgeDelay(job{}) {
			c.record(ctx, e, err)
		} else {
			signal(e.nudges) // One send that hung says little of the endpoint. A poll decides.
		}
		if responded(err) {
			c.delivered(signer, e, len(raws))
			break
		}
	}
	return sent
}

func (c *Client) maySend(retry bool, count int) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case count == 0:
	case retry:
		return c.retries.spend()
	default:
		c.retries.earn()
	}
	return true
}

func (c *Client) sendTo(ctx context.Context, e *endpoint, signer common.Address, raws [][]byte, sent *chain.Sent) error {
	if len(raws) > 0 {
		failpoint.Reach(failpoint.InBroadcast)
	}
	sent.Pending, sent.HasPending = 0, false
	return c.exchange(ctx, e, batch{
		size: len(raws) + 1,
		write: func(r *request, i int) {
			if i < len(raws) {
				r.method("eth_sendRawTransaction").hex(raws[i])
			} else {
				r.nonce(signer, "pending")
			}
		},
		read: func(i int, result *fastjson.Value, refused *refusal) error {
			var d decoder
			switch {
			case i < len(raws) && refused != nil:
				sent.Classes[i] = refused.class()
			case i < len(raws):
				if d.hash(result); d.err == nil {
					sent.Classes[i] = chain.Acknowledged
				}
			case refused == nil:
				sent.Pending = order.Nonce(d.uint64(result))
				sent.HasPending = d.err == nil
			}
			return d.err
		},
	})
}

// pickRoute returns the endpoint for a signer's next send, or nil if none is left to try.
func (c *Client) pickRoute(signer common.Address, retry bool, tried []*endpoint) *endpoint {
	c.mu.Lock()
	defer c.mu.Unlock()
	r := c.routes[signer]
	if r == nil {
		r = new(route)
		c.routes[signer] = r
	}
	untried := func(e *endpoint) bool { return !slices.Contains(tried, e) }
	e := c.best(untried)
	if e == nil {
		return nil
	}
	if home := c.best(func(e *endpoint) bool { return e == r.home }); home == nil || !home.preferred && e.preferred {
		r.home, r.overtaken = e, 0
	} else if untried(home) {
		e = home
	}
	if retry && len(tried) == 0 && r.last != nil {
		signal(r.last.nudges)
		if other := c.best(func(e *endpoint) bool { return e != r.last }); other != nil && (other.preferred || !r.last.preferred) {
			e = other
		}
		if r.overtaken++; r.overtaken >= maxOvertaken {
			r.home, r.overtaken = e, 0
		}
	}
	r.last = e
	return e
}

func (c *Client) delivered(signer common.Address, e *endpoint, count int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if r := c.routes[signer]; r.home == e && count > 0 {
		r.overtaken = 0
	}
}
