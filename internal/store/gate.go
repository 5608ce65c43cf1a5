package store

import (
	"context"

	"github.com/kestrel-perps/kestrel/internal/config"
	"github.com/kestrel-perps/kestrel/internal/replica"
)

// OpenWithMajority tells this node's running process to stop waiting for the voters that have not reported, and names them.
func OpenWithMajority(ctx context.Context, node *config.Node) (absent []string, err error) {
	_, cfg, err := replicaConfig(node)
	if err != nil {
		return nil, err
	}
	return replica.OpenWithMajority(ctx, cfg)
}
