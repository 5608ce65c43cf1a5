package bench

import (
	"context"
	"slices"
	"time"

	"github.com/kestrel-perps/kestrel/internal/lab/load"
)

const (
	// A book settles for bookLead, and then what it costs at rest is counted for bookSpan.
	bookLead, bookSpan = 5 * time.Second, 15 * time.Second
	// driftLimit is how long a position that has drifted is waited for, and bookPatience how long a refused one is tried.
	driftLimit, bookPatience = 30 * time.Second, 10 * time.Second
	firedLimit               = 1500 * time.Millisecond
)

// BookFigures say what it takes to watch positions that each have a trigger.
type BookFigures struct {
	Accepted int `json:"positions_accepted"`
	// QuotaShare is the part of all providers' units that was used while nothing moved.
	QuotaShare float64 `json:"resting_quota_share"`
	CallsPerS  float64 `json:"resting_calls_per_s"`
	// Due runs from the price move's block until the last position that it crossed is due. DriftDue is for one that crossed alone.
	Due      float64 `json:"positions_due_ms"`
	DriftDue float64 `json:"drift_due_ms"`
	// FiredWait is the p99 from when an order that the move fired is due, until its block. FiredLate is by how much it
	// passes firedLimit, or by how much the wait from the move passes R2's bound, if that is less.
	FiredWait float64 `json:"fired_wait_ms"`
	FiredLate float64 `json:"fired_late_ms"`
}

// book is one chain's resting positions.
type book struct {
	BookFigures
	generator *load.Generator
	due       dueTimes
	// drifted gets the time at which the Drifting one is due.
	drifted chan time.Time
}

func (c *race) restPositions(ctx context.Context) (err error) {
	config, b := c.load(), &book{drifted: make(chan time.Time, 1)}
	config.Patience, c.book, b.due.onDue = bookPatience, b, b.noteDrift
	if b.generator, err = c.run.generator(config); err != nil {
		return err
	}
	c.run.say("resting %d positions on %s", c.run.contest.real.positions, c.name)
	err = b.generator.RestPositions(ctx, c.run.contest.real.positions)
	counts := b.generator.Counts()
	b.Accepted = counts.Saved + counts.Repeated // A client's second try may be answered before its first.
	return err
}

// watchBook counts what the book costs at rest, and then lets one position drift across its bound.
func (c *race) watchBook(ctx context.Context) (err error) {
	if err := c.book.due.follow(ctx, c.run); err != nil {
		return err
	}
	var shares, calls [2]float64
	for i, wait := range []time.Duration{bookLead, bookSpan} {
		if err := load.Sleep(ctx, wait); err != nil {
			return err
		}
		if shares[i], calls[i], err = c.quotaSeconds(ctx); err != nil {
			return err
		}
	}
	c.book.QuotaShare, c.book.DriftDue = ratio(shares[1]-shares[0], bookSpan.Seconds()), Forever
	c.book.CallsPerS = ratio(calls[1]-calls[0], bookSpan.Seconds())

	if err := c.mineFirst(ctx, c.book.generator.Drift()); err != nil {
		return err
	}
	crossed := time.Now()
	select {
	case due := <-c.book.drifted:
		c.book.DriftDue = millis(due.Sub(crossed))
	case <-time.After(driftLimit):
	case <-ctx.Done():
	}
	return ctx.Err()
}

// quotaSeconds is all the units that the providers have served, in seconds of their joint quota, and all the calls.
func (c *race) quotaSeconds(ctx context.Context) (seconds, served float64, err error) {
	status, err := c.control.Status(ctx)
	var used, quota float64
	for _, e := range status.Endpoints {
		quota += e.Faults.WeightedLimit
		for method, calls := range e.Calls {
			used, served = used+float64(calls)*float64(e.Faults.Weight(method)), served+float64(calls)
		}
	}
	return used / quota, served, err
}

func (b *book) noteDrift(key string, due time.Time) {
	if load.KindOf(key) == load.Drifting {
		b.drifted <- due
	}
}

// figures is nil without a book.
func (b *book) figures(c *race, entrants []entrant, overFloor float64) *BookFigures {
	if b == nil {
		return nil
	}
	var waits []float64
	for _, e := range entrants {
		at, due := b.due.of(e.Key)
		if !due { // Its event was missed, so the time since the move counts.
			at = e.due
		}
		waits = append(waits, waited(e.Order, at.UnixNano(), e.Included))
		switch {
		case load.KindOf(e.Key) != load.Exposed:
		case due:
			b.Due = max(b.Due, millis(at.Sub(c.sealed(c.firedIn))))
		default:
			b.Due = Forever
		}
	}
	slices.Sort(waits)
	b.FiredWait = percentile(waits, 99)
	b.FiredLate = min(lateBy(b.FiredWait, millis(firedLimit)), overFloor)
	return &b.BookFigures
}
