package cli

import (
	"context"

	"github.com/kestrel-perps/kestrel/internal/executor/ethrpc"
	"github.com/kestrel-perps/kestrel/internal/node/config"
)

// trySources tests an endpoint for what a chain's sources need.
func trySources(ctx context.Context, url string, chain *config.Chain) []ethrpc.Finding {
	const trial = "later time"
	if len(chain.Policy.Updates) == 0 {
		return nil
	}
	if err := ethrpc.TryTimeOverride(ctx, chain.Profile, url); err != nil {
		const remedy = "; plain orders with append wait until enough endpoints do, so replace it with one that does, or upgrade its node"
		return []ethrpc.Finding{{Grade: ethrpc.Prevents, Trial: trial, Detail: err.Error() + remedy}}
	}
	return []ethrpc.Finding{{Grade: ethrpc.Works, Trial: trial, Detail: "a source's price is tested at the next block's time"}}
}
