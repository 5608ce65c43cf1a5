package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"net/http"
	"os"
	"strings"
	"sync/atomic"
	"time"

	"github.com/go-json-experiment/json"
	"golang.org/x/sync/errgroup"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/cli/tables"
	"github.com/kestrel-perps/kestrel/internal/lab/devnet"
	"github.com/kestrel-perps/kestrel/internal/node/textfile"
)

const (
	defaultAPITimeout = 10 * time.Second
	// maxCalls is how many calls a command with many keys has in flight.
	maxCalls = 256
)

// apiFlags say how a command reaches a cluster's API. No flag takes the token itself, because
// other users of the machine can read a command line.
type apiFlags struct {
	Dir       string        `placeholder:"DIR" xor:"cluster" help:"The directory of a 'kestrel dev' cluster (or set KESTREL_DIR). The default is .kestrel."`
	API       []string      `placeholder:"URL" xor:"cluster" help:"Executors' URLs, separated by commas (or set KESTREL_API)."`
	TokenFile string        `placeholder:"FILE" help:"A file that holds the token (or set KESTREL_TOKEN)."`
	Timeout   time.Duration `placeholder:"10s" help:"How long to keep trying. Waiting has no limit unless this is given."`
	JSON      bool          `help:"Print JSON, one value a line."`
}

func (f *apiFlags) config() (config client.Config, err error) {
	dir, urls := f.Dir, f.API
	if dir == "" && len(urls) == 0 {
		dir, urls = os.Getenv("KESTREL_DIR"), endpoints(os.Getenv("KESTREL_API"))
	}
	switch {
	case dir != "" && len(urls) > 0:
		return config, errors.New("both KESTREL_DIR and KESTREL_API are set; unset one, or choose with --dir or --api")
	case len(urls) > 0:
		config = client.Config{URLs: urls, Token: os.Getenv("KESTREL_TOKEN")}
	default:
		info, err := devnet.ReadInfo(cmp.Or(dir, ".kestrel"))
		if err != nil {
			return config, fmt.Errorf("%w, or name another cluster with --dir or --api", err)
		}
		config = client.Config{URLs: info.API, Token: info.Token}
	}
	if f.TokenFile != "" {
		token, err := textfile.Read(f.TokenFile)
		if err != nil {
			return config, fmt.Errorf("--token-file: %w", withoutPath(err))
		}
		config.Token = string(token)
	}
	if strings.TrimSpace(config.Token) == "" {
		return config, errors.New("give a token with --token-file or KESTREL_TOKEN")
	}
	return config, nil
}

// withClient runs use, whose context has no deadline. Its error is escaped, as it may quote a reply.
func (f *apiFlags) withClient(use func(*client.Client) error) error {
	return f.withWatchedClient(nil, use)
}

// withWatchedClient is withClient for a client that shows each try to see.
func (f *apiFlags) withWatchedClient(see func(*client.Try), use func(*client.Client) error) error {
	config, err := f.config()
	if err != nil {
		return err
	}
	config.OnTry = see
	api, err := client.New(config)
	if err != nil {
		return err
	}
	defer api.Close()
	if err := use(api); isUndecided(err) {
		return undecidedError(tables.Escape(err.Error()))
	} else if isEnded(err) {
		return endedError{errors.New(tables.Escape(err.Error()))}
	} else if err != nil {
		return errors.New(tables.Escape(err.Error()))
	}
	return nil
}

// patience returns how long one call may take, and the error of one that takes longer.
func (f *apiFlags) patience() (time.Duration, error) {
	limit := cmp.Or(f.Timeout, defaultAPITimeout)
	return limit, fmt.Errorf("no answer within %s", limit)
}

// trying bounds one call.
func (f *apiFlags) trying(ctx context.Context) (context.Context, context.CancelFunc) {
	limit, silent := f.patience()
	return context.WithTimeoutCause(ctx, limit, silent)
}

// whileAnswered bounds a call of many requests. Each renew gives it the whole limit again.
func (f *apiFlags) whileAnswered(ctx context.Context) (_ context.Context, renew, done func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	limit, silent := f.patience()
	silence := time.AfterFunc(limit, func() { cancel(silent) })
	return ctx, func() { silence.Reset(limit) }, func() { silence.Stop(); cancel(nil) }
}

// waiting bounds a wait for an order, or for events.
func (f *apiFlags) waiting(ctx context.Context) (context.Context, context.CancelFunc) {
	if f.Timeout == 0 {
		return context.WithCancel(ctx)
	}
	return f.trying(ctx)
}

// askAPI makes one call and prints its answer.
func askAPI[T any](ctx context.Context, f *apiFlags, table func(io.Writer, T) error, call func(context.Context, *client.Client) (T, error)) error {
	return f.withClient(func(api *client.Client) error {
		ctx, cancel := f.trying(ctx)
		defer cancel()
		answer, err := call(ctx, api)
		if err != nil {
			return err
		}
		return printAnswer(f, table, answer)
	})
}

// listAPI prints up to limit orders, or all if that is 0. The timeout is for each page, so a long
// list is not cut short.
func listAPI(ctx context.Context, f *apiFlags, limit uint, table func(io.Writer, []*client.Order) error, call func(context.Context, *client.Client) iter.Seq2[*client.Order, error]) error {
	ctx, renew, done := f.whileAnswered(ctx)
	defer done()
	var incomplete atomic.Bool
	answered := func(try *client.Try) {
		var page struct {
			Recovering bool `json:"recovering"`
		}
		if try.Status == http.StatusOK { // A page may be empty.
			renew()
			if json.Unmarshal(try.Reply, &page) == nil && page.Recovering {
				incomplete.Store(true)
			}
		}
	}
	return f.withWatchedClient(answered, func(api *client.Client) error {
		var orders []*client.Order
		for order, err := range call(ctx, api) {
			if errors.Is(err, client.ErrIncomplete) { // That has been noted.
				break
			} else if err != nil {
				return err
			}
			if limit > 0 && uint(len(orders)) == limit {
				fmt.Fprintf(os.Stderr, "kestrel: showing the first %d; --limit 0 shows all\n", limit)
				break
			}
			orders = append(orders, order)
		}
		if err := printAnswers(f, table, orders); err != nil || !incomplete.Load() {
			return err
		}
		return undecided("%v", client.ErrIncomplete)
	})
}

// callEach makes count calls side by side.
func callEach(count int, call func(i int)) {
	var calls errgroup.Group
	calls.SetLimit(maxCalls)
	for i := range count {
		calls.Go(func() error { call(i); return nil })
	}
	_ = calls.Wait() // Each call keeps its own error.
}
