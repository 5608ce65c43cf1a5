package ethrpc

import (
	"context"
	"errors"
	"strings"
	"time"

	"github.com/valyala/fastjson"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/chain/quota"
)

// A limit on batches may show as anything: an error for each call, silence, or a cut connection. So may an outage, or calls that are
// at fault themselves. So after such a failure the endpoint is sounded with as many calls and bytes of a kind that cannot fail,
// and those are halved until they pass. See journal/halving.md.

const (
	// soundingPatience is how long a request may go unanswered before its size is blamed.
	soundingPatience = time.Second
	// The next sounding waits for soundingRest, or for soundRest if this one has passed whole.
	soundingRest, soundRest = time.Second, 10 * time.Second
)

// sounding is an endpoint's last. It is guarded by the client's lock.
type sounding struct {
	running   bool
	restUntil time.Time
}

// soundingOf returns a batch of calls that cannot fail, and that take about so many bytes in all.
func soundingOf(calls, bytes int) batch {
	const bareCall = len(`{"jsonrpc":"2.0","id":1,"method":"eth_chainId","params":[]},`)
	padding := strings.Repeat(" ", max(bytes/calls-bareCall, 0))
	return batch{
		size: calls, sounds: true,
		write: func(r *request, _ int) { r.method("eth_chainId").text(padding) },
		read:  decoding(func(*decoder, int, *fastjson.Value) {}),
	}
}

// mayBeForSize reports whether a request's size could explain how it ended. unexplained counts its calls that got neither
// a result nor a refusal that is plainly their own.
func mayBeForSize(ctx context.Context, err error, unexplained int, took time.Duration) bool {
	abandoned := ctx.Err() != nil && took < soundingPatience
	return unexplained > 1 && !abandoned && !errors.Is(err, errRateLimited) && !errors.Is(err, errTooLarge)
}

// isOwn reports whether a refusal shows that a node has looked at the call.
func (r *refusal) isOwn() bool {
	return r.reverted() || r.outOfGas() || r.lacksBlock() || r.class() != chain.Unanswered
}

// sound begins to find out whether a request has failed for its size, unless that is known or being done. It runs under the lock.
func (c *Client) sound(e *remote, kind quota.Kind, calls, bytes int, began, now time.Time) {
	if e.spawn == nil || e.sounding.running || now.Before(e.sounding.restUntil) || e.Budget.Calls.Took(calls, began) || calls > e.Budget.Batch(calls, now) {
		return
	}
	e.sounding.running = true
	e.spawn(func(ctx context.Context) {
		ctx, began := quota.With(ctx, kind), time.Now()
		if c.exchange(ctx, e, soundingOf(1, 0)) == nil { // Otherwise it is an outage.
			_ = c.exchange(ctx, e, soundingOf(calls, bytes)) // It learns any limit.
		}
		c.locked(func(now time.Time) {
			e.sounding = sounding{restUntil: now.Add(soundingRest)}
			if e.Budget.Calls.Took(calls, began) {
				e.sounding.restUntil = now.Add(soundRest)
			}
		})
	})
}
