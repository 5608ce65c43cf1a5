package client

import (
	"context"
	"errors"
	"net/http"
	"net/url"
	"time"
)

// CancelPrefix cancels every open order whose key starts with prefix, which must not be empty.
// No try of it, however late, reaches an order that is submitted after it has returned, unless
// the cluster has nodes of version 4 and a shard that is down.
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

// knowsNoPosition reports whether the answer came from an executor or a store of version 4, or from a gateway that does not pass that call on.
func knowsNoPosition(err error) bool {
	p, ok := err.(*Problem) //nolint:errorlint // A wrapped problem is an earlier try's.
	return ok && (p.Status == http.StatusNotFound || p.Code == CodeNeedsUpgrade || p.Code == CodeUnknownField)
}

// everyShardPatience is how long the shards that answer are kept waiting for the others, at first.
const everyShardPatience = 500 * time.Millisecond

// within is the query for that. It grows, so that a shard which is only slow is not left out for ever.
func within(round int) string { return "within=" + (everyShardPatience << min(round, 2)).String() }

// cancelListed is slower than a position, and as safe: a late try names only a key that was open during the call.
func (c *Client) cancelListed(ctx context.Context, prefix string, wrote bool) (*CancelSummary, error) {
	asking, cancel := context.WithTimeout(ctx, 2*everyShardPatience)
	defer cancel()
	recovery, err := c.Recovery(asking)
	if err != nil { // Version 4 lists nothing while a shard is down, and that must not keep the other shards' orders live.
		summary, err := change[CancelSummary](ctx, c, http.MethodPost, "/v1/orders/cancel", CancelInput{Prefix: prefix})
		if err != nil && wrote {
			err = verdict(errors.New(err.Error()), true)
		}
		return summary, err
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
