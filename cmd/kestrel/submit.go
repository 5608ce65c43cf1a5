package main

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"os"
	"slices"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/cli/orderfile"
	"github.com/kestrel-perps/kestrel/internal/cli/tables"
)

type submitCommand struct {
	File  string        `arg:"" optional:"" help:"One order, an array of them or one a line, as JSON. '-' is standard input."`
	Order orderFlags    `embed:""`
	Wait  *client.State `enum:"waiting,queued,sent,included,confirmed,failed" placeholder:"STATE" help:"Wait until each order reaches this state or ends."`
	apiFlags
}

// orderFlags stay text, so that the API judges them exactly as it judges a file.
type orderFlags struct {
	Key          *string `json:"key,omitzero" help:"Names this one occasion for ever. Use the same key to retry."`
	ChainID      *string `json:"chain_id,omitzero" aliases:"chain" placeholder:"ID" help:"The chain."`
	To           *string `json:"to,omitzero" placeholder:"ADDRESS" help:"The address to call."`
	Data         *string `json:"data,omitzero" placeholder:"0x…" help:"The calldata."`
	Value        *string `json:"value,omitzero" placeholder:"WEI" help:"The wei to send."`
	GasLimit     *string `json:"gas_limit,omitzero" placeholder:"GAS" help:"Estimated when absent."`
	MaxFee       *string `json:"max_fee,omitzero" placeholder:"WEI" help:"The most wei to spend on gas."`
	ExpiresAt    *string `json:"expires_at,omitzero" placeholder:"TIME" help:"An RFC 3339 time after which nothing is signed."`
	Priority     *string `json:"priority,omitzero" placeholder:"CLASS" help:"urgent, normal or low: which orders go first when the chain is full."`
	Rearm        *string `json:"rearm,omitzero" placeholder:"N" help:"How many further tries the order may have after no-ops. The default is 3."`
	Once         bool    `json:"once,omitzero" help:"Give the order a single try."`
	RetryReverts *string `json:"retry_reverts,omitzero" placeholder:"N" help:"How many further tries it may have after calls that revert on chain. The default is 3 for a stop, and otherwise 0."`
	Signer       *string `json:"signer,omitzero" placeholder:"ADDRESS" help:"The address that must send it."`
	After        *string `json:"after,omitzero" placeholder:"KEY" help:"A key with the same tag, whose order must succeed first."`

	Append feedFlags `json:"append,omitzero" embed:"" prefix:"append-"`
}

type feedFlags struct {
	Source *string `json:"source,omitzero" placeholder:"NAME" help:"A configured source of bytes to append to the calldata, such as a signed price."`
	ID     *string `json:"id,omitzero" placeholder:"TEXT" help:"What to ask that source for."`
}

func (c *submitCommand) Validate() error {
	switch flagged := c.Order != (orderFlags{}); {
	case flagged && c.File != "":
		return errors.New("give a file or an order's flags, not both")
	case !flagged && c.File == "":
		return errors.New("give a file of orders, '-' for standard input, or --key, --chain-id and --to")
	}
	return nil
}

func (c *submitCommand) orders() ([]client.Encoded, error) {
	var text []byte
	var err error
	switch c.File {
	case "":
		text, err = json.Marshal(c.Order)
	case "-":
		text, err = orderfile.Read(os.Stdin)
	default:
		var file *os.File
		if file, err = os.Open(c.File); err == nil {
			text, err = orderfile.Read(file)
			err = errors.Join(err, file.Close())
		}
	}
	if err != nil {
		return nil, err
	}
	return orderfile.Split(text)
}

func (c *submitCommand) Run(ctx context.Context) error { return ofWait(c.Wait, c.run(ctx)) }

func (c *submitCommand) run(ctx context.Context) error {
	// A batch goes in parts, and has its time again with the first answer to each.
	var renew func()
	answered := map[string]bool{}
	see := func(try *client.Try) {
		if try.Method == http.MethodPost && try.Status == http.StatusOK && !answered[try.Keys[0]] {
			for _, key := range try.Keys {
				answered[key] = true
			}
			renew()
		}
	}
	return c.withWatchedClient(see, func(api *client.Client) error {
		orders, err := c.orders()
		if err != nil {
			return err
		}
		var results []client.Result
		sending, giveUp := context.WithCancelCause(ctx)
		defer giveUp(nil)
		for batch := range slices.Chunk(orders, client.MaxBatch) {
			trying, again, done := c.forBatch(batch).whileAnswered(sending)
			renew = again
			part, _ := api.SubmitEncodedBatch(trying, batch) // Each result has its own error.
			results = append(results, part...)
			if trying.Err() != nil {
				giveUp(errors.New("not sent, because earlier orders got no answer"))
			}
			done()
		}
		if c.Wait != nil {
			err = c.await(ctx, api, results)
		}
		return gravest(printResults(&c.apiFlags, tables.Submitted, results), err)
	})
}

// forBatch adds to the default limit the time that a batch and its reply take on a link of 1 Mbit/s.
func (f *apiFlags) forBatch(batch []client.Encoded) *apiFlags {
	const (
		bytesASecond  = 64 << 10 // A request may share the link with its hedge.
		replyOverhead = 1 << 10  // A reply repeats each order, with its state.
		mostAdded     = time.Minute
	)
	moved := 0
	for _, order := range batch {
		moved += 2*len(order.JSON) + replyOverhead
	}
	longer := *f
	longer.Timeout = cmp.Or(f.Timeout, defaultAPITimeout+min(time.Duration(moved/bytesASecond)*time.Second, mostAdded))
	return &longer
}

func (c *submitCommand) await(ctx context.Context, api *client.Client, results []client.Result) error {
	ctx, cancel := c.waiting(ctx)
	defer cancel()
	failures := make([]error, len(results))
	callEach(len(results), func(i int) {
		if result := &results[i]; result.Err == nil {
			order, err := awaitOrder(ctx, api, result.Key, *c.Wait)
			result.Order, failures[i] = cmp.Or(order, result.Order), err
		}
	})
	return gravest(failures...)
}
