package ethrpc

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/valyala/fastjson"
	"golang.org/x/sync/errgroup"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/chain/endpoint"
	"github.com/kestrel-perps/kestrel/internal/node/failpoint"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// Send sends one signer's transactions in order, then reads its pending nonce from the same endpoint, if that counts
// them or there are none. What one endpoint fails at or has no budget for goes to the next, or else is Unanswered or Withheld. It
// waits for one that hangs: the caller repeats a slow send with retry set, which goes elsewhere. So does a nonce
// that an endpoint has been given before. With no transactions, an endpoint that refuses the pending nonce has failed.
func (c *Client) Send(ctx context.Context, signer common.Address, raws [][]byte, retry bool) chain.Sent {
	return c.sendBy(ctx, c.set, c.sendTo, signer, raws, retry)
}

// sender sends to one endpoint.
type sender func(ctx context.Context, e *remote, signer common.Address, raws [][]byte, sent *chain.Sent) error

func (c *Client) sendBy(ctx context.Context, set *endpoint.Set, sendTo sender, signer common.Address, raws [][]byte, retry bool) chain.Sent {
	sent := chain.Sent{Classes: make([]chain.Class, len(raws)), By: make([]chain.Witness, len(raws))}
	for tried, rest := []*endpoint.Endpoint{}, sent.Classes; ctx.Err() == nil; {
		var e *remote
		var count int
		nonces := endpoint.SpanOf(raws)
		c.locked(func(now time.Time) {
			switch e = c.remoteOf(set.Route(signer, nonces, retry, tried, now)); {
			case e == nil:
			case e.isRelay && sent.Withheld == len(raws) && !c.relays.MayOverflow(signer, nonces, tried, e.Endpoint, now):
				e = nil
			default:
				count = set.Allow(signer, e.Endpoint, len(raws), now)
				copy(sent.By[len(sent.By)-len(raws):], slices.Repeat([]chain.Witness{set.Witness(e.Endpoint)}, count))
			}
		})
		if e == nil {
			break
		}
		if len(tried) == 0 {
			sent.Withheld = len(raws)
		}
		tried = append(tried, e.Endpoint)
		if count == 0 && len(raws) > 0 {
			continue
		}
		part, left := chain.Sent{Classes: rest}, count
		err := sendTo(ctx, e, signer, raws[:count], &part)
		sent.Refused = sent.Refused || part.Refused && len(rest) == len(sent.Classes)
		sent.Pending, sent.HasPending = part.Pending, part.HasPending
		if !responded(err) {
			count = max(slices.Index(rest[:count], chain.Unanswered), 0)
		}
		if count < len(raws) {
			nonces = endpoint.SpanOf(raws[:count])
		}
		c.locked(func(now time.Time) {
			if part.Known {
				set.Known(signer)
			}
			set.Sent(signer, e.Endpoint, nonces, resultOf(ctx, err), now)
			if errors.Is(err, errRateLimited) && set.OnlyRations(now) {
				left = count
			}
		})
		sent.Withheld = min(sent.Withheld, len(raws)-left)
		if raws, rest = raws[count:], rest[count:]; responded(err) && len(raws) == 0 && (len(sent.Classes) > 0 || sent.HasPending) {
			break
		}
	}
	return sent
}

// Mined notes that a signer's nonces below next are in blocks, which shows whose sends get there.
func (c *Client) Mined(signer common.Address, next order.Nonce) {
	c.locked(func(now time.Time) {
		c.set.Mined(signer, next, now)
		c.relays.Set.Mined(signer, next, now)
	})
}

// Missed notes that a signer's next repeat may be its endpoint's fault.
func (c *Client) Missed(signer common.Address) {
	c.locked(func(time.Time) {
		c.set.Missed(signer)
		c.relays.Set.Missed(signer)
	})
}

func (c *Client) sendTo(ctx context.Context, e *remote, signer common.Address, raws [][]byte, sent *chain.Sent) error {
	return c.offer(ctx, e, signer, raws, sent, c.profile().PendingNonce)
}

func (c *Client) offer(ctx context.Context, e *remote, signer common.Address, raws [][]byte, sent *chain.Sent, readPending bool) error {
	if len(raws) > 0 {
		failpoint.Reach(failpoint.InBroadcast)
	}
	if !c.profile().HoldsSends() || len(raws) < 2 {
		return c.exchange(ctx, e, e.sendBatch(signer, raws, sent, readPending || len(raws) == 0))
	}
	// A sequencer may answer each send only once it is in a block, and run a batch's calls in turn. It
	// holds a nonce that comes early for long enough that requests side by side need not keep their order.
	var sends errgroup.Group
	out := make([]atomic.Bool, len(raws))
	for i := range out {
		out[i].Store(true)
	}
	for i := range raws {
		one := sent
		if i > 0 {
			one = &chain.Sent{Classes: sent.Classes[i:]}
		}
		sends.Go(func() error { return c.sendHeld(ctx, e, e.sendBatch(signer, raws[i:i+1], one, false), out[i:]) })
	}
	return sends.Wait()
}

// sendHeld repeats a send that meets a rate limit, while the sequencer holds later nonces for it. They have been paid for, and are
// dropped after a second. out says which have had no answer yet, from this one on.
func (c *Client) sendHeld(ctx context.Context, e *remote, send batch, out []atomic.Bool) error {
	const repeats, gap = 16, 50 * time.Millisecond
	for try := 0; ; try++ {
		out[0].Store(true)
		err := c.exchange(ctx, e, send)
		out[0].Store(false)
		send.repeat = true
		if asked, _ := errors.AsType[retryAfter](err); try == repeats || asked > 0 || !errors.Is(err, errRateLimited) || !sleep(ctx, gap, nil) {
			return err
		}
		awaited := false
		for i := range out {
			awaited = awaited || out[i].Load()
		}
		if !awaited {
			return err
		}
	}
}

func (e *remote) sendBatch(signer common.Address, raws [][]byte, sent *chain.Sent, readPending bool) batch {
	size := len(raws)
	if readPending {
		size++
	}
	return batch{
		size:  size,
		sends: len(raws) > 0,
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
				sent.Refused = sent.Refused || i == 0 && sent.Classes[0] == chain.Unanswered
				sent.Known = sent.Known || i == 0 && (sent.Classes[0] == chain.Acknowledged || sent.Classes[0] == chain.NonceLow)
			case i < len(raws) && e.isRelay && result != nil && isNull(result): // Its hash would prove no more.
				sent.Classes[i] = chain.Acknowledged
			case i < len(raws):
				d.hash(result)
				if d.err == nil {
					sent.Classes[i] = chain.Acknowledged
				}
			case refused == nil:
				sent.Pending = order.Nonce(d.uint64(result))
				sent.HasPending = d.err == nil
			}
			return d.err
		},
	}
}
