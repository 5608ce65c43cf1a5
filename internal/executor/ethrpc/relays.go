package ethrpc

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/valyala/fastjson"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/chain/endpoint"
	"github.com/kestrel-perps/kestrel/internal/chain/quota"
)

// SetRelays changes the endpoints that only take transactions. Their places begin at first. One that keeps its URL and its place
// keeps all that is known of it.
func (c *Client) SetRelays(first int, urls []string) {
	c.locked(func(time.Time) {
		kept := map[int]*remote{}
		for _, e := range c.relayRemotes {
			if i := slices.Index(urls, e.url); i >= 0 && first+i == e.Place {
				kept[i] = e
			} else {
				c.retire(e)
			}
		}
		c.relayRemotes = nil
		var relays []*endpoint.Endpoint
		for i, url := range urls {
			e := kept[i]
			if e == nil {
				if e = c.enlist(first+i, fmt.Sprint("relay-", i), url, c.watchRelay); e == nil {
					continue
				}
				e.isRelay = true
			}
			c.relayRemotes, relays = append(c.relayRemotes, e), append(relays, e.Endpoint)
		}
		c.relays.Configure(*c.profile(), relays)
		c.hasRelays.Store(len(urls) > 0)
	})
}

// HasRelays reports whether any are listed.
func (c *Client) HasRelays() bool { return c.hasRelays.Load() }

// RelayPace returns how many sends a second the lowest of their quotas takes, or zero if none is known.
func (c *Client) RelayPace() (pace float64) {
	c.locked(func(time.Time) { pace = c.relays.Pace() })
	return pace
}

// HasSpareRelay reports whether one relay can take over from another.
func (c *Client) HasSpareRelay() (has bool) {
	c.locked(func(time.Time) { has = c.relays.HasSpare() })
	return has
}

func (c *Client) watchRelay(e *remote) {
	e.spawn(func(ctx context.Context) {
		defer e.closeIdle()
		for wait := time.Duration(0); sleep(ctx, wait, nil); {
			began := time.Now()
			result := resultOf(ctx, c.pollRelay(ctx, e))
			c.locked(func(now time.Time) {
				c.relays.Polled(e.Endpoint, result, began, now)
				e.spawn(func(ctx context.Context) { c.tryArray(ctx, e, now.Sub(began) >= endpoint.RelayPollPeriod) })
				setFlag(e.metrics.up, result <= endpoint.Limited)
				setFlag(e.metrics.well, c.relays.Set.Well(e.Endpoint, now))
			})
			wait = endpoint.RelayPollPeriod - time.Since(began)
		}
	})
}

// pollRelay asks for the chain ID, which a relay may refuse to give.
func (c *Client) pollRelay(ctx context.Context, e *remote) error {
	ctx, cancel := context.WithTimeout(quota.With(ctx, quota.Send), endpoint.RelayPollPeriod)
	defer cancel()
	id := c.profile().ID
	err := c.exchange(ctx, e, batch{
		size: 1, sure: true,
		write: func(r *request, _ int) { r.method("eth_chainId") },
		read:  decoding(func(d *decoder, _ int, result *fastjson.Value) { id = d.uint64(result) }),
	})
	switch {
	case err == nil && id != c.profile().ID:
		return errWrongChain
	case responded(err) || forbidden(err):
		return nil
	}
	return err
}

// Relay is Send, to the relays and never to another endpoint. With no transactions, Refused means that one is there, and gives no nonce.
func (c *Client) Relay(ctx context.Context, signer common.Address, raws [][]byte, retry bool) chain.Sent {
	return c.sendBy(ctx, c.relays.Set, c.relayTo, signer, raws, retry)
}

func (c *Client) relayTo(ctx context.Context, e *remote, signer common.Address, raws [][]byte, sent *chain.Sent) error {
	began := time.Now()
	var send endpoint.RelaySend
	c.locked(func(time.Time) { send = c.relays.Begin(e.Endpoint, raws) })
	err := c.offer(ctx, e, signer, raws, sent, false)
	if len(raws) == 0 {
		sent.Refused = !sent.HasPending && (responded(err) || forbidden(err))
		return err
	}
	c.locked(func(now time.Time) {
		send.End(sent.Classes, responded(err))
		if sent.Classes[0] != chain.Unanswered || !errors.Is(err, errRateLimited) || !e.Budget.OnlyRations(now) {
			c.relays.Took(e.Endpoint, sent.Classes[:len(raws)], began, now)
		}
	})
	return err
}

// Withdraw gives no-ops to every relay, since any may hold the calls that they replace. It reports whether all have answered for each.
func (c *Client) Withdraw(ctx context.Context, signer common.Address, raws [][]byte) (everywhere bool) {
	var relays []*remote
	c.locked(func(time.Time) {
		relays = c.relayRemotes
		c.relays.Withdrawn(signer)
	})
	var sends sync.WaitGroup
	var missed atomic.Bool
	for _, e := range relays {
		sends.Go(func() {
			sent := chain.Sent{Classes: make([]chain.Class, len(raws))}
			if c.offer(ctx, e, signer, raws, &sent, false) != nil || slices.Contains(sent.Classes, chain.Unanswered) {
				missed.Store(true)
			}
		})
	}
	sends.Wait()
	return len(relays) > 0 && !missed.Load()
}

// TryRelay says whether a relay answers. It sends one byte that is no transaction, which any relay that takes the URL's key must refuse in words.
func TryRelay(ctx context.Context, profile chain.Profile, url string) Finding {
	ctx, cancel := context.WithTimeout(ctx, 2*endpoint.RelayPollPeriod)
	defer cancel()
	c := New(profile, nil, slog.New(slog.DiscardHandler), nil, nil)
	e := c.enlist(0, "", url, nil)
	if e == nil {
		return Finding{Prevents, "sends", "its URL cannot be read"}
	}
	defer e.closeIdle()
	err := c.pollRelay(ctx, e)
	if err == nil {
		err = c.offer(ctx, e, keyless, [][]byte{{0}}, &chain.Sent{Classes: make([]chain.Class, 1)}, false)
	}
	return graded("sends", responded(err), Prevents, "it answers eth_sendRawTransaction", fmt.Sprintf("%v; it gets no call mined", err))
}
