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
	"golang.org/x/term"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/cli/tables"
	"github.com/kestrel-perps/kestrel/internal/node/config"
)

type watchCommand struct {
	Add    watchAddCommand    `cmd:"" help:"Show what a resolver says of real subjects, and then add the watch."`
	List   watchListCommand   `cmd:"" help:"Show each watch's lag, and its subjects by state."`
	Show   watchShowCommand   `cmd:"" help:"Show a watch and its subjects, or one subject and its runs."`
	Change watchChangeCommand `cmd:"" help:"Show which trades would be repeated or skipped, and then change the watch. A flag that is left out stays as it is."`
	Remove watchRemoveCommand `cmd:"" help:"Remove a watch, and cancel its runs. Those that are signed may still be mined."`
}

type watchName struct {
	Name string `arg:"" help:"The watch's name."`
}

// watchFlags are the parts of a definition that can change.
type watchFlags struct {
	Contract    *config.Address  `placeholder:"ADDRESS" help:"The contract that emits the events."`
	Event       []string         `sep:"none" placeholder:"DECLARATION" help:"An event as Solidity declares it, such as 'Placed(uint256 indexed id, address trader)'. Give one for each event that opens, changes or ends a subject. In a change, they replace all that the watch has."`
	Subject     []string         `placeholder:"NAME" help:"The parameters that name the subject in every event, with commas between them."`
	FromBlock   *uint64          `placeholder:"NUMBER" help:"The first block whose logs are read, such as that of the contract's deployment."`
	Resolver    *config.Address  `placeholder:"ADDRESS" help:"The view that says which order a subject is owed."`
	ResolverGas *uint64          `placeholder:"1000000" help:"The gas that it may use for one subject."`
	MaxRuns     *uint64          `placeholder:"50000" help:"The most runs that may be open and unmined in each shard."`
	Round       *config.Duration `placeholder:"5m" help:"The time in which every subject is resolved again, whatever the logs show."`
	AcceptRisk  []string         `enum:"repeat,skip" placeholder:"RISK" help:"Save it although the preview shows that it would repeat trades (repeat), or skip some (skip)."`
	Yes         bool             `xor:"asking" help:"Save it after the preview, without asking."`
	DryRun      bool             `xor:"asking" help:"Only show the preview."`
}

// Validate is called by kong. The API would take a zero for the default.
func (f *watchFlags) Validate() error {
	switch {
	case f.ResolverGas != nil && *f.ResolverGas == 0, f.MaxRuns != nil && *f.MaxRuns == 0:
		return errors.New("--resolver-gas and --max-runs must be above 0")
	case f.Round != nil && f.Round.Value < time.Second:
		return errors.New("--round must be at least 1s")
	}
	return nil
}

// over returns a definition with the flags that were given.
func (f *watchFlags) over(d client.WatchDefinition) client.WatchDefinition {
	d.Contract = common.Address(*cmp.Or(f.Contract, (*config.Address)(&d.Contract)))
	d.Resolver = common.Address(*cmp.Or(f.Resolver, (*config.Address)(&d.Resolver)))
	d.FromBlock, d.ResolverGas, d.MaxRuns = *cmp.Or(f.FromBlock, &d.FromBlock), *cmp.Or(f.ResolverGas, &d.ResolverGas), *cmp.Or(f.MaxRuns, &d.MaxRuns)
	if f.Round != nil {
		d.RoundMS = uint64(f.Round.Value.Milliseconds())
	}
	if f.Event != nil {
		d.Events = f.Event
	}
	if f.Subject != nil {
		d.Subject = f.Subject
	}
	return d
}

// previewPatience covers a preview's search of the logs.
const previewPatience = 20 * time.Second

// save shows the preview, asks, and writes.
func (f *watchFlags) save(ctx context.Context, flags *apiFlags, api *client.Client, input client.PreviewInput,
	write func(context.Context, client.WatchDefinition, ...string) (*client.Watch, error),
) error {
	patient := *flags
	patient.Timeout = cmp.Or(flags.Timeout, previewPatience)
	trying, cancel := patient.trying(ctx)
	defer cancel()
	preview, err := api.PreviewWatch(trying, input)
	if err != nil {
		return err
	}
	var unnamed []string
	for _, r := range preview.Risks {
		if !slices.Contains(f.AcceptRisk, r.Risk) && !slices.Contains(unnamed, r.Risk) {
			unnamed = append(unnamed, r.Risk)
		}
	}
	switch err := printAnswer(flags, tables.Preview, preview); {
	case err != nil || f.DryRun:
		return err
	case len(unnamed) > 0:
		return fmt.Errorf("nothing was saved, since it would %s trades; if that is meant, give --accept-risk %s", strings.Join(unnamed, " or "), strings.Join(unnamed, ","))
	case !f.Yes && !term.IsTerminal(int(os.Stdin.Fd())):
		return errors.New("nothing was saved; give --yes to save it")
	case !f.Yes && !agrees(ctx, "Save it?"):
		return errors.New("nothing was saved")
	}
	trying, cancel = patient.trying(ctx)
	defer cancel()
	saved, err := write(trying, input.Definition, f.AcceptRisk...)
	if err != nil {
		return err
	} else if !flags.JSON {
		fmt.Print("\nSaved.\n\n")
	}
	return printAnswer(flags, tables.Watch, saved)
}

type watchAddCommand struct {
	watchName
	ChainID uint64 `aliases:"chain" required:"" placeholder:"ID" help:"The chain."`
	watchFlags
	apiFlags
}

func (c *watchAddCommand) Validate() error {
	if c.Contract == nil || c.Event == nil || c.Subject == nil || c.FromBlock == nil || c.Resolver == nil {
		return errors.New("give --contract, --event, --subject, --from-block and --resolver")
	}
	return c.watchFlags.Validate()
}

func (c *watchAddCommand) Run(ctx context.Context) error {
	return c.withClient(func(api *client.Client) error {
		return c.save(ctx, &c.apiFlags, api, client.PreviewInput{Definition: c.over(client.WatchDefinition{Name: c.Name, ChainID: c.ChainID})}, api.AddWatch)
	})
}

type watchChangeCommand struct {
	watchName
	watchFlags
	apiFlags
}

func (c *watchChangeCommand) Run(ctx context.Context) error {
	return c.withClient(func(api *client.Client) error {
		trying, cancel := c.trying(ctx)
		defer cancel()
		before, err := api.Watches(trying)
		if err != nil {
			return err
		} else if len(before.Silent) > 0 {
			return fmt.Errorf("nothing was saved, since shard %d does not answer, and a change needs every shard", before.Silent[0])
		}
		was, err := api.Watch(trying, c.Name)
		if err != nil {
			return err
		}
		input := client.PreviewInput{Definition: c.over(was.Definition), Change: true}
		return c.save(ctx, &c.apiFlags, api, input, func(ctx context.Context, d client.WatchDefinition, accepted ...string) (*client.Watch, error) {
			return api.ChangeWatchAt(ctx, before.Position, d, accepted...)
		})
	})
}

type watchListCommand struct{ apiFlags }

func (c *watchListCommand) Run(ctx context.Context) error {
	var silent []int
	err := askAPI(ctx, &c.apiFlags, tables.Watches, func(ctx context.Context, api *client.Client) (*client.WatchList, error) {
		list, err := api.Watches(ctx)
		if err == nil {
			silent = list.Silent
		}
		return list, err
	})
	if err == nil && len(silent) > 0 {
		return undecided("shard %d does not answer, and may have watches that are not listed", silent[0])
	}
	return err
}

type watchRemoveCommand struct {
	watchName
	apiFlags
}

func (c *watchRemoveCommand) Run(ctx context.Context) error {
	return askAPI(ctx, &c.apiFlags, tables.Watches, func(ctx context.Context, api *client.Client) (*client.WatchList, error) {
		return api.RemoveWatch(ctx, c.Name)
	})
}

type watchShowCommand struct {
	watchName
	Subject string `arg:"" optional:"" help:"A subject: a number or an address, or several with commas between them."`
	State   string `placeholder:"STATE" help:"Only the subjects in this state, such as invalid."`
	Limit   uint   `default:"20" help:"The most subjects to show; 0 shows all."`
	apiFlags
}

func (c *watchShowCommand) Run(ctx context.Context) error {
	if c.Subject != "" {
		return askAPI(ctx, &c.apiFlags, tables.Subject, func(ctx context.Context, api *client.Client) (*client.SubjectRuns, error) {
			return api.Subject(ctx, c.Name, c.Subject)
		})
	}
	ctx, renew, done := c.whileAnswered(ctx)
	defer done()
	return c.withClient(func(api *client.Client) error {
		watch, err := api.Watch(ctx, c.Name)
		if err != nil {
			return err
		}
		subjects, err := c.subjects(ctx, api, renew)
		if err := printAnswer(&c.apiFlags, tables.Watch, watch); err != nil {
			return err
		} else if !c.JSON {
			fmt.Println()
		}
		if err != nil {
			return err
		}
		return printAnswers(&c.apiFlags, tables.Subjects, subjects)
	})
}

func (c *watchShowCommand) subjects(ctx context.Context, api *client.Client, renew func()) (subjects []client.Subject, _ error) {
	const pageSize = 1000
	for after := ""; ; renew() {
		page, err := api.Subjects(ctx, c.Name, c.State, after, pageSize)
		if err != nil {
			return nil, err
		}
		if subjects, after = append(subjects, page.Subjects...), page.Next; c.Limit > 0 && uint(len(subjects)) > c.Limit {
			fmt.Fprintf(os.Stderr, "kestrel: showing the first %d subjects; --limit 0 shows all\n", c.Limit)
			return subjects[:c.Limit], nil
		} else if after == "" {
			return subjects, nil
		}
	}
}
