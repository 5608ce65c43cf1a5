package client

import (
	"context"
	"errors"
	"net/http"
	"net/url"
	"time"
)

// CancelPrefix cancels every open order whose key starts with prefix, which must not be empty.
// No try of it, however late, reaches an order that is submitted after it has returned.
// During a recovery the error is ErrUnknown, since the stores may lack some of the orders.
func (c *Client) CancelPrefix(ctx context.Context, prefix string) (*CancelSummary, error) {
	var total CancelSummary
	for wrote := false; ; wrote = true {
		at, err := read[Position](ctx, c, request{path: "/v1/position?partial=true&prefix=" + url.QueryEscape(prefix), patience: bulkPatience})
		if err == nil && at.Position == "" {
			err = errors.New("the reply holds no position")
		}
		if err == nil {
			var part CancelSummary
			end := c.ask(ctx, http.MethodPost, "/v1/orders/cancel", CancelInput{Prefix: prefix, Position: at.Position})
			err = end.decode(&part)
			wrote = wrote || end.unsure
			// Signed orders stay open, so each round counts them again.
			total = CancelSummary{total.Cancelled + part.Cancelled, part.MayExecute, total.Confirmed + part.Confirmed}
		}
		switch {
		case knowsNoPosition(err):
			return c.cancelListed(ctx, prefix, wrote)
		case err != nil:
			return nil, verdict(err, wrote)
		case !at.Partial:
			return &total, nil
		}
		select { // The other shards' orders are cancelled, and one that is down gets its turn when it is back.
		case <-time.After(maxPause):
		case <-ctx.Done():
		}
	}
}

// knowsNoPosition reports whether the answer came from an executor or a store of version 4, or from a gateway that does not pass that call on.
func knowsNoPosition(err error) bool {
	p, ok := err.(*Problem) //nolint:errorlint // A wrapped problem is an earlier try's.
	return ok && (p.Status == http.StatusNotFound || p.Code == CodeNeedsUpgrade || p.Code == CodeUnknownField)
}

// cancelListed is slower than a position, and as safe: a late try names only a key that was open during the call.
func (c *Client) cancelListed(ctx context.Context, prefix string, wrote bool) (*CancelSummary, error) {
	recovery, err := c.Recovery(ctx)
	if err != nil {
		return nil, verdict(err, wrote)
	}
	var keys []string
	for order, err := range c.Orders(ctx, prefix) {
		if err != nil {
			return nil, verdict(err, wrote)
		}
		keys = append(keys, FirstKey(order.Key))
	}
	results, err := c.cancelAll(ctx, keys)
	if err != nil {
		return nil, verdict(errors.New(err.Error()), true) // One key's verdict is not the call's.
	}
	if len(recovery.Shards) > 0 {
		return nil, verdict(NewProblem(CodeRecovering, "a replay may bring back orders under the prefix; cancel it again once every replay has returned"), true)
	}
	var summary CancelSummary
	for _, result := range results {
		switch result.Status {
		case http.StatusOK:
			summary.Cancelled++
		case http.StatusAccepted:
			summary.MayExecute++
		default:
			summary.Confirmed++
		}
	}
	return &summary, nil
}
