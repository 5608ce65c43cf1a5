package client

import (
	"context"
	"fmt"
	"net/http"

	"github.com/ethereum/go-ethereum/common"
)

// Lane returns one lane. Unlike Lanes, it needs only the lane's own shard.
func (c *Client) Lane(ctx context.Context, chainID uint64, signer common.Address) (*Lane, error) {
	return read[Lane](ctx, c, request{path: lanePath(chainID, signer)})
}

// Chain returns one chain, as the shards that answer see it.
func (c *Client) Chain(ctx context.Context, chainID uint64) (*Chain, error) {
	return read[Chain](ctx, c, request{path: chainPath(chainID)})
}

// SetLane changes a lane's settings. It needs an admin token. Without a Version, it reads the present
// one first, and will not clear a halt. The error is ErrConflict if the version stands in the way.
func (c *Client) SetLane(ctx context.Context, chainID uint64, signer common.Address, settings Settings) (*Lane, error) {
	return set[Lane](ctx, c, lanePath(chainID, signer), settings)
}

// SetChain is SetLane for a whole chain.
func (c *Client) SetChain(ctx context.Context, chainID uint64, settings Settings) (*Chain, error) {
	return set[Chain](ctx, c, chainPath(chainID), settings)
}

// set always sends a version, so that a try that is delayed cannot undo a later change.
func set[T any](ctx context.Context, c *Client, path string, settings Settings) (*T, error) {
	if settings.Version == "" {
		present, err := read[struct {
			Settings
			Halt string `json:"halt"`
		}](ctx, c, request{path: path})
		if err != nil {
			return nil, verdict(err, false)
		}
		if present.Halt != "" && (settings.Mode == Active || settings.Mode == Draining) {
			detail := fmt.Sprintf("clearing a halt needs its settings version, which is %s; the halt is: %s", present.Version, present.Halt)
			return nil, verdict(NewProblem(CodeVersionRequired, detail), false)
		}
		settings.Version = present.Version
	}
	return change[T](ctx, c, http.MethodPatch, path, settings)
}

func chainPath(chainID uint64) string { return fmt.Sprintf("/v1/chains/%d", chainID) }
