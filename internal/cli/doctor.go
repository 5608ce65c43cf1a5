package cli

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"text/tabwriter"
	"time"

	"github.com/kestrel-perps/kestrel/internal/executor/ethrpc"
	"github.com/kestrel-perps/kestrel/internal/node/config"
)

// orderGas is the size of order for which a rate is given.
const orderGas = 300_000

type doctorCmd struct{ ConfigFlag }

func (c *doctorCmd) Run(ctx context.Context) error {
	cluster, err := config.Load(c.Config)
	if err != nil {
		return err
	}
	quietHTTP()
	out, failed := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0), false
	show := func(name string, findings []ethrpc.Finding) {
		for _, f := range findings {
			failed = failed || f.Grade == ethrpc.Prevents
			_, _ = fmt.Fprintf(out, "  %s\t%s\t%s\t%s\n", name, f.Grade, f.Trial, f.Detail) // Flush reports errors.
		}
	}
	for _, chain := range cluster.Chains {
		urls := make([]string, len(chain.RPC))
		for i, source := range chain.RPC {
			if urls[i], err = config.PathsOf(c.Config).ResolveRPC(source); err != nil {
				return fmt.Errorf("chain %d, endpoint %d: %w", chain.ID, i, err)
			}
		}
		survey := ethrpc.Try(ctx, chain.Profile, urls, chain.Policy.Contracts())
		_, _ = fmt.Fprintf(out, "Chain %d\n", chain.ID)
		for _, place := range slices.Sorted(maps.Keys(survey.Endpoints)) {
			show(fmt.Sprint("endpoint ", place), survey.Endpoints[place])
		}
		show("all", survey.Together)
		if survey.GasLimit > 0 {
			perBlock := min(survey.GasLimit/orderGas, uint64(min(len(cluster.Keys)*chain.Window, chain.MaxInFlight)))
			_, _ = fmt.Fprintf(out, "  At most %.0f orders of %d gas a second, by the blocks' gas limit and the keys. A provider's quota may allow fewer.\n",
				float64(perBlock)/survey.BlockTime.Seconds(), orderGas)
			_, _ = fmt.Fprintf(out, "  Each endpoint gets up to two calls for each block and shard, or %d a day, apart from triggers, accounts, polls and orders.\n",
				2*int(24*time.Hour/survey.BlockTime)*cluster.Shards)
		}
		if err := out.Flush(); err != nil {
			return err
		}
	}
	if failed {
		return errors.New("some endpoints cannot do their job: see the lines marked FAIL")
	}
	return nil
}
