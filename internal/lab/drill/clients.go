package drill

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/load"
	"github.com/kestrel-perps/kestrel/internal/lab/perps"
)

const (
	// Stops rest until their market, in which no other load trades, falls to crashPrice.
	stopMarket = perps.Markets - 1
	crashPrice = 1
	// Of ten orders, two are stops. Half of those, and one of the others, are cancelled.
	kinds = 10
	// A stop is cancelled within restTime, so a backup holds many that are cancelled after it.
	restTime = 6 * time.Second
	tick     = 20 * time.Millisecond
	traders  = 1000
)

// order is what the exchange knows of one key.
type order struct {
	client.Request
	acknowledged bool
	// cancelled means that a cancellation was sent, and never that one was answered "it will never execute".
	cancelled, never bool
	last             *client.Order
}

// mustNotRun includes a cancelled stop, whatever the answer was: its trigger was false until after the replay.
func (o *order) mustNotRun() bool { return o.never || o.cancelled && o.Trigger != nil }

func (d *drill) newOrder(n int) *order {
	key := fmt.Sprintf("drill-%x-%d", d.Seed, n)
	trader := common.BytesToAddress(fmt.Append(nil, n%traders))
	o := &order{Request: client.Request{
		Key: key, ChainID: d.Cluster.Chains[n/kinds%len(d.Cluster.Chains)].ChainID, To: perps.Address,
		Data: perps.Execute(perps.KeyHash(key), trader, 0, 1, 0), GasLimit: perps.OrderGas,
	}}
	if n%kinds < 2 {
		o.Trigger = &client.Condition{To: perps.Address, Data: perps.Price(stopMarket), Op: client.Lte, Value: client.Int(crashPrice)}
	}
	return o
}

// trade submits and cancels until stop is called. Nothing else may touch the orders meanwhile.
func (d *drill) trade(ctx context.Context) (stop func()) {
	ctx, end := context.WithCancel(ctx)
	var clients sync.WaitGroup
	clients.Go(func() {
		random := rand.New(rand.NewPCG(d.Seed, 0))
		for start := time.Now(); load.Sleep(ctx, tick) == nil; {
			for due := int(time.Since(start).Seconds() * float64(d.Rate)); len(d.orders) < due; {
				n := len(d.orders)
				o, rest := d.newOrder(n), time.Duration(random.Int64N(int64(restTime)))
				d.orders = append(d.orders, o)
				clients.Go(func() { d.live(ctx, o, n%kinds, rest) })
			}
		}
	})
	return func() {
		end()
		clients.Wait()
	}
}

func (d *drill) live(ctx context.Context, o *order, kind int, rest time.Duration) {
	try, giveUp := context.WithTimeout(ctx, patience)
	_, err := d.api.Submit(try, &o.Request)
	giveUp()
	o.acknowledged = err == nil
	if kind == 0 && load.Sleep(ctx, rest) == nil || kind == kinds-1 {
		// A saved stop's cancellation outlasts any fault, or the stores might have no acknowledged one to lose.
		if kind != 0 || !o.acknowledged {
			ctx, giveUp = context.WithTimeout(ctx, patience)
			defer giveUp()
		}
		_ = d.cancel(ctx, o) // It is replayed in any case.
	}
}

// cancel returns an error unless the cancellation was answered.
func (d *drill) cancel(ctx context.Context, o *order) error {
	o.cancelled = true
	result, err := d.api.Cancel(ctx, o.Key)
	o.never = o.never || err == nil && result.Status == http.StatusOK
	if result.Status == http.StatusConflict {
		return nil
	}
	return err
}

// countLost counts the orders that are open again although their cancellation was acknowledged.
func (d *drill) countLost(ctx context.Context) error {
	open := map[string]bool{}
	for o, err := range d.api.Orders(ctx, "drill-") {
		if errors.Is(err, client.ErrIncomplete) {
			break
		} else if err != nil {
			return err
		}
		open[o.Key] = o.Held
	}
	for _, o := range d.orders {
		if o.never && open[o.Key] {
			d.LostCancellations++
		}
	}
	return nil
}

// replay is the exchange's one call. heard is called once only the operator's steps are left.
func (d *drill) replay(ctx context.Context, heard func()) error {
	history := client.History{OnHeard: heard}
	for _, o := range d.orders {
		if history.Orders = append(history.Orders, o.Request); o.cancelled {
			history.Cancelled = append(history.Cancelled, o.Key)
		}
	}
	results, err := d.api.Replay(ctx, history)
	for i, result := range results {
		o := d.orders[i]
		o.never = o.never || o.cancelled && result.Status == http.StatusOK
		d.expect(result.Err == nil || o.cancelled && result.Status == http.StatusConflict, "replaying %s: %v", o.Key, result.Err)
		if o.acknowledged && !o.cancelled && result.Order != nil && result.Order.AcceptedAt.After(d.restoredAt) {
			d.Lost++
		}
	}
	return err
}

// submit sends orders again, and shows each result to note.
func (d *drill) submit(ctx context.Context, orders []*order, note func(*order, client.Result)) error {
	requests := make([]client.Request, len(orders))
	for i, o := range orders {
		requests[i] = o.Request
	}
	results, _ := d.api.SubmitBatch(ctx, requests) // Each result has its error.
	for i, result := range results {
		note(orders[i], result)
	}
	return ctx.Err()
}

// finish submits every key, the cancelled ones too, until its order has ended.
func (d *drill) finish(ctx context.Context) error {
	for open := slices.Clone(d.orders); len(open) > 0; {
		err := d.submit(ctx, open, func(o *order, result client.Result) {
			o.last = result.Order
			barred := result.Problem != nil && result.Problem.Code == client.CodeCancelled && o.cancelled
			d.expect(result.Err == nil || barred, "submitting %s again: %v", o.Key, result.Err)
		})
		open = slices.DeleteFunc(open, func(o *order) bool { return o.last == nil || o.last.State.Ended() })
		if err != nil || load.Sleep(ctx, time.Second) != nil {
			return fmt.Errorf("%d orders have not ended: %w", len(open), ctx.Err())
		}
	}
	return nil
}
