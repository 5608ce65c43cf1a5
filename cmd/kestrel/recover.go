package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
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
	List    recoverListCommand    `cmd:"" help:"List outside transactions, with the keys whose call they made."`
	Adopt   recoverAdoptCommand   `cmd:"" help:"Record outside transactions as their keys' own, for ever."`
	Dismiss recoverDismissCommand `cmd:"" help:"Declare that outside transactions were no order's. Their lanes stay halted."`
	Resume  recoverResumeCommand  `cmd:"" help:"End the recovery, if that is safe."`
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
			r, err := api.Fence(try, c.Window)
			for cancel(); err == nil && c.Wait && r.Next == client.StepSettle; {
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
	AcceptUnwatched bool    `help:"Resume although some lanes' lost transactions cannot be listed. Their keys can then run twice, unless clients leave them out."`
	Revised         *string `enum:"keep,fail" placeholder:"keep|fail" help:"What becomes of the orders that a replayed revision takes out of an oco set which is won."`
	apiFlags
}

func (c *recoverResumeCommand) Run(ctx context.Context) error {
	return askAPI(ctx, &c.apiFlags, tables.Recovery, func(ctx context.Context, api *client.Client) (*client.Recovery, error) {
		return plainly(api.ResumeWith(ctx, client.ResumeInput{AcceptUnwatched: c.AcceptUnwatched, Revised: *cmp.Or(c.Revised, new(""))}))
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
func listOutside(ctx context.Context, f *apiFlags, read func(context.Context, string) (*client.OutsidePage, error)) (all []client.Outside, err error) {
	for from := new(""); from != nil; {
		ctx, cancel := f.trying(ctx)
		page, err := read(ctx, *from)
		if cancel(); err != nil {
			return nil, err
		}
		all, from = append(all, page.Transactions...), page.Next
	}
	return all, nil
}

func onceHeard(api *client.Client, clients int) func(context.Context, string) (*client.OutsidePage, error) {
	return func(ctx context.Context, from string) (*client.OutsidePage, error) {
		return api.OutsideOnceHeard(ctx, from, clients)
	}
}

func readRecovery(ctx context.Context, f *apiFlags, api *client.Client) (*client.Recovery, error) {
	ctx, cancel := f.trying(ctx)
	defer cancel()
	return api.Recovery(ctx)
}

type recoverListCommand struct{ apiFlags }

func (c *recoverListCommand) Run(ctx context.Context) error {
	return c.withClient(func(api *client.Client) error {
		r, err := readRecovery(ctx, &c.apiFlags, api)
		if err != nil {
			return err
		}
		all, err := listOutside(ctx, &c.apiFlags, onceHeard(api, r.Clients))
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
		if cancel(); err != nil {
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
	Key           string      `arg:"" optional:"" help:"The order's key."`
	Hash          common.Hash `arg:"" optional:"" help:"The transaction that ran it (default: one that made its call while it was due)."`
	File          string      `type:"existingfile" placeholder:"CSV" help:"Adopt from your own records: on each line a key that ran, and its transaction's hash if you have it."`
	Unique        bool        `help:"Adopt every final transaction whose match is unique. Clients must first have replayed."`
	InTurn        bool        `help:"Adopt for keys that differ only in their times, such as a TWAP's slices, in the order in which they were due. Slices that were due together may swap hashes."`
	OtherCall     bool        `help:"Adopt even if the key is only known with another call, as when a lost revision ran, or with another signer. Also adopt for a key that is not known, where it looks mistyped."`
	Clients       uint16      `placeholder:"N" help:"With --unique or --in-turn in a recovery: how many clients you have, each of which must have replayed. Count every process that shares a token."`
	AcceptUnheard bool        `help:"With --unique or --in-turn, do not wait for every client's replay. A key of a client that has not replayed can then run twice."`
	Revision      *uint64     `xor:"revision" placeholder:"N" help:"The revision that ran, if the key's revisions with that call name different oco sets."`
	AnyRevision   bool        `xor:"revision" help:"If you cannot tell which of those ran, fail the other members of each set."`
	apiFlags
}

func (c *recoverAdoptCommand) Run(ctx context.Context) error {
	return c.withClient(func(api *client.Client) error {
		adoptions, err := c.adoptions(ctx, api)
		if err != nil {
			return err
		}
		for i := range adoptions {
			adoptions[i].OtherCall, adoptions[i].Revision, adoptions[i].AnyRevision = c.OtherCall, c.Revision, c.AnyRevision
		}
		return resolveAll(ctx, &c.apiFlags, adoptions, api.Adopt)
	})
}

func (c *recoverAdoptCommand) adoptions(ctx context.Context, api *client.Client) (adoptions []client.Adoption, err error) {
	switch {
	case c.Revision != nil && c.Key == "":
		return nil, errors.New("--revision is for one key")
	case c.Key != "" && c.File == "" && !c.Unique && !c.InTurn:
		return []client.Adoption{{Key: c.Key, TxHash: c.Hash}}, nil
	case c.Key != "" || (c.Unique || c.InTurn) == (c.File != ""):
		return nil, errors.New("give a key, or --file, or one or both of --unique and --in-turn")
	case c.File != "":
		text, err := textfile.Read(c.File)
		if err != nil {
			return nil, err
		}
		return adoptfile.Parse(text)
	}
	read := onceHeard(api, int(c.Clients))
	if c.AcceptUnheard {
		read = api.OutsideAsIfHeard
	} else if err := c.allHeard(ctx, api); err != nil {
		return nil, err
	}
	all, err := listOutside(ctx, &c.apiFlags, read)
	for _, tx := range all {
		if tx.Final && (c.Unique && tx.Unique || c.InTurn && tx.InTurn) {
			adoptions = append(adoptions, client.Adoption{Key: tx.Keys[0], TxHash: tx.TxHash})
		}
	}
	if left := len(all) - len(adoptions); left > 0 && err == nil {
		fmt.Fprintf(os.Stderr, "%d transactions are left alone; `kestrel recover list` says why.\n", left)
	}
	return adoptions, err
}

// rollCall is ample for the waiting clients to notice one that has just been heard, which counts only then.
const rollCall = 2 * time.Second

func (c *recoverAdoptCommand) allHeard(ctx context.Context, api *client.Client) error {
	const risk = "One of their keys may have made the same call as another's, and would then run twice. Have them call replay, or take the risk with --accept-unheard"
	r, err := readRecovery(ctx, &c.apiFlags, api)
	if err == nil && r.Clients > 0 && r.Clients < int(c.Clients) {
		time.Sleep(rollCall)
		r, err = readRecovery(ctx, &c.apiFlags, api)
	}
	switch {
	case err != nil:
		return err
	case len(r.Unheard) > 0:
		return fmt.Errorf("the clients with these tokens have not finished their replay: %s. %s", tables.Escape(strings.Join(r.Unheard, ", ")), risk)
	case len(r.Shards) == 0 || r.Position == "": // Nothing is awaited, or the cluster's version does not count.
	case c.Clients == 0:
		return fmt.Errorf("%d clients have finished their replay, and Kestrel cannot tell whether others share their tokens, or yours. "+
			"Say how many clients you have with --clients N, or do without their replays with --accept-unheard", r.Clients)
	case r.Clients < int(c.Clients):
		return fmt.Errorf("%d of your %d clients have not finished their replay, or share a token and no longer wait in it. %s", int(c.Clients)-r.Clients, c.Clients, risk)
	}
	return nil
}

type recoverDismissCommand struct {
	Hashes     []common.Hash `arg:"" optional:"" name:"hash" help:"The transactions. If one did run a key, that key can run again."`
	Unmatched  bool          `help:"Dismiss every final transaction for which no key is suggested."`
	AcceptRisk uint32        `placeholder:"N" help:"How many of them succeeded and could be orders'. Such an order can then trade twice."`
	apiFlags
}

func (c *recoverDismissCommand) Run(ctx context.Context) error {
	if c.Unmatched == (len(c.Hashes) > 0) {
		return errors.New("give either transaction hashes or --unmatched")
	}
	return c.withClient(func(api *client.Client) error {
		all, err := listOutside(ctx, &c.apiFlags, api.Outside)
		if err != nil {
			return err
		}
		risky := map[common.Hash]bool{}
		for _, tx := range all {
			if risky[tx.TxHash] = tx.Risky; c.Unmatched && len(tx.Keys) == 0 && tx.Final {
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
				return fmt.Errorf("%s Have every client call replay, and adopt them. If you know that they were no order's, add --accept-risk %d", risk, n)
			}
			fmt.Fprintln(os.Stderr, "Warning:", risk)
		}
		return resolveAll(ctx, &c.apiFlags, c.Hashes, func(ctx context.Context, batch []common.Hash) (*client.Resolutions, error) {
			return plainly(api.Dismiss(ctx, batch, atRisk(batch)))
		})
	})
}
