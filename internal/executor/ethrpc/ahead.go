package ethrpc

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/contracts"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// A call at a later time goes as eth_call with a block override, beside a call that shows whether the endpoint obeyed.
// One that did not gives it no answer. See journal/bug-441-prices-without-simulations.md.

var errNoTimeOverride = errors.New("the RPC endpoint does not obey " + chain.TimeOverride)

// timeEcho returns its block's timestamp. A test assembles it.
var timeEcho = common.FromHex("4260005260206000f3")

func isAhead(q *chain.Query) bool { return q.Time != 0 }

// timed writes a call that runs at q.Time.
func (r *request) timed(q *chain.Query, at order.BlockRef) {
	r.method("eth_call").call(q).pin(at.Hash)
	r.text(",{").hex(q.From[:]).text(`:{"balance":` + ampleFunds + "}")
	if q.Code != nil {
		r.text(",").hex(q.Call.To[:]).text(`:{"code":`).hex(q.Code).text(`,"balance":` + ampleFunds + "}")
	}
	r.text(`},{"time":`).quantity(q.Time).text("}")
}

func echoOf(from common.Address, timestamp uint64) *chain.Query {
	return &chain.Query{Kind: chain.Call, From: from, Call: order.Call{To: contracts.LensAddress}, Code: timeEcho, Time: timestamp}
}

func echoes(a *chain.Answer, timestamp uint64) bool {
	return a.Status == chain.Answered && common.BytesToHash(a.Data) == uint256.NewInt(timestamp).Bytes32()
}

// queryAhead is queryWithAnyTip, but believes a call at a later time only if the endpoint has obeyed the override.
func (c *Client) queryAhead(ctx context.Context, e *remote, at order.BlockRef, queries []*chain.Query, canaries []canary) ([]chain.Answer, error) {
	first := slices.IndexFunc(queries, isAhead)
	if first < 0 {
		return c.queryWithAnyTip(ctx, e, at, queries, canaries)
	}
	echo, began := echoOf(queries[first].From, queries[first].Time), time.Now()
	answers, err := c.queryWithAnyTip(ctx, e, at, append(slices.Clip(queries), echo), canaries)
	answers, echoed := answers[:len(queries)], &answers[len(queries)]
	obeyed := echoes(echoed, echo.Time)
	// A gateway may fail a whole request for the override, in any way. So any failure counts toward the warning, but for these.
	excused := errors.Is(err, errRateLimited) || errors.Is(err, errNoBlock) || errors.Is(ctx.Err(), context.Canceled)
	if obeyed || !excused {
		c.locked(func(now time.Time) { e.NoteTimeOverride(obeyed, began, now) })
	}
	var lack chain.Answer
	if echoed.Status != chain.Unknown || echoed.Detail != "" && !excused {
		lack = chain.Answer{Limit: chain.NoMethod, Detail: errNoTimeOverride.Error()}
	}
	for i, q := range queries {
		if isAhead(q) && !obeyed {
			answers[i] = lack
		}
	}
	return answers, err
}

// TryTimeOverride finds whether an endpoint runs a call at a later time.
func TryTimeOverride(ctx context.Context, profile chain.Profile, url string) error {
	ctx, cancel := context.WithTimeout(ctx, chain.SilenceLimit)
	defer cancel()
	c := New(profile, []string{url}, slog.New(slog.DiscardHandler), nil, nil)
	if len(c.remotes) == 0 {
		return errors.New("its URL cannot be read")
	}
	e := c.remotes[0]
	defer e.closeIdle()
	head, err := c.askHead(ctx, e, true)
	if err != nil {
		return err
	}
	echo := echoOf(keyless, profile.NextTime(head.Time)+1)
	answers, err := c.query(ctx, e, head.BlockRef, []*chain.Query{echo}, nil)
	if echoes(&answers[0], echo.Time) {
		return nil
	}
	return fmt.Errorf("it has not obeyed %s: %w", chain.TimeOverride, cmp.Or(err, errors.New("the call found another time")))
}
