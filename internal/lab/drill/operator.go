package drill

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/load"
)

// Operate takes each step that a recovery asks for, until every shard has resumed. Clients must have
// replayed their keys, since it adopts only unique matches.
func Operate(ctx context.Context, api *client.Client, logf func(string, ...any)) error {
	var last client.Step
	for {
		r, err := api.Recovery(ctx)
		if err != nil || len(r.Shards) == 0 {
			return err
		}
		if r.Next != last {
			logf("next step: %s, with %d outside transactions and %d held orders", r.Next, r.Outside, r.Held)
		}
		switch last = r.Next; r.Next {
		case client.StepFence:
			_, err = api.Fence(ctx, 0)
		case client.StepAdopt:
			err = adoptUnique(ctx, api, r.Clients)
		case client.StepResume:
			_, err = api.Resume(ctx, false)
		default:
			if err = load.Sleep(ctx, pollPeriod); err != nil {
				err = fmt.Errorf("%w; the recovery stands at %+v", err, r)
			}
		}
		if err != nil {
			return err
		}
	}
}

func adoptUnique(ctx context.Context, api *client.Client, clients int) error {
	page, err := api.OutsideOnceHeard(ctx, "", clients)
	if err != nil {
		return err
	}
	var adoptions []client.Adoption
	for _, tx := range page.Transactions {
		if !tx.Unique {
			return fmt.Errorf("no single key is suggested for %+v", tx)
		}
		adoptions = append(adoptions, client.Adoption{Key: tx.Keys[0], TxHash: tx.TxHash})
	}
	for batch := range slices.Chunk(adoptions, client.MaxBatch) {
		if done, err := api.Adopt(ctx, batch); err != nil || len(done.Refused) > 0 {
			return errors.Join(err, fmt.Errorf("adopting: %+v", done))
		}
	}
	return nil
}
