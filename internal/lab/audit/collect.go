package audit

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-perps/kestrel/client"
)

const (
	pollInterval = 100 * time.Millisecond
	// restingQuiet is how long nothing must happen before the orders that wait for a trigger are
	// taken to be at rest. It spans a block of the slowest default chain.
	restingQuiet = 2 * time.Second
	// streamPatience is how long the event stream may be silent while it still owes events.
	streamPatience = 15 * time.Second
	// collectors and orderReaders bound the requests that Collect has open for pages and for orders.
	collectors   = 24
	orderReaders = 256
	// samplesPerShard is how many ended orders of each shard are read once more by their keys.
	samplesPerShard = 4
	// collectHedge is long, since a big page is slow without being stuck.
	collectHedge = 3 * time.Second
)

// Follow records the event stream from its oldest event until stop is called, which should be after
// Collect. The audit checks the stream only if it was followed.
func (r *Record) Follow(ctx context.Context, api client.Config) (stop func() error, err error) {
	c, err := client.New(api)
	if err != nil {
		return nil, err
	}
	r.update(func(n *run) { n.Followed = true })
	ctx, cancel := context.WithCancel(ctx)
	var follower errgroup.Group
	follower.Go(func() error {
		defer c.Close()
		for event, err := range c.Events(ctx, client.FromOldest) {
			if err == nil {
				r.addEvent(event)
			} else if ctx.Err() == nil {
				return fmt.Errorf("following events: %w", err)
			}
		}
		return nil
	})
	return func() error { cancel(); return follower.Wait() }, nil
}

func (r *Record) addEvent(e *client.Event) {
	v := &view{State: stateOf(e.State), Revision: e.Revision, Reason: e.Reason, ChangedAt: nanos(e.At)}
	r.add(&entry{Kind: streamed, Key: e.Key, End: time.Now().UnixNano(), View: v})
	if r.streamed.Add(1); v.State.ended() {
		r.streamedEnds.Add(1)
	}
}

// Collect waits up to patience for every order to end or to rest on its trigger, and then records
// every lane's journal and the final state of every key. The load must have stopped. Orders that are
// still open are left for Check to report.
func (r *Record) Collect(ctx context.Context, api client.Config, patience time.Duration) error {
	api.OnTry, api.HedgeAfter = r.Observe, collectHedge
	c, err := client.New(api)
	if err != nil {
		return err
	}
	defer c.Close()
	ended, err := awaitRest(ctx, c, time.Now().Add(patience))
	if err != nil {
		return fmt.Errorf("waiting for orders to end: %w", err)
	}
	r.update(func(n *run) { n.CollectedAt = time.Now().UnixNano() })
	lanes, err := r.ReadJournals(ctx, c)
	if err != nil {
		return fmt.Errorf("reading the journals: %w", err)
	}
	r.update(func(n *run) { n.Lanes = lanes })
	if r.snapshot().Followed {
		r.awaitEvents(ctx, ended)
	}
	if err := r.collectOrders(ctx, c); err != nil {
		return fmt.Errorf("reading orders: %w", err)
	}
	return r.collectLogs(ctx, c)
}

// awaitRest returns how many orders have ended.
func awaitRest(ctx context.Context, c *client.Client, deadline time.Time) (ended uint64, err error) {
	for quietSince := time.Now(); ; time.Sleep(pollInterval) {
		status, err := c.Status(ctx)
		if err != nil {
			return 0, err
		}
		counts := status.Counts
		leaderless := slices.ContainsFunc(status.Shards, func(s client.Shard) bool { return s.Leader == "" })
		signed := counts.Sent+counts.Included > 0
		if leaderless || signed || ended != counts.Confirmed+counts.Failed {
			quietSince, ended = time.Now(), counts.Confirmed+counts.Failed
		}
		switch {
		case time.Now().After(deadline) && leaderless:
			return 0, errors.New("a shard has no leader")
		case time.Now().After(deadline), !leaderless && !signed && counts.Waiting+counts.Queued == 0:
			return ended, nil
		case time.Since(quietSince) > restingQuiet:
			if resting, err := onlyResting(ctx, c, deadline); resting || err != nil {
				return ended, err
			}
			quietSince = time.Now()
		}
	}
}

// onlyResting reports whether every open order waits for a trigger, a prerequisite, or a time after the deadline.
func onlyResting(ctx context.Context, c *client.Client, deadline time.Time) (bool, error) {
	for o, err := range c.Orders(ctx, "") {
		if errors.Is(err, client.ErrIncomplete) {
			break
		} else if err != nil {
			return false, err
		}
		triggered := o.Trigger != nil && time.Since(o.NotBefore) > restingQuiet
		// An order whose trigger is true and whose check fails goes back and forth.
		unsigned := o.State == client.Waiting || o.State == client.Queued && o.LastCheck != nil
		// Nothing else moves, so its prerequisite rests too, or was never saved.
		follows := o.After != "" && o.State == client.Waiting
		if !unsigned || !triggered && !follows && o.NotBefore.Before(deadline) {
			return false, nil
		}
	}
	return true, nil
}

// ReadJournals records every lane's journal. Collect does that, so only a run that is about to lose history needs it.
func (r *Record) ReadJournals(ctx context.Context, c *client.Client) (read []Lane, err error) {
	lanes, err := c.Lanes(ctx)
	if err != nil {
		return nil, err
	}
	readers, ctx := errgroup.WithContext(ctx)
	readers.SetLimit(collectors)
	for _, lane := range lanes {
		read = append(read, Lane{lane.ChainID, lane.Signer})
		readers.Go(func() error {
			start := time.Now()
			for o, err := range c.Journal(ctx, lane.ChainID, lane.Signer, 0) {
				if err != nil {
					return err
				}
				r.addSlot(Lane{lane.ChainID, lane.Signer}, o, start, time.Now())
			}
			return nil
		})
	}
	return read, readers.Wait()
}

func (r *Record) addSlot(lane Lane, o *client.Order, start, end time.Time) {
	v := viewOf(o)
	v.ChainID, v.Signer = lane.ChainID, lane.Signer
	r.add(&entry{Kind: journaled, Key: o.Key, Start: start.UnixNano(), End: end.UnixNano(), Status: http.StatusOK, View: v})
}

// awaitEvents waits until the stream has shown as many ends as there were, and has gone quiet.
func (r *Record) awaitEvents(ctx context.Context, ended uint64) {
	seen, start, quietSince := r.streamed.Load(), time.Now(), time.Now()
	for ctx.Err() == nil && time.Since(quietSince) < streamPatience {
		time.Sleep(3 * pollInterval)
		now := r.streamed.Load()
		// Resting orders whose checks fail never stop making events.
		if r.streamedEnds.Load() >= ended && (now == seen || time.Since(start) > streamPatience) {
			return
		}
		if now != seen {
			seen, quietSince = now, time.Now()
		}
	}
}

// collectOrders reads each key that no journal has shown since the wait, and a sample of the others.
func (r *Record) collectOrders(ctx context.Context, c *client.Client) error {
	collectedAt := r.snapshot().CollectedAt
	readers, ctx := errgroup.WithContext(ctx)
	readers.SetLimit(orderReaders)
	// A shard holds whole tags, so one may hold most of the keys. They are shared out singly.
	var finders errgroup.Group
	for i := range r.shards {
		finders.Go(func() error {
			keys, err := r.shards[i].unsettled(collectedAt)
			for _, key := range keys {
				readers.Go(func() error { return readOrder(ctx, c, key) })
			}
			return err
		})
	}
	return errors.Join(finders.Wait(), readers.Wait())
}

func readOrder(ctx context.Context, c *client.Client, key string) error {
	if _, err := c.Order(ctx, key); err != nil && !client.IsNotFound(err) && !isBadKey(err) {
		return err
	}
	return nil
}

func isBadKey(err error) bool {
	problem, ok := errors.AsType[*client.Problem](err)
	return ok && problem.Code == client.CodeInvalidField
}

func (s *shard) unsettled(collectedAt int64) (keys []string, err error) {
	settled := map[string]bool{}
	err = s.visit(func(e *entry) {
		if e.Kind != streamed || isTopUpKey(e.Key) {
			settled[e.Key] = settled[e.Key] || e.View != nil && !e.View.Void && e.Start >= collectedAt
		}
	})
	samples := 0
	for key, done := range settled {
		if done {
			samples++
		}
		if !done || samples <= samplesPerShard {
			keys = append(keys, key)
		}
	}
	return keys, err
}
