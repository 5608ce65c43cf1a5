package bench

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-perps/kestrel/internal/lab/audit"
	"github.com/kestrel-perps/kestrel/internal/lab/ideal"
	"github.com/kestrel-perps/kestrel/internal/lab/load"
)

// ChurnFigures say how much of R9's churn came in time.
type ChurnFigures struct {
	Taken     int `json:"rival_took"`
	Cancelled int `json:"cancelled_in_time"`
	Revised   int `json:"revised_in_time"`
}

// upset is what happens to one chain's stops while they land.
type upset struct {
	ChurnFigures
	// rival has the rival's calls by slot.
	rival          map[int][][]byte
	secondThoughts func(context.Context) int
}

// swings is when the price is back above the stops: for length slots from first, and from second. The peak lies between.
type swings struct{ first, peak, second, length int }

// swings leaves an eighth of the span before the first rebound, and one on each side of the peak.
func (c *race) swings() swings {
	eighth := max(1, int(math.Round(float64(c.span(c.run.Orders))/float64(c.rules.BlockTime)/8)))
	s := swings{first: eighth, length: c.wickSlots()}
	s.peak = s.first + s.length + 1 + eighth
	s.second = s.peak + eighth
	return s
}

func (s swings) up(slot int) bool {
	return slot >= s.first && slot < s.first+s.length || slot >= s.second && slot < s.second+s.length
}

// barred reports whether a slot is of no use: its block opens with a price above the stops, or no check can have seen it fall again.
func (s swings) barred(slot int) bool { return s.up(slot) || s.up(slot-1) }

// planChurn spreads the rival's calls over the slots before the peak in which the stops can run.
func (c *race) planChurn(generator *load.Generator) {
	c.churn = &upset{rival: map[int][][]byte{}, secondThoughts: generator.SecondThoughts()}
	var slots []int
	for slot, s := 0, c.swings(); slot < s.peak; slot++ {
		if !s.barred(slot) {
			slots = append(slots, slot)
		}
	}
	for i, call := range generator.RivalTrades() {
		slot := slots[i%len(slots)]
		c.churn.rival[slot] = append(c.churn.rival[slot], call)
	}
}

func (c *race) playChurn(ctx context.Context) error {
	work, working := errgroup.WithContext(ctx)
	for slot, calls := range c.churn.rival {
		for _, call := range calls {
			work.Go(func() error { return cmp.Or(c.during(working, slot), c.mineFirst(working, call)) })
		}
	}
	work.Go(func() error {
		err := c.during(working, c.swings().peak)
		c.churn.Revised = c.churn.secondThoughts(working)
		return err
	})
	if err := work.Wait(); err != nil {
		return err
	}
	return c.awaitTrades(ctx, c.owed, c.cascadeLimit())
}

// rivalsOrders take the room that the rival's calls do, ahead of an ideal sender's own.
func (c *race) rivalsOrders() (orders []ideal.Order) {
	if c.churn == nil {
		return nil
	}
	for slot, calls := range c.churn.rival {
		order := ideal.Order{Due: time.Duration(slot-1) * c.rules.BlockTime, Gas: load.RivalGas, Urgent: true}
		orders = append(orders, slices.Repeat([]ideal.Order{order}, len(calls))...)
	}
	return orders
}

// figures is nil without churn.
func (ch *upset) figures(c *race) *ChurnFigures {
	if ch == nil {
		return nil
	}
	unlanded := map[load.Kind]int{}
	for _, o := range c.run.orders() {
		if o.ChainID == c.config.ChainID && o.Verdict != audit.Confirmed {
			unlanded[load.KindOf(o.Key)]++
		}
	}
	ch.Taken, ch.Cancelled = unlanded[load.Contested], unlanded[load.Withdrawn]
	return &ch.ChurnFigures
}

func (f *ChurnFigures) String() string {
	return fmt.Sprintf("a rival took %d, and %d were cancelled and %d revised in time", f.Taken, f.Cancelled, f.Revised)
}
