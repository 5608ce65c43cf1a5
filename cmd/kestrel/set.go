package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/cli/tables"
	"github.com/kestrel-perps/kestrel/internal/node/config"
)

type setCommand struct {
	Lane  setLaneCommand  `cmd:"" help:"Change one lane."`
	Chain setChainCommand `cmd:"" help:"Change a chain, which binds all its lanes."`
}

type settingsFlags struct {
	Mode            *client.Mode   `enum:"active,draining,paused" placeholder:"MODE" help:"active; draining, which opens no new slots; or paused, which signs only no-ops. The first two also clear a halt, which needs --settings-version."`
	FeeCeiling      *config.Amount `placeholder:"PRICE" help:"The most per gas for a call, such as 200gwei. 0 goes back to the configured ceiling."`
	NoopFeeCeiling  *config.Amount `placeholder:"PRICE" help:"The same for a no-op."`
	SettingsVersion string         `placeholder:"VERSION" help:"Make the change only if the settings still have this version. 'kestrel status' and 'lanes' show it beside a halt."`
}

// Validate is called by kong.
func (f *settingsFlags) Validate() error {
	if *f == (settingsFlags{SettingsVersion: f.SettingsVersion}) {
		return errors.New("give --mode, --fee-ceiling or --noop-fee-ceiling")
	}
	return nil
}

func (f *settingsFlags) settings() client.Settings {
	wei := func(price *config.Amount) client.Amount {
		if price == nil {
			return ""
		}
		return client.Amount(price.Wei.Dec())
	}
	settings := client.Settings{FeeCeiling: wei(f.FeeCeiling), NoopFeeCeiling: wei(f.NoopFeeCeiling), Version: f.SettingsVersion}
	if f.Mode != nil {
		settings.Mode = *f.Mode
	}
	return settings
}

type setLaneCommand struct {
	laneArguments
	settingsFlags
	apiFlags
}

func (c *setLaneCommand) Run(ctx context.Context) error {
	return askAPI(ctx, &c.apiFlags, tables.Lane, func(ctx context.Context, api *client.Client) (*client.Lane, error) {
		return namingTheFlag(api.SetLane(ctx, c.ChainID, common.Address(c.Signer), c.settings()))
	})
}

type setChainCommand struct {
	ChainID uint64 `arg:"" help:"The chain."`
	settingsFlags
	apiFlags
}

func (c *setChainCommand) Run(ctx context.Context) error {
	return askAPI(ctx, &c.apiFlags, tables.Chain, func(ctx context.Context, api *client.Client) (*client.Chain, error) {
		return namingTheFlag(api.SetChain(ctx, c.ChainID, c.settings()))
	})
}

// namingTheFlag tells an operator who has not yet seen a halt how to clear it.
func namingTheFlag[T any](answer T, err error) (T, error) {
	if problem, ok := errors.AsType[*client.Problem](err); ok && problem.Code == client.CodeVersionRequired {
		err = fmt.Errorf("nothing was changed: %s. Once you have dealt with that, give the version with --settings-version", problem.Detail)
	}
	return answer, err
}
