package bench

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/audit"
	"github.com/kestrel-perps/kestrel/internal/lab/load"
)

// calm is the least time for which the load runs on after an episode, so that its aftermath is its own.
const calm = time.Second

// episode is one disturbance. Its play starts it, undoes it and waits for the cluster to be whole again.
type episode struct {
	name string
	play func(context.Context, *run, *Part) error
	// atOnce starts it with the load, not a quarter into its turn.
	atOnce bool
	// goals judge its Part.
	goals []goal
}

// turn is what an episode tells the harness besides its figures.
type turn struct {
	// from and to enclose the turn, and began is when the disturbance did.
	from, began, to time.Time
	// elects and moves mean that it gives cause for elections or lease moves.
	elects, moves bool
	// lags means that it may make endpoints late with a block.
	lags bool
	// cutShort gives up the rest of the turn.
	cutShort bool
	measure  measure
	goals    []goal
}

// playEpisodes shares the load's time among the episodes. One that needs longer delays the rest.
func (r *run) playEpisodes(ctx context.Context) error {
	length, from := r.duration()/time.Duration(len(r.episodes)), r.start
	for _, e := range r.episodes {
		lead := length / 4
		if e.atOnce {
			lead = 0
		}
		if err := load.Sleep(ctx, time.Until(from.Add(lead))); err != nil {
			return err
		}
		part := &Part{Name: e.name, Figures: Figures{}, turn: turn{from: from, began: r.watch.sample(ctx).at, goals: e.goals}}
		if err := e.play(ctx, r, part); err != nil {
			return fmt.Errorf("%s: %w", e.name, err)
		}
		rest := time.Until(from.Add(length))
		if part.cutShort {
			rest = 0
		} else if !e.atOnce {
			rest = max(rest, calm)
		}
		if err := load.Sleep(ctx, rest); err != nil {
			return err
		}
		part.to = time.Now()
		r.watch.sample(ctx)
		r.parts, from = append(r.parts, part), part.to
	}
	return nil
}

// begin marks the start of a disturbance, and returns the function that marks its end. A blocking one may
// rightly stop a lane, so a gap's limit runs from its end.
func (r *run) begin(part *Part, subject string, blocking bool) (undone func() time.Time) {
	start := time.Now()
	part.Subject, part.At, part.Undone = subject, r.since(start), r.since(start)
	r.say("        >> %s: %s", part.Name, subject)
	if r.atFault != nil {
		r.atFault()
	}
	return func() time.Time {
		end := time.Now()
		if part.Undone = r.since(end); r.record != nil {
			r.record.NoteFault(audit.Fault{Name: part.Name, Start: start, End: end, Blocking: blocking, Lags: part.lags})
		}
		return end
	}
}

// whole reports whether every node is connected, every voter holds what was applied a moment ago, and every lane
// takes orders.
func (r *run) whole(ctx context.Context) bool {
	earlier, err := r.probe.Status(ctx)
	if err != nil || load.Sleep(ctx, pollPeriod) != nil {
		return false
	}
	status, err := r.probe.Status(ctx)
	if err != nil {
		return false
	}
	nodes := slices.Concat(status.Executors, status.Signers)
	for i, shard := range status.Shards {
		nodes = append(nodes, client.Node{Healthy: shard.Leader != "" && earlier.Shards[i].Leader != ""})
		for _, store := range shard.Stores {
			nodes = append(nodes, client.Node{Healthy: store.Healthy && store.Match >= earlier.Shards[i].Applied})
		}
	}
	lanes, err := r.probe.Lanes(ctx)
	return err == nil && !slices.ContainsFunc(nodes, func(n client.Node) bool { return !n.Healthy }) &&
		!slices.ContainsFunc(lanes, func(l client.Lane) bool { return l.Health != client.Healthy })
}

// timeUntil returns the milliseconds from start until a condition holds, or Forever if it does not within the limit.
func timeUntil(ctx context.Context, start time.Time, limit time.Duration, condition func(context.Context) bool) float64 {
	if !await(ctx, limit, condition) {
		return Forever
	}
	return millis(time.Since(start))
}
