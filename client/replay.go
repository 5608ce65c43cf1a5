package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	// replayCancels is how many cancellations of a replay are under way at once.
	replayCancels = 64
	// replayPoll is how often a replay asks whether the recovery has ended.
	replayPoll = 500 * time.Millisecond
)

// kestrelsOwn matches the keys of the treasury's orders and of watches' runs. A stream shows those too, and no client may cancel them.
var kestrelsOwn = regexp.MustCompile(`^kestrel-top-up-|^\{kestrel-watch:.*\}`)

// ErrStaleHistory ends a replay when the stores go back in time once more. They may have lost cancellations that came
// after the History was taken, so take a new one and call Replay again.
var ErrStaleHistory = errors.New("the stores have gone back in time again; replay a history that includes what was done since")

// History is what a client did in the time that the stores may have lost. Too long a time does no harm.
type History struct {
	// Orders are all that were open at any moment of that time, whatever became of them. Each comes in its last
	// revision that was accepted, and then in each later one whose outcome is unknown: any of those may have run.
	Orders []Request
	// Cancelled are the keys that were cancelled, singly or by a prefix, and Failed those that were seen to fail without a successor.
	// None of either will run.
	Cancelled, Failed []string
	// OnHeard, unless nil, is called once the recovery has heard all of it, and only waits for its operator.
	OnHeard func()
}

// Replay does a client's whole part in a recovery. It gives the stores the history, waits until the operator
// has resumed, and asks what has become of each order. So ctx must outlast the recovery. It may also be called at any time after that.
//
// It returns one result for each order, which for a cancelled or failed key is that of its cancellation.
// With an error it has not finished, and must be called again, with a History that is taken anew.
func (c *Client) Replay(ctx context.Context, h History) ([]Result, error) {
	stopped := slices.DeleteFunc(slices.Concat(h.Cancelled, h.Failed), kestrelsOwn.MatchString)
	slices.Sort(stopped)
	stopped = slices.Compact(stopped)
	var wanted, unwanted []Request
	for _, order := range h.Orders {
		if _, found := slices.BinarySearch(stopped, order.Key); found {
			unwanted = append(unwanted, order)
		} else {
			wanted = append(wanted, order)
		}
	}
	r := &replay{Client: c}
	now, err := r.recoveries(ctx)
	for err == nil {
		before := now
		var cancels, submits []Result
		// Cancellations go first, since a held order is freed by its submission.
		if cancels, err = c.cancelAll(ctx, stopped); err != nil {
			break
		}
		submits = r.submit(ctx, wanted)
		if err = unanswered(submits, len(before) > 0); err == nil && len(before) > 0 {
			// One of these may have been mined before its cancellation, and then shows its call.
			err = unanswered(r.submit(ctx, unwanted), true)
		}
		if err != nil {
			break
		}
		if len(before) > 0 && h.OnHeard != nil {
			h.OnHeard()
		}
		// The stores may go back in time again at any moment, and then need everything once more.
		if now, err = r.recoveries(ctx); err == nil && len(before)+len(now) == 0 && !slices.ContainsFunc(submits, Result.recovering) {
			return inOrder(h.Orders, stopped, cancels, submits), nil
		}
		for err == nil && slices.Equal(now, before) {
			select {
			case <-time.After(replayPoll):
			case <-ctx.Done():
			}
			now, err = r.recoveries(ctx)
			if len(before) == 0 {
				break
			}
		}
		if err == nil && anyNew(now, before) {
			err = ErrStaleHistory
		}
	}
	return nil, fmt.Errorf("the replay has not finished: %w", err)
}

// replay is one call of Replay.
type replay struct {
	*Client
	// history is the one in which it began, if the cluster names that. Its submissions count in no other.
	history string
}

// submit gives all of a key's revisions at the place of its first, so that it keeps its age. The newest leads, since an older one could expire and end the key.
func (c *replay) submit(ctx context.Context, orders []Request) []Result {
	place, turns := map[string]int{}, make([]int, len(orders))
	for i := range slices.Backward(orders) {
		place[orders[i].Key], turns[i] = i, i
	}
	slices.SortStableFunc(turns, func(a, b int) int {
		return cmp.Or(cmp.Compare(place[orders[a].Key], place[orders[b].Key]), cmp.Compare(orders[b].Revision, orders[a].Revision))
	})
	tries := &call{Client: c.Client}
	if c.history != "" {
		tries.batchQuery = "?history=" + url.QueryEscape(c.history)
	}
	encoded, batch, results := encodeAll(orders), make([]Encoded, len(orders)), make([]Result, len(orders))
	for at, i := range turns {
		batch[at] = encoded[i]
	}
	answers, _ := tries.submitAll(ctx, batch) // Each has its own error.
	for at, i := range turns {
		results[i] = answers[at]
	}
	return results
}

// anyNew allows for two shards that have the same generation.
func anyNew(now, before []uint64) bool {
	now = slices.Clone(now)
	for _, generation := range before {
		if i := slices.Index(now, generation); i >= 0 {
			now = slices.Delete(now, i, i+1)
		}
	}
	return len(now) > 0
}

// recoveries names those that are under way.
func (c *replay) recoveries(ctx context.Context) (generations []uint64, err error) {
	r, err := c.Recovery(ctx)
	if err != nil {
		return nil, err
	}
	if c.history = cmp.Or(c.history, r.History); c.history != r.History {
		return nil, ErrStaleHistory
	}
	for _, shard := range r.Shards {
		generations = append(generations, shard.Generation)
	}
	return generations, nil
}

func (c *Client) cancelAll(ctx context.Context, keys []string) ([]Result, error) {
	results := make([]Result, len(keys))
	var calls errgroup.Group
	calls.SetLimit(replayCancels)
	for i, key := range keys {
		calls.Go(func() error {
			results[i], _ = c.Cancel(ctx, key)
			if err := results[i].Err; err != nil && !errors.Is(err, ErrConflict) {
				return fmt.Errorf("cancelling %q: %w", key, err)
			}
			return nil
		})
	}
	return results, calls.Wait()
}

func (r Result) recovering() bool { return r.Problem.recovering() }

// unanswered returns the error of a result that says nothing about its order. During a recovery that includes one which
// the token may not submit: it may have run, and the stores have not heard of it.
func unanswered(results []Result, recovering bool) error {
	for _, r := range results {
		judged := r.Problem != nil && r.Problem.Code != "" &&
			(r.Status == http.StatusBadRequest || r.Status == http.StatusConflict || r.Status == http.StatusUnprocessableEntity ||
				r.Status == http.StatusForbidden && !recovering)
		if r.Err != nil && !judged && !r.recovering() {
			return fmt.Errorf("submitting %q: %w", r.Key, r.Err)
		}
	}
	return nil
}

// inOrder merges the results of the stopped keys with those of the other orders.
func inOrder(orders []Request, stopped []string, cancels, submits []Result) []Result {
	results := make([]Result, len(orders))
	for i := range orders {
		if at, found := slices.BinarySearch(stopped, orders[i].Key); found {
			results[i] = cancels[at]
		} else {
			results[i], submits = submits[0], submits[1:]
		}
	}
	return results
}
