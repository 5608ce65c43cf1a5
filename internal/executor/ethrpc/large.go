package ethrpc

import (
	"context"
	"errors"

	"github.com/ethereum/go-ethereum/common"
	"github.com/valyala/fastjson"

	"github.com/kestrel-perps/kestrel/internal/chain"
)

// A client chooses what a condition calls, and so how much it returns. Hundreds of requests may be in flight, so each
// may bring only a modest reply. One that brings more is made again, when it has one of a few turns.

const (
	// modestReply holds a thousand results of a few words each.
	modestReply = 512 << 10
	// largeReply holds, in hex, the last word that a condition can name.
	largeReply = 8 << 20
	// maxLarge is how many large replies are read from one endpoint at once.
	maxLarge = 4
)

// postInTurn is post, and repeats in its turn a request whose reply was more than modest.
func (c *Client) postInTurn(ctx context.Context, e *remote, b batch, calls []int, bare bool) (count int, rationed []int, err error) {
	if count, rationed, err = c.post(ctx, e, b, calls, bare); b.most != modestReply || !errors.Is(err, errReplyLimit) {
		return count, rationed, err
	}
	select {
	case e.large <- struct{}{}:
		defer func() { <-e.large }()
	case <-ctx.Done():
		return count, nil, ctx.Err()
	}
	b.bulky, b.most = true, largeReply
	return c.post(ctx, e, b, calls, bare)
}

// window decodes the part of a call's result that a query keeps.
func (d *decoder) window(result *fastjson.Value, q *chain.Query) []byte {
	const wordDigits = 2 * common.HashLength
	digits := d.digits(result)
	if q.Code != nil || q.Carrier { // That is Kestrel's own, and bounds what it returns.
		return d.decode(digits)
	}
	digits = digits[min(int(q.FirstWord)*wordDigits, len(digits)):]
	return d.decode(digits[:min(chain.WindowWords*wordDigits, len(digits))])
}
