package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/cli/adoptfile"
	"github.com/kestrel-perps/kestrel/internal/cli/tables"
	"github.com/kestrel-perps/kestrel/internal/node/textfile"
)

type recoverCommand struct {
	Status  recoverStatusCommand  `cmd:"" default:"withargs" help:"Say what is lacking and what to do next. This is the default."`
	Begin   recoverBeginCommand   `cmd:"" help:"Halt every shard for a recovery, after stores lost data without noticing. A restore does this by itself."`
	Fence   recoverFenceCommand   `cmd:"" help:"Send no-ops until no lost signature can be mined."`
	List    recoverListCommand    `cmd:"" help:"List the outside transactions that have no mark, with the orders that they hold."`
	Adopt   recoverAdoptCommand   `cmd:"" help:"Record outside transactions that have no mark as their keys' own, for ever."`
	Dismiss recoverDismissCommand `cmd:"" help:"Declare that outside transactions were no order's. Their lanes stay halted."`
	Resume  recoverResumeCommand  `cmd:"" help:"End the recovery, if that is safe. Its chains stay paused."`
	Release recoverReleaseCommand `cmd:"" help:"Free held orders that clients have not submitted again."`
}

type recoverStatusCommand struct{ apiFlags }

func (c *recoverStatusCommand) Run(ctx context.Context) error {
	return askAPI(ctx, &c.apiFlags, tables.Recovery, func(ctx context.Context, api *client.Client) (*client.Recovery, error) {
		return api.Recovery(ctx)
	})
}

type recoverBeginCommand struct {
	Yes bool `required:"" help:"Confirm it. There is no way back: every shard stays halted until its recovery ends."`
	apiFlags
}

func (c *recoverBeginCommand) Run(ctx context.Context) error {
	return askAPI(ctx, &c.apiFlags, tables.Recovery, func(ctx context.Context, api *client.Client) (*client.Recovery, error) {
		return api.BeginRecovery(ctx)
	})
}

type recoverFenceCommand struct {
	Window uint64 `placeholder:"N" help:"Give this if max_in_flight_per_signer was higher in the lost history than it is now."`
	Wait   bool   `help:"Return only once the no-ops are final."`
	apiFlags
}

// fencePoll is how often fence --wait looks.
const fencePoll = 500 * time.Millisecond

func (c *recoverFenceCommand) Run(ctx context.Context) error {
	return c.withClient(func(api *client.Client) error {
		for {
			try, cancel := c.trying(ctx)
			r, err := plainly(api.Fence(try, c.Window))
			for cancel(); err == nil && c.Wait && r.Next == client.StepSettle && len(r.Shards) > 0; {
				time.Sleep(fencePoll)
				r, err = api.Recovery(ctx) // It outlasts an election, or a restart of the cluster.
			}
			if err != nil {
				return err
			}
			if !c.Wait || r.Next != client.StepFence {
				return printAnswer(&c.apiFlags, tables.Recovery, r)
			}
			time.Sleep(fencePoll) // The stores have gone back in time again.
		}
	})
}

// plainly leaves only the reason of a step that was refused.
func plainly[T any](answer *T, err error) (*T, error) {
	if problem, ok := errors.AsType[*client.Problem](err); ok && errors.Is(err, client.ErrConflict) {
		return nil, errors.New(problem.Detail)
	}
	return answer, err
}

type recoverResumeCommand struct {
	AcceptUnwatched bool `help:"Resume although some lanes' lost transactions cannot be listed. Their keys can then run twice, unless clients leave them out."`
	apiFlags
}

func (c *recoverResumeCommand) Run(ctx context.Context) error {
	return askAPI(ctx, &c.apiFlags, tables.Recovery, func(ctx context.Context, api *client.Client) (*client.Recovery, error) {
		return plainly(api.Resume(ctx, c.AcceptUnwatched))
	})
}

type recoverReleaseCommand struct {
	Prefix     string `xor:"which" required:"" help:"Release the held orders whose keys start with this."`
	All        bool   `xor:"which" required:"" help:"Release them all."`
	AcceptRisk uint32 `placeholder:"N" help:"How many there are. One whose cancellation was lost, and not replayed, will run."`
	apiFlags
}

func (c *recoverReleaseCommand) Run(ctx context.Context) error {
	return askAPI(ctx, &c.apiFlags, tables.Recovery, func(ctx context.Context, api *client.Client) (*client.Recovery, error) {
		if c.All {
			return plainly(api.ReleaseAll(ctx, int(c.AcceptRisk)))
		}
		return plainly(api.Release(ctx, c.Prefix, int(c.AcceptRisk)))
	})
}

// listOutside reads every page. The timeout is for each.
func listOutside(ctx context.Context, f *apiFlags, api *client.Client) (all []client.Outside, err error) {
	for from := new(""); from != nil; {
		ctx, cancel := f.trying(ctx)
		page, err := api.Outside(ctx, *from)
		cancel()
		if err != nil {
			return nil, err
		}
		all, from = append(all, page.Transactions...), page.Next
	}
	return all, nil
}

type recoverListCommand struct{ apiFlags }

func (c *recoverListCommand) Run(ctx context.Context) error {
	return c.withClient(func(api *client.Client) error {
		all, err := listOutside(ctx, &c.apiFlags, api)
		if err != nil {
			return err
		}
		return printAnswers(&c.apiFlags, tables.Outside, all)
	})
}

// resolveAll sends items in batches, and prints what came of them.
func resolveAll[T any](ctx context.Context, f *apiFlags, items []T, send func(context.Context, []T) (*client.Resolutions, error)) error {
	var total client.Resolutions
	for batch := range slices.Chunk(items, client.MaxBatch) {
		ctx, cancel := f.trying(ctx)
		part, err := send(ctx, batch)
		cancel()
		if err != nil {
			return fmt.Errorf("after %d of %d: %w", total.Done+len(total.Refused), len(items), err)
		}
		total.Done, total.Refused = total.Done+part.Done, append(total.Refused, part.Refused...)
	}
	if err := printAnswer(f, tables.Resolutions, &total); err != nil || len(total.Refused) == 0 {
		return err
	}
	return fmt.Errorf("%d of %d refused", len(total.Refused), len(items))
}

type recoverAdoptCommand struct {
	Key       string      `arg:"" optional:"" help:"The order's key."`
	Hash      common.Hash `arg:"" optional:"" help:"The transaction that ran it."`
	File      string      `type:"existingfile" placeholder:"CSV" help:"Adopt from your own records: on each line a key that ran, and its transaction's hash."`
	OtherCall bool        `help:"Adopt even if the key is only known with another call, as when another revision ran, or with another signer. Also adopt for a key that is not known, where it looks mistyped."`
	apiFlags
}

func (c *recoverAdoptCommand) Run(ctx context.Context) error {
	return c.withClient(func(api *client.Client) error {
		adoptions, err := c.adoptions()
		if err != nil {
			return err
		}
		for i := range adoptions {
			adoptions[i].OtherCall = c.OtherCall
		}
		return resolveAll(ctx, &c.apiFlags, adoptions, func(ctx context.Context, batch []client.Adoption) (*client.Resolutions, error) {
			return plainly(api.Adopt(ctx, batch))
		})
	})
}

func (c *recoverAdoptCommand) adoptions() ([]client.Adoption, error) {
	switch {
	case c.File == "" && c.Hash != (common.Hash{}):
		return []client.Adoption{{Key: c.Key, TxHash: c.Hash}}, nil
	case c.File == "" || c.Key != "":
		return nil, errors.New("give a key and its transaction's hash, or --file")
	}
	text, err := textfile.Read(c.File)
	if err != nil {
		return nil, err
	}
	return adoptfile.Parse(text)
}

type recoverDismissCommand struct {
	Hashes     []common.Hash `arg:"" optional:"" name:"hash" help:"The transactions. If one did run a key, that key can run again."`
	Unmatched  bool          `help:"Dismiss every final transaction whose call no open order makes."`
	AcceptRisk uint32        `placeholder:"N" help:"How many of them succeeded and could be orders'. Such an order can then trade twice."`
	apiFlags
}

func (c *recoverDismissCommand) Run(ctx context.Context) error {
	if c.Unmatched == (len(c.Hashes) > 0) {
		return errors.New("give either transaction hashes or --unmatched")
	}
	return c.withClient(func(api *client.Client) error {
		all, err := listOutside(ctx, &c.apiFlags, api)
		if err != nil {
			return err
		}
		risky := map[common.Hash]bool{}
		for _, tx := range all {
			risky[tx.TxHash] = tx.Risky
			if c.Unmatched && len(tx.Keys) == 0 && tx.Final {
				c.Hashes = append(c.Hashes, tx.TxHash)
			}
		}
		slices.SortFunc(c.Hashes, common.Hash.Cmp)
		c.Hashes = slices.Compact(c.Hashes)
		atRisk := func(hashes []common.Hash) int {
			return len(slices.DeleteFunc(slices.Clone(hashes), func(hash common.Hash) bool { return !risky[hash] }))
		}
		if n := atRisk(c.Hashes); n > 0 {
			risk := fmt.Sprintf("%d of these transactions succeeded, and could be orders'. Any such order trades twice if its key is submitted again.", n)
			if n != int(c.AcceptRisk) {
				return fmt.Errorf("%s Adopt those that ran an order. If you know that they were no order's, add --accept-risk %d", risk, n)
			}
			fmt.Fprintln(os.Stderr, "Warning:", risk)
		}
		return resolveAll(ctx, &c.apiFlags, c.Hashes, func(ctx context.Context, batch []common.Hash) (*client.Resolutions, error) {
			return plainly(api.Dismiss(ctx, batch, atRisk(batch)))
		})
	})
}
