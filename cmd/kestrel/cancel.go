package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"slices"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json"
	"golang.org/x/term"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/cli/tables"
)

// maxCounted bounds how long counting holds up a cancellation.
const maxCounted = 10_000

type cancelCommand struct {
	Keys   []string `arg:"" optional:"" name:"key" sep:"none" help:"The keys. One that is unknown is barred for ever."`
	Prefix string   `help:"Cancel every open order whose key starts with this."`
	Yes    bool     `help:"Do not count the orders under --prefix first, or ask."`
	apiFlags
}

func (c *cancelCommand) Validate() error {
	switch {
	case (len(c.Keys) == 0) == (c.Prefix == ""):
		return errors.New("give either keys or a --prefix that is not empty")
	case slices.Contains(c.Keys, ""):
		return errors.New("one of the keys is empty, so nothing was sent")
	}
	return nil
}

func (c *cancelCommand) Run(ctx context.Context) error {
	if c.Prefix != "" {
		if !c.Yes {
			if err := c.withClient(func(api *client.Client) error { return c.confirm(ctx, api) }); err != nil {
				return err
			}
		}
		return c.cancelPrefix(ctx)
	}
	return c.withClient(func(api *client.Client) error {
		results := make([]client.Result, len(c.Keys))
		callEach(len(results), func(i int) {
			ctx, cancel := c.trying(ctx)
			defer cancel()
			results[i], _ = api.Cancel(ctx, c.Keys[i]) // The result has the error.
		})
		if slices.ContainsFunc(results, func(r client.Result) bool { return r.Order != nil && r.Order.UnknownKey }) {
			fmt.Fprintln(os.Stderr, "kestrel: a key named no order, and is now barred; if it was mistyped, the order that was meant is still live")
		}
		return printResults(&c.apiFlags, tables.Cancelled, results)
	})
}

// confirm says how many orders the prefix would cancel, and asks if someone is there to answer.
func (c *cancelCommand) confirm(ctx context.Context, api *client.Client) error {
	switch count, err := c.count(ctx, api); {
	case count == "0":
		return nil
	case err != nil: // A shard that is down must not keep the others' orders live.
		fmt.Fprintf(os.Stderr, "kestrel: cannot count the orders under %q: %s\n", c.Prefix, tables.Escape(err.Error()))
	default:
		fmt.Fprintf(os.Stderr, "kestrel: open orders under %q: %s\n", c.Prefix, count)
	}
	if !term.IsTerminal(int(os.Stdin.Fd())) || agrees(ctx, "Cancel them all?") {
		return nil
	}
	return errors.New("nothing was cancelled")
}

// agrees asks whoever is at the terminal.
func agrees(ctx context.Context, question string) bool {
	fmt.Fprint(os.Stderr, question, " [y/N] ")
	answer := make(chan string, 1)
	go func() { // An interrupt does not end a read.
		line, _ := bufio.NewReader(os.Stdin).ReadString('\n')
		answer <- strings.ToLower(strings.TrimSpace(line))
	}()
	select {
	case word := <-answer:
		return word == "y" || word == "yes"
	case <-ctx.Done():
		return false
	}
}

func (c *cancelCommand) count(ctx context.Context, api *client.Client) (string, error) {
	ctx, cancel := c.trying(ctx)
	defer cancel()
	count := 0
	for _, err := range api.Orders(ctx, c.Prefix) {
		if errors.Is(err, client.ErrIncomplete) {
			return fmt.Sprint("at least ", count), nil
		} else if err != nil {
			return "", err
		}
		if count++; count > maxCounted {
			return fmt.Sprint("more than ", maxCounted), nil
		}
	}
	return strconv.Itoa(count), nil
}

// cancelPrefix gives each step the whole timeout, so that no number of orders is too many. Steps that only repeat
// earlier ones, while a shard is down, get no more time.
func (c *cancelCommand) cancelPrefix(ctx context.Context) error {
	ctx, renew, done := c.whileAnswered(ctx)
	defer done()
	var positions int
	var repeating bool
	answered := func(try *client.Try) {
		var at client.Position
		switch {
		case try.Status != http.StatusOK && try.Status != http.StatusAccepted:
		case !strings.HasPrefix(try.Path, "/v1/position"):
			if !repeating {
				renew()
			}
		case json.Unmarshal(try.Reply, &at) == nil:
			repeating, positions = at.Partial && positions > 0, positions+1
		}
	}
	return c.withWatchedClient(answered, func(api *client.Client) error {
		summary, err := c.sweep(ctx, api)
		if err != nil {
			return err
		}
		return printAnswer(&c.apiFlags, tables.CancelSummary, summary)
	})
}

// sweep says when nothing matched, since a mistyped prefix leaves its orders live.
func (c *cancelCommand) sweep(ctx context.Context, api *client.Client) (*client.CancelSummary, error) {
	summary, err := api.CancelPrefix(ctx, c.Prefix)
	if p, ok := errors.AsType[*client.Problem](err); errors.Is(err, client.ErrUnknown) && (!ok || p.Code != client.CodeRecovering) {
		return nil, fmt.Errorf("%w; some of the orders may still be live, so run the same command again", err)
	}
	if err == nil && *summary == (client.CancelSummary{}) {
		fmt.Fprintf(os.Stderr, "kestrel: no open order's key starts with %q; case counts, * is no wildcard, and a watch's runs are left out\n", c.Prefix)
	}
	return summary, err
}
