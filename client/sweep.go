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
	for round, wrote := 0, false; ; round, wrote = round+1, true {
		at, err := read[Position](ctx, c, request{path: "/v1/position?partial=true&prefix=" + url.QueryEscape(prefix) + "&" + within(round), patience: bulkPatience})
		if err == nil {
			var changed bool
			changed, err = c.cancelAt(ctx, prefix, at.Position, &total)
			wrote = wrote || changed
		}
		switch {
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

// cancelAt goes through the orders of a position step by step, so that no try takes long however many there are.
func (c *Client) cancelAt(ctx context.Context, prefix, position string, total *CancelSummary) (wrote bool, err error) {
	if position == "" {
		return false, errors.New("the reply holds no position")
	}
	total.MayExecute = 0 // Signed orders stay open, so each position counts them again.
	for ; position != ""; wrote = true {
		var part CancelSummary
		end := c.ask(ctx, http.MethodPost, "/v1/orders/cancel", CancelInput{Prefix: prefix, Position: position, Stepwise: true})
		if err := end.decode(&part); err != nil {
			return wrote || end.unsure, err
		}
		total.Cancelled += part.Cancelled
		total.MayExecute += part.MayExecute
		total.Confirmed += part.Confirmed
		position = part.Next
	}
	return true, nil
}

// everyShardPatience is how long the shards that answer are kept waiting for the others, at first.
const everyShardPatience = 500 * time.Millisecond

// within is the query for that. It grows, so that a shard which is only slow is not left out for ever.
func within(round int) string { return "within=" + (everyShardPatience << min(round, 2)).String() }
