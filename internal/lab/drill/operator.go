package drill

import (
	"context"
	"fmt"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/load"
)

// Operate takes each step that a recovery asks for, until every shard has resumed, and then lets every chain trade.
// It adopts nothing, so every lost transaction must have its mark.
func Operate(ctx context.Context, api *client.Client, logf func(string, ...any)) error {
	var last client.Step
	for {
		r, err := api.Recovery(ctx)
		if err != nil {
			return err
		}
		if len(r.Shards) == 0 {
			return unpause(ctx, api)
		}
		if r.Next != last {
			logf("next step: %s, with %d lost calls found and %d held orders", r.Next, r.Marked, r.Held)
		}
		switch last = r.Next; r.Next {
		case client.StepFence:
			_, err = api.Fence(ctx, 0)
		case client.StepResume:
			_, err = api.Resume(ctx, false)
		case client.StepSettle:
			if err = load.Sleep(ctx, pollPeriod); err != nil {
				err = fmt.Errorf("%w; the recovery stands at %+v", err, r)
			}
		default:
			err = fmt.Errorf("the recovery needs a step by hand: %+v", r)
		}
		if err != nil {
			return err
		}
	}
}

// unpause makes every chain active, as an operator does after a recovery.
func unpause(ctx context.Context, api *client.Client) error {
	status, err := api.Status(ctx)
	for i := 0; err == nil && i < len(status.Chains); i++ {
		chain := &status.Chains[i]
		if chain.Halt != "" {
			return fmt.Errorf("the recovery has left chain %d halted: %s", chain.ChainID, chain.Halt)
		}
		_, err = api.SetChain(ctx, chain.ChainID, client.Settings{Mode: client.Active})
	}
	return err
}
