package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/api/tables"
	"github.com/kestrel-perps/kestrel/internal/devnet"
	"github.com/kestrel-perps/kestrel/internal/textfile"
)

const defaultAPITimeout = 10 * time.Second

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
		dir, urls = os.Getenv("KESTREL_DIR"), strings.Fields(strings.ReplaceAll(os.Getenv("KESTREL_API"), ",", " "))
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
			// The cause alone: what was given may be the token, not a path.
			return config, fmt.Errorf("--token-file: %w", cmp.Or(errors.Unwrap(err), err))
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
	config, err := f.config()
	if err != nil {
		return err
	}
	api, err := client.New(config)
	if err != nil {
		return err
	}
	defer api.Close()
	if err := use(api); err != nil {
		return errors.New(tables.Escape(err.Error()))
	}
	return nil
}

// trying bounds one call.
func (f *apiFlags) trying(ctx context.Context) (context.Context, context.CancelFunc) {
	limit := cmp.Or(f.Timeout, defaultAPITimeout)
	return context.WithTimeoutCause(ctx, limit, fmt.Errorf("no answer within %s", limit))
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

func printAnswer[T any](f *apiFlags, table func(io.Writer, T) error, answer T) error {
	if !f.JSON {
		return table(os.Stdout, answer)
	}
	line, err := json.Marshal(answer)
	if err == nil {
		_, err = fmt.Printf("%s\n", line)
	}
	return err
}

// printAnswers prints one table, or a line of JSON for each answer.
func printAnswers[T any](f *apiFlags, table func(io.Writer, []T) error, answers []T) error {
	if !f.JSON {
		return table(os.Stdout, answers)
	}
	for _, answer := range answers {
		if err := printAnswer(f, nil, answer); err != nil {
			return err
		}
	}
	return nil
}
