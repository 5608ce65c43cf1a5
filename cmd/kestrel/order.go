package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/cli/tables"
)

type orderCommand struct {
	Key  string        `arg:"" optional:"" help:"The order's key."`
	Tx   *common.Hash  `placeholder:"HASH" help:"Find the order by a transaction's hash instead."`
	Wait *client.State `enum:"waiting,queued,sent,included,confirmed,failed" placeholder:"STATE" help:"Wait until the order reaches this state or ends."`
	Logs bool          `help:"Show its call's logs too."`
	apiFlags
}

func (c *orderCommand) Validate() error {
	if (c.Key == "") == (c.Tx == nil) {
		return errors.New("give either a key or --tx")
	}
	return nil
}

func (c *orderCommand) Run(ctx context.Context) error { return ofWait(c.Wait, c.run(ctx)) }

func (c *orderCommand) run(ctx context.Context) error {
	return c.withClient(func(api *client.Client) error {
		order, err := c.find(ctx, api)
		if err != nil {
			return err
		}
		if c.Tx != nil && len(order.Members) > 0 && c.Wait == nil && !c.Logs && !c.JSON {
			if shown, err := c.showCarrier(ctx, api); shown || err != nil {
				return err
			}
		}
		if c.Wait != nil && len(order.Members) > 1 {
			return undecided("that transaction carries %d orders, which may end differently; wait for each by its key", len(order.Members))
		}
		if c.Wait != nil {
			ctx, cancel := c.waiting(ctx)
			defer cancel()
			var later *client.Order
			later, err = awaitOrder(ctx, api, order.Key, *c.Wait)
			order = cmp.Or(later, order)
		}
		if c.Logs && err == nil {
			ctx, cancel := c.trying(ctx)
			defer cancel()
			var whole *client.Order
			whole, err = api.OrderWithLogs(ctx, order.Key)
			order = cmp.Or(whole, order)
		}
		return gravest(printAnswer(&c.apiFlags, c.table, order), err)
	})
}

// showCarrier reports false for a token with a prefix, which may see only its own members.
func (c *orderCommand) showCarrier(ctx context.Context, api *client.Client) (shown bool, _ error) {
	ctx, cancel := c.trying(ctx)
	defer cancel()
	carrier, err := api.Carrier(ctx, *c.Tx)
	if problem, ok := errors.AsType[*client.Problem](err); ok && problem.Code == client.CodeForbidden {
		return false, nil
	} else if err != nil {
		return false, err
	}
	return true, printAnswer(&c.apiFlags, tables.Carrier, carrier)
}

// table keeps another hash from passing for the transaction that the order's state describes.
func (c *orderCommand) table(w io.Writer, order *client.Order) error {
	var err error
	if note := c.txNote(order); note != "" {
		_, err = fmt.Fprintf(w, "That transaction %s. This is its order now.\n\n", note)
	}
	return cmp.Or(err, tables.Order(w, order))
}

func (c *orderCommand) txNote(order *client.Order) string {
	isAsked := func(a client.Attempt) bool { return c.Tx != nil && a.TxHash == *c.Tx }
	for i, try := range order.Tries {
		if slices.ContainsFunc(try.Attempts, isAsked) {
			return fmt.Sprintf("is of earlier try %d, which has not made the call", int(order.Omitted.Tries)+i+1)
		}
	}
	switch {
	case c.Tx == nil || *c.Tx == order.TxHash:
	case !slices.ContainsFunc(order.Attempts, isAsked):
		return "is of an earlier try, which has not made the call"
	case order.Outcome != "":
		return "was not mined, since another has used its nonce"
	}
	return ""
}

func (c *orderCommand) find(ctx context.Context, api *client.Client) (*client.Order, error) {
	ctx, cancel := c.trying(ctx)
	defer cancel()
	if c.Tx != nil {
		return api.Transaction(ctx, *c.Tx)
	}
	return api.Order(ctx, c.Key)
}

// awaitOrder returns an error unless the order reaches state, and an undecided one unless it never will. It goes on with any successor.
func awaitOrder(ctx context.Context, api *client.Client, key string, state client.State) (*client.Order, error) {
	order, err := api.Wait(ctx, key, state)
	switch {
	case order != nil && errors.Is(err, context.DeadlineExceeded):
		err = undecided("%s is not yet %s, but %s; `kestrel lanes` and `kestrel status` show what holds orders up", key, state, order.State)
	case err != nil:
		err = undecided("%s is not yet %s: %v", key, state, err)
	case order.State == client.Failed && order.Successor != "":
		return awaitOrder(ctx, api, order.Successor, state)
	case order.Undone:
		err = undecided("%s is %s, but its final block was reorganised away, so that may change", key, order.State)
	case order.Failure != nil && order.Failure.Reason == "nonce_taken":
		err = undecided("%s failed: %s; whoever took its nonce may have made its call", key, order.Failure.Reason)
	case order.Failure != nil && state != client.Failed:
		err = endedError{fmt.Errorf("%s failed: %s", key, order.Failure.Reason)}
	case order.State == client.Confirmed && state == client.Failed:
		err = endedError{fmt.Errorf("%s has confirmed, and will not fail", key)}
	}
	return order, err
}

type ordersCommand struct {
	Prefix string `help:"Only keys that start with this."`
	State  string `help:"Only orders in this state. The default is every open one. Ended ones come newest first."`
	Reason string `help:"Only orders that failed for this reason."`
	Limit  uint   `default:"100" help:"The most orders to show; 0 shows all."`
	apiFlags
}

func (c *ordersCommand) Run(ctx context.Context) error {
	return listAPI(ctx, &c.apiFlags, c.Limit, tables.Orders, func(ctx context.Context, api *client.Client) iter.Seq2[*client.Order, error] {
		return api.List(ctx, client.Filter{Prefix: c.Prefix, State: client.State(c.State), Reason: c.Reason})
	})
}
