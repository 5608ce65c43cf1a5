package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/cli/tables"
	"github.com/kestrel-perps/kestrel/internal/node/config"
)

type suspendCommand struct {
	Add    suspendAddCommand    `cmd:"" help:"Sign none of a chain's orders, or of those that the flags choose. They are still accepted and checked."`
	List   suspendListCommand   `cmd:"" help:"Show each suspension, and count the orders that have been due."`
	Report suspendReportCommand `cmd:"" help:"List the orders that would have gone under a suspension, and when."`
	Lift   suspendLiftCommand   `cmd:"" help:"End a suspension, and release or cancel the orders that have been due."`
}

type suspendAddCommand struct {
	Name     string           `arg:"" help:"A name for it."`
	ChainID  uint64           `aliases:"chain" required:"" placeholder:"ID" help:"The chain."`
	Contract *config.Address  `placeholder:"ADDRESS" help:"Only the orders that call this."`
	Function *config.Selector `placeholder:"SIGNATURE" help:"Only those that call this, such as 'liquidate(address)' or 0x2f865568."`
	Prefix   *string          `help:"Only those whose keys start with this."`
	Ahead    bool             `help:"Set it although it matches no order yet."`
	apiFlags
}

func (c *suspendAddCommand) Validate() error {
	if c.Prefix != nil && *c.Prefix == "" {
		return errors.New("--prefix is empty; leave it out to cover every key")
	}
	return nil
}

func (c *suspendAddCommand) Run(ctx context.Context) error {
	input := client.SuspendInput{Name: c.Name, ChainID: c.ChainID, Contract: (*common.Address)(c.Contract), Ahead: c.Ahead}
	if c.Function != nil && !c.Function.Any {
		input.Function = fmt.Sprintf("%#x", c.Function.Bytes)
	}
	if c.Prefix != nil {
		input.Prefix = *c.Prefix
	}
	return askAPI(ctx, &c.apiFlags, tables.Suspensions, func(ctx context.Context, api *client.Client) (*client.SuspensionList, error) {
		return api.Suspend(ctx, input)
	})
}

type suspendListCommand struct{ apiFlags }

func (c *suspendListCommand) Run(ctx context.Context) error {
	var list *client.SuspensionList
	if err := askAPI(ctx, &c.apiFlags, tables.Suspensions, func(ctx context.Context, api *client.Client) (_ *client.SuspensionList, err error) {
		list, err = api.Suspensions(ctx)
		return list, err
	}); err != nil {
		return err
	}
	return lacksShard(list)
}

// lacksShard returns nil if every shard is in a list.
func lacksShard(list *client.SuspensionList) error {
	if len(list.Silent) == 0 {
		return nil
	}
	return undecided("shard %d does not answer, so its suspensions and its orders are left out", list.Silent[0])
}

var errNoSuspension = errors.New("there is no suspension")

// suspensionsNamed returns more than one if shards differ on what the name covers.
func suspensionsNamed(ctx context.Context, api *client.Client, name string) (*client.SuspensionList, error) {
	list, err := api.Suspensions(ctx)
	if err != nil {
		return nil, err
	}
	if list.Suspensions = slices.DeleteFunc(list.Suspensions, func(s client.Suspension) bool { return s.Name != name }); len(list.Suspensions) == 0 {
		return nil, cmp.Or(lacksShard(list), fmt.Errorf("%w named %q", errNoSuspension, name))
	}
	return list, nil
}

type suspendReportCommand struct {
	Name string `arg:"" help:"The suspension's name."`
	apiFlags
}

func (c *suspendReportCommand) Run(ctx context.Context) error {
	return listAPI(ctx, &c.apiFlags, 0, tables.Rehearsal, func(ctx context.Context, api *client.Client) iter.Seq2[*client.Order, error] {
		list, err := suspensionsNamed(ctx, api, c.Name)
		if err != nil {
			return func(yield func(*client.Order, error) bool) { yield(nil, err) }
		}
		return api.Rehearsed(ctx, &list.Suspensions[0])
	})
}

type suspendLiftCommand struct {
	Name    string `arg:"" help:"The suspension's name."`
	Release bool   `xor:"orders" help:"Let the orders that have been due be checked and signed."`
	Cancel  bool   `xor:"orders" help:"Cancel them whatever their checks said, since another keeper may have made their trades."`
	apiFlags
}

func (c *suspendLiftCommand) Run(ctx context.Context) error {
	return c.withClient(func(api *client.Client) error {
		ctx, cancel := c.trying(ctx)
		defer cancel()
		list, err := suspensionsNamed(ctx, api, c.Name)
		if errors.Is(err, errNoSuspension) && (c.Release || c.Cancel) {
			return cmp.Or(liftUnset(ctx, api, c.Name), err)
		} else if err != nil {
			return err
		}
		if err := printAnswer(&c.apiFlags, tables.Suspensions, list); err != nil {
			return err
		} else if !c.Cancel && !c.Release {
			return errors.New("nothing was lifted: give --release, or --cancel if another keeper may have made the trades that have been due")
		}
		if err = c.lift(ctx, api, list); err == nil && !c.JSON {
			fmt.Println("\nLifted.")
		}
		return err
	})
}

// A lift is looked at every liftPoll while it cancels. One that a silent shard holds up is made anew after partialLift.
const liftPoll, partialLift = 100 * time.Millisecond, 3 * time.Second

// lift returns once no shard has the listed suspension, or says which may.
func (c *suspendLiftCommand) lift(ctx context.Context, api *client.Client, list *client.SuspensionList) error {
	input := client.LiftInput{Name: c.Name, SetIn: make([]uint64, len(list.Suspensions[0].SetIn)), Orders: client.LiftReleases}
	if c.Cancel {
		input.Orders = client.LiftCancels
	}
	for nameSettings(&input, list); len(list.Silent) > 0; nameSettings(&input, list) {
		briefly, cancel := context.WithTimeout(ctx, partialLift)
		_, err := api.Lift(briefly, input)
		if cancel(); err == nil {
			break
		}
		again, unread := api.Suspensions(ctx)
		if unread != nil {
			return fmt.Errorf("shard %d does not answer, and may keep the suspension: run this again once it is back: %w", list.Silent[0], err)
		} else if !isUndecided(err) && slices.Equal(again.Silent, list.Silent) {
			return err // A shard that has just come back refuses too, since the request named no setting for it.
		}
		list = again
	}
	left, err := api.Lift(ctx, input)
	for err == nil && slices.ContainsFunc(left.Suspensions, func(s client.Suspension) bool { return s.Name == c.Name && s.Lifting }) {
		time.Sleep(liftPoll)
		if left, err = api.Lift(ctx, input); err != nil {
			return undecided("it is lifted, and stays in force while the stores cancel the rest of its orders, which `kestrel suspend list` counts: %v", err)
		}
	}
	return err
}

// nameSettings has a lift name a list's suspension in each shard for which it names none yet.
func nameSettings(input *client.LiftInput, list *client.SuspensionList) {
	for _, s := range list.Suspensions {
		for shard, setIn := range s.SetIn {
			if s.Name == input.Name {
				input.SetIn[shard] = cmp.Or(input.SetIn[shard], setIn)
			}
		}
	}
}

// liftUnset lifts a suspension that no shard has, so that a request to add it which is still on its way sets nothing.
func liftUnset(ctx context.Context, api *client.Client, name string) error {
	status, err := api.Status(ctx)
	if err == nil {
		_, err = api.Lift(ctx, client.LiftInput{Name: name, SetIn: make([]uint64, len(status.Shards)), Orders: client.LiftReleases})
	}
	return err
}
