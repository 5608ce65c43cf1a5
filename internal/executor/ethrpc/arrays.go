package ethrpc

import (
	"context"
	"sync/atomic"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/chain/quota"
)

// Over HTTP every request is answered. A socket may ignore an array, so it gets single calls until it has answered one.
type arrayProof struct{ answered, trying atomic.Bool }

func (t *transport) answersArrays() bool { return t.httpURL != "" || t.arrays.answered.Load() }

// tryArray follows each poll, and sends an array for which nothing waits. A poll that met silence may have been an ignored one.
func (c *Client) tryArray(ctx context.Context, e *remote, afterSilence bool) {
	if afterSilence {
		e.arrays.answered.Store(false)
	}
	if e.answersArrays() || e.arrays.trying.Swap(true) {
		return
	}
	defer e.arrays.trying.Store(false)
	ctx, cancel := context.WithTimeout(quota.With(ctx, quota.Heads), chain.SilenceLimit)
	defer cancel()
	c.postArray(ctx, e)
}

func (c *Client) postArray(ctx context.Context, e *remote) {
	_, _, _ = c.post(ctx, e, soundingOf(1, 0), []int{0}, false) // It notes any answer, even a refusal.
}
