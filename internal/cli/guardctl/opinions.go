package guardctl

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/ethclient"
)

// One endpoint may be behind or wrong, so no right is granted, and no change reported as made, on its word alone.

// Opinions are what each endpoint of a chain shows of a guard.
type Opinions []opinion

type opinion struct {
	Inspection
	err error
}

// Ask inspects a guard at every endpoint.
func Ask(ctx context.Context, urls []string, guard common.Address, keys []common.Address) Opinions {
	return askUntil(ctx, urls, guard, keys, func(opinion) bool { return false })
}

func askUntil(ctx context.Context, urls []string, guard common.Address, keys []common.Address, enough func(opinion) bool) Opinions {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	all := make(Opinions, len(urls))
	var asking sync.WaitGroup
	for i, url := range urls {
		asking.Go(func() {
			if all[i].Inspection, all[i].err = Inspect(ctx, url, guard, keys); enough(all[i]) {
				cancel()
			}
		})
	}
	asking.Wait()
	return all
}

// Unlisted returns the keys that any endpoint shows to be no keepers. It fails unless two show the guard, or two answer and none shows it.
func (all Opinions) Unlisted() (keys []common.Address, err error) {
	shown, answered := 0, 0
	for _, o := range all {
		if o.err == nil {
			answered++
		}
		if o.isGuard {
			shown++
			keys = append(keys, o.Unlisted...)
		}
	}
	if cmp.Or(shown, answered) < min(len(all), 2) {
		return nil, fmt.Errorf("two endpoints must show it:\n%w", all.failures())
	}
	slices.SortFunc(keys, common.Address.Cmp)
	return slices.Compact(keys), nil
}

// Quickest returns the first endpoint to answer, and to show the guard if a transaction needs it. The removal of a stolen key cannot wait for the rest.
func Quickest(ctx context.Context, urls []string, guard common.Address, needsGuard bool) (int, error) {
	serves := func(o opinion) bool { return o.err == nil && (o.isGuard || !needsGuard) }
	all := askUntil(ctx, urls, guard, nil, serves)
	if i := slices.IndexFunc(all, serves); i >= 0 {
		return i, nil
	}
	return 0, all.failures()
}

func (all Opinions) failures() (err error) {
	for i, o := range all {
		if o.err != nil {
			err = errors.Join(err, fmt.Errorf("endpoint %d: %w", i, o.err))
		} else if !o.isGuard {
			err = errors.Join(err, fmt.Errorf("endpoint %d: %s", i, strings.Join(o.Faults, "; ")))
		}
	}
	return err
}

// Confirm waits until one of the other endpoints, if there are any, gives the same receipt.
func Confirm(ctx context.Context, others []string, told *types.Receipt) error {
	if len(others) == 0 {
		return nil
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	agrees := make(chan bool, len(others))
	for _, url := range others {
		go func() { agrees <- confirms(ctx, url, told) }()
	}
	for range others {
		if <-agrees {
			return nil
		}
	}
	return fmt.Errorf("one endpoint says that transaction %s has succeeded, but no other does, so its outcome is unknown", told.TxHash)
}

func confirms(ctx context.Context, url string, told *types.Receipt) bool {
	chain, err := ethclient.DialContext(ctx, url)
	if err != nil {
		return false
	}
	defer chain.Close()
	own, err := Sender{Chain: chain}.await(ctx, told.TxHash)
	return err == nil && own.Status == told.Status && own.ContractAddress == told.ContractAddress
}
