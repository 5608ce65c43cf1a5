// Package drill plays an exchange through the loss of its stores' latest history, and judges the
// outcome from the chains.
//
// It trades until something else restores the stores. Its client then makes its one call, Replay,
// and its operator takes the steps of the recovery. At last it fires every stop,
// so that one whose cancellation was forgotten would run.
package drill

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/devnet"
	"github.com/kestrel-perps/kestrel/internal/lab/load"
	"github.com/kestrel-perps/kestrel/internal/lab/perps"
	"github.com/kestrel-perps/kestrel/internal/lab/simchain"
)

const (
	pollPeriod = 200 * time.Millisecond
	// patience bounds one call, so that requests do not pile up while the stores are away.
	patience = 3 * time.Second
)

// Options describe one drill.
type Options struct {
	// Cluster must have simulated chains, and no other clients.
	Cluster devnet.Info
	// Seed makes the keys, so it must be new to the cluster.
	Seed uint64
	// Rate is in orders a second.
	Rate int
	// Manual leaves the steps of the recovery to a person.
	Manual bool
	// OnTry is shown every request.
	OnTry func(*client.Try)
	Log   io.Writer
}

// Result is what a drill found.
type Result struct {
	Keys int `json:"keys"`
	// Ran counts the keys with an effect on chain, and Stopped the cancelled ones that must have none.
	Ran     int `json:"ran"`
	Stopped int `json:"stopped"`
	// Lost counts the acknowledged keys that the restored stores did not know, and LostCancellations
	// the acknowledged cancellations.
	Lost              int `json:"lost"`
	LostCancellations int `json:"lost_cancellations"`
	Adopted           int `json:"adopted"`
	// Seconds runs from the first sight of the recovery to its end.
	Seconds   float64   `json:"seconds"`
	ResumedAt time.Time `json:"resumed_at"`
	Findings  []string  `json:"findings"`
}

func (r *Result) String() string {
	var b strings.Builder
	fmt.Fprintf(&b, "%d keys: %d ran, %d were stopped by a cancellation\n", r.Keys, r.Ran, r.Stopped)
	fmt.Fprintf(&b, "the stores had lost %d keys and %d cancellations; %d transactions were adopted, and the recovery took %.1f s\n",
		r.Lost, r.LostCancellations, r.Adopted, r.Seconds)
	for _, finding := range r.Findings {
		fmt.Fprintf(&b, "FINDING: %s\n", finding)
	}
	return b.String()
}

type drill struct {
	Options
	Result
	api    *client.Client
	orders []*order
	// restoredAt is when the recovery was first seen. An acknowledged order that is accepted later had been lost.
	restoredAt time.Time
}

// Run trades until the cluster is restored, and returns once every order has ended after that. The
// error means that it did not come so far.
func Run(ctx context.Context, options Options) (*Result, error) {
	api, err := client.New(load.BoundSockets(client.Config{URLs: options.Cluster.API, Token: options.Cluster.Token, OnTry: options.OnTry}))
	if err != nil {
		return nil, err
	}
	defer api.Close()
	d := &drill{Options: options, api: api}
	if before, err := api.Recovery(ctx); err != nil || before.Next != client.StepNone {
		return nil, errors.Join(errors.New("the cluster must be up, with nothing left to recover"), err)
	}
	cursor, err := api.Cursor(ctx)
	if err = errors.Join(err, d.setPrice(ctx, perps.InitialPrice(stopMarket))); err != nil {
		return nil, err
	}
	d.logf("trading: restore the stores now")
	stop := d.trade(ctx)
	err = d.await(ctx, func(r *client.Recovery) bool { return len(r.Shards) > 0 })
	d.restoredAt = time.Now()
	stop()
	if err != nil {
		return nil, err
	}
	if err := d.recover(ctx); err != nil {
		return nil, err
	}
	d.ResumedAt = time.Now()
	d.Seconds = d.ResumedAt.Sub(d.restoredAt).Seconds()
	d.expectGone(ctx, cursor)
	d.logf("resumed: submitting every key again, and firing the stops")
	if err := errors.Join(d.setPrice(ctx, crashPrice), d.finish(ctx)); err != nil {
		return nil, err
	}
	return &d.Result, d.judge(ctx)
}

func (d *drill) logf(format string, args ...any) {
	_, _ = fmt.Fprintf(d.Log, "%s %s\n", time.Now().UTC().Format("15:04:05.000"), fmt.Sprintf(format, args...))
}

// expect notes the first few findings.
func (d *drill) expect(ok bool, format string, args ...any) {
	const most = 20
	if !ok && len(d.Findings) < most {
		d.Findings = append(d.Findings, fmt.Sprintf(format, args...))
	}
}

func (d *drill) setPrice(ctx context.Context, price uint64) error {
	for _, chain := range d.Cluster.Chains {
		control, err := simchain.NewControl(chain.Control)
		if err == nil {
			_, err = control.MineOutside(ctx, simchain.Outside{To: perps.Address, Data: perps.SetPrice(stopMarket, price)})
		}
		if err != nil {
			return fmt.Errorf("setting a price on chain %d, which must be simulated: %w", chain.ChainID, err)
		}
	}
	return nil
}

// await polls until the recovery meets a condition.
func (d *drill) await(ctx context.Context, done func(*client.Recovery) bool) error {
	for {
		try, cancel := context.WithTimeout(ctx, patience)
		r, err := d.api.Recovery(try)
		if cancel(); err == nil && done(r) {
			return nil
		}
		if ended := load.Sleep(ctx, pollPeriod); ended != nil {
			return fmt.Errorf("%w; the recovery stands at %+v, %v", ended, r, err) //nolint:errorlint // err may be nil.
		}
	}
}

func (d *drill) recover(ctx context.Context) error {
	d.logf("the stores have gone back in time: replaying %d keys", len(d.orders))
	if err := d.countLost(ctx); err != nil {
		return err
	}
	parts, ctx := errgroup.WithContext(ctx)
	parts.Go(func() error {
		return d.replay(ctx, sync.OnceFunc(func() {
			if d.logf("replayed: `kestrel recover` comes next"); !d.Manual {
				parts.Go(func() error { return Operate(ctx, d.api, d.logf) })
			}
		}))
	})
	return parts.Wait()
}

func (d *drill) expectGone(ctx context.Context, cursor string) {
	for event, err := range d.api.Events(ctx, cursor) {
		problem, refused := errors.AsType[*client.Problem](err)
		d.expect(refused && problem.Code == client.CodeCursorGone, "a cursor from before the restore gives %+v, %v", event, err)
		return
	}
}
