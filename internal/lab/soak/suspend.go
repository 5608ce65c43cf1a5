package soak

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/stops"
)

// An operator suspends some traders' orders, or a watch's, whatever else is wrong meanwhile.

// operatorDice is a stream of its own, so that a seed's faults are what they are without suspensions.
const operatorDice = 5

// suspendOften goes on until ctx ends. The audit knows of no lift, so one may cancel only before the recovery.
func (r *run) suspendOften(ctx context.Context, d dice, mayCancel bool) {
	for r.linger(ctx, d.span(20*time.Second)); ctx.Err() == nil; r.linger(ctx, d.span(20*time.Second)) {
		span := d.span(30 * time.Second)
		r.suspend(d, mayCancel && d.IntN(2) == 0, func() { r.linger(ctx, span) })
	}
}

func (r *run) suspend(d dice, cancels bool, meanwhile func()) {
	s := Suspension{ChainID: pick(d, roomyChains...), Cancels: cancels}
	if many := pick(d, 100, 1000, 1000, 0); many != 0 { // Traders take turns, so it names the next so many.
		r.locked(func() { s.Prefix = fmt.Sprint("{soak-", (len(r.record.Orders)/2/many+1)%(traders/many)) })
	}
	input := client.SuspendInput{Name: fmt.Sprint("soak-", d.Uint32()), ChainID: s.ChainID, Prefix: s.Prefix, Ahead: true}
	if s.Prefix == "" {
		input.Contract = &stops.Venue
	}
	lift := client.LiftInput{Name: input.Name, Orders: client.LiftReleases}
	if cancels {
		lift.Orders = client.LiftCancels
	}
	r.logf("suspend %s", describe(input))
	s.May.From = now()
	r.await("a suspension", func(ctx context.Context) error { return second(r.api.Suspend(ctx, input)) })
	s.Must.From = now()
	meanwhile()
	r.await("the list of suspensions", func(ctx context.Context) error {
		listed, err := r.listed(ctx, input.Name)
		if err == nil && (listed == nil || slices.Contains(listed.SetIn, 0)) {
			return errors.New("a shard lacks it")
		} else if err == nil {
			lift.SetIn = listed.SetIn
		}
		return err
	})
	if cancels && s.Prefix != "" {
		s.Due = r.listDue(&s)
	}
	s.Must.To = now()
	r.await("a lift", func(ctx context.Context) error { return second(r.api.Lift(ctx, lift)) })
	s.May.To = now()
	r.logf("  lifted: %s", describe(lift))
	r.locked(func() { r.record.Suspensions = append(r.record.Suspensions, s) })
}

// listDue returns what it could read in time, since any part of the list binds the lift.
func (r *run) listDue(s *Suspension) (due []int) {
	ctx, cancel := context.WithTimeout(r.ctx, 2*time.Second)
	defer cancel()
	for o, err := range r.api.List(ctx, client.Filter{Prefix: s.Prefix}) {
		if err != nil {
			break
		}
		if n, _, ours := parseKey(o.Key); ours && o.ChainID == s.ChainID && o.State != client.Waiting {
			due = append(due, n)
		}
	}
	return due
}

func (r *run) listed(ctx context.Context, name string) (*client.Suspension, error) {
	list, err := r.api.Suspensions(ctx)
	if err != nil {
		return nil, err
	}
	if i := slices.IndexFunc(list.Suspensions, func(s client.Suspension) bool { return s.Name == name }); i >= 0 {
		return &list.Suspensions[i], nil
	}
	return nil, nil //nolint:nilnil // There is none.
}
