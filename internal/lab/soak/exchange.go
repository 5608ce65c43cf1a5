package soak

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"net/http"
	"sync"
	"time"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/load"
	"github.com/kestrel-perps/kestrel/internal/lab/perps"
	"github.com/kestrel-perps/kestrel/internal/lab/simchain"
)

const (
	tick = 20 * time.Millisecond
	// patience is how long a client tries before it leaves a call's fate unknown.
	patience = 8 * time.Second
	readers  = 64
)

// afterwards is the longest that a client waits before it cancels or repeats an order.
var afterwards = map[kind]time.Duration{dropped: 30 * time.Second, raced: 200 * time.Millisecond, repeated: 5 * time.Second, flood: 40 * time.Second}

// call makes one call of the exchange, unless it is recovering, in which case it waits.
func (r *run) call(do func(context.Context)) {
	r.trading.RLock()
	defer r.trading.RUnlock()
	ctx, cancel := context.WithTimeout(r.ctx, patience)
	defer cancel()
	do(ctx)
}

// trade makes orders at the rate until ctx ends. It makes none during the recovery, and does not catch up on those.
func (r *run) trade(ctx context.Context) {
	var calls sync.WaitGroup
	defer calls.Wait()
	random, last := r.dice(1), time.Now()
	r.every(ctx, tick, func() {
		r.trading.RLock()
		defer r.trading.RUnlock()
		pairs := int(min(time.Since(last), time.Second).Seconds() * float64(r.Rate) / 2)
		if last = last.Add(time.Duration(2*pairs) * time.Second / time.Duration(r.Rate)); time.Since(last) > time.Second {
			last = time.Now()
		}
		orders, api, modern := make([]*Order, 2*pairs), cmp.Or(r.audited, r.api), r.hasServices.Load()
		r.locked(func() {
			for i := range orders {
				orders[i] = newOrder(r.Seed, len(r.record.Orders), modern)
				orders[i].api, orders[i].Limited = api, r.GasLimits
				r.record.Orders = append(r.record.Orders, orders[i])
			}
		})
		calls.Go(func() { r.submit(api, true, orders...) })
		for _, o := range orders {
			if most := afterwards[o.Kind]; most != 0 {
				wait := time.Duration(random.Int64N(int64(most)))
				calls.Go(func() { r.followUp(ctx, o, wait) })
			}
		}
	})
}

func (r *run) followUp(ctx context.Context, o *Order, wait time.Duration) {
	if load.Sleep(ctx, wait) != nil {
		return
	}
	var skip bool
	r.locked(func() {
		skip = o.Kind == flood && (o.Refused || len(o.Ends) > 0) || o.Kind == repeated && o.Accepted == 0
	})
	switch {
	case skip:
	case o.Kind == repeated:
		r.submit(o.api, false, o)
	default:
		r.cancel(o)
	}
}

func (r *run) cancel(o *Order) {
	r.call(func(ctx context.Context) {
		r.locked(func() { o.CancelSent = cmp.Or(o.CancelSent, now()) })
		result, _ := o.api.Cancel(ctx, o.key()) // The result holds the error.
		r.noteCancel(o, result)
	})
}

func (r *run) submit(api *client.Client, first bool, orders ...*Order) {
	requests := make([]client.Request, len(orders))
	for i, o := range orders {
		requests[i] = o.request()
	}
	r.call(func(ctx context.Context) {
		results, _ := api.SubmitBatch(ctx, requests) // Each result has its error.
		for i, result := range results {
			r.noteSubmit(orders[i], result)
			r.locked(func() { orders[i].Refused = first && !orders[i].Replayed && errors.Is(result.Err, client.ErrNotSaved) })
		}
	})
}

func (r *run) noteSubmit(o *Order, result client.Result) {
	r.locked(func() {
		if result.Err == nil && o.Accepted == 0 {
			o.Accepted = now()
		}
	})
	r.noteOrder(result.Order)
}

func (r *run) noteCancel(o *Order, result client.Result) {
	r.locked(func() {
		if result.Status == http.StatusOK && o.Never == 0 {
			o.Never = now()
		}
	})
	r.noteOrder(result.Order)
}

func (r *run) noteOrder(shown *client.Order) {
	if shown == nil || shown.Void {
		return
	}
	for i, try := range shown.Tries {
		end := endOf(0, &client.Event{State: client.Queued, Reason: try.Failure.Reason, Tries: uint64(i + 1)})
		end.Carried = try.Carrier != nil
		r.noteEnd(shown.Key, end)
	}
	event := client.Event{Key: shown.Key, State: shown.State, Successor: shown.Successor, OutOfTurn: shown.OutOfTurn, Tries: uint64(len(shown.Tries))}
	if shown.Failure != nil {
		event.Reason = shown.Failure.Reason
	}
	r.noteEvent(&event)
}

func (r *run) noteEvent(e *client.Event) {
	if e.State.Ended() || e.Reason != "" {
		r.noteEnd(e.Key, endOf(0, e))
	}
}

// noteEnd takes an end whose Try does not yet count the key's predecessors.
func (r *run) noteEnd(key string, end End) {
	if n, successors, ours := parseKey(key); ours {
		end.Try += successors
		r.locked(func() { r.record.Orders[n].noteEnd(end) })
	}
}

// followEvents notes ends until stopEvents is called.
func (r *run) followEvents(cursor string) {
	ctx, cancel := context.WithCancel(r.ctx)
	var follower sync.WaitGroup
	r.stopEvents = func() { cancel(); follower.Wait() }
	follower.Go(func() {
		for event, err := range r.api.Events(ctx, cursor) {
			if err == nil {
				r.noteEvent(event)
			} else if ctx.Err() == nil {
				r.check(fmt.Errorf("following events: %w", err))
			}
		}
	})
}

// movePrices lets the gate lapse now and then, and fires the stops: for a block, or for a cascade. Once going has
// ended, every stop must run. It repeats itself, since a reorg may forget a move.
func (r *run) movePrices(ctx, going context.Context, chainID uint64) {
	random := r.dice(2 * chainID)
	hold := func(d time.Duration, wavePrice, guardPrice uint64) {
		move := simchain.Outside{To: perps.Address, Data: perps.SetPrices(wave, []uint64{wavePrice, guardPrice}), InSlot: true}
		for end := time.Now().Add(d); ctx.Err() == nil; {
			_, _ = r.chains[chainID].MineOutside(ctx, move) // The judge reads the prices from the blocks.
			if !time.Now().Before(end) {
				return
			}
			r.sleep(min(time.Until(end), time.Second))
		}
	}
	for going.Err() == nil {
		hold(random.span(15*time.Second), high, high)
		switch random.IntN(4) {
		case 0:
			hold(random.span(6*time.Second), high, low)
		case 1:
			hold(0, low, high)
		case 2:
			// The stops are signed and mined, and a reorg leaves them to be sent again under a false precondition.
			hold(0, low, high)
			hold(0, low, high)
			hold(0, low, high)
			lapse := simchain.Outside{To: perps.Address, Data: perps.SetPrices(wave, []uint64{low, low})}
			r.check(second(r.chains[chainID].Reorg(ctx, simchain.Reorg{Depth: 2, Orphans: simchain.OrphansForgotten, First: []simchain.Outside{lapse}})))
			hold(random.span(10*time.Second), low, low)
		default:
			hold(random.span(10*time.Second), low, high)
		}
	}
	hold(math.MaxInt64, low, high)
}

// tradeEverything adds a little of the lab's usual load, whose other kinds of order only the audit judges.
func (r *run) tradeEverything(ctx context.Context) {
	end, _ := ctx.Deadline()
	generator, err := load.New(load.Config{
		Seed: r.Seed, Chains: roomyChains, Mix: load.Everything(), Stages: []load.Stage{{Rate: r.Rate/50 + 1, Duration: max(time.Second, time.Until(end))}},
	}, r.audited, r.audit)
	if r.check(err) {
		_ = generator.Run(r.ctx, time.Now()) // It fails only when the run is interrupted.
	}
}
