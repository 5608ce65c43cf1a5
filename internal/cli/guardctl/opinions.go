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
	all := make(Opinions, len(urls))
	var asking sync.WaitGroup
	for i, url := range urls {
		asking.Go(func() { all[i].Inspection, all[i].err = Inspect(ctx, url, guard, keys) })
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
