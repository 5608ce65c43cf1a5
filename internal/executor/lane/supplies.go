package lane

import (
	"errors"
	"slices"

	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/executor/check"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// fetching is one read of the feeds that some orders name.
type fetching struct {
	feeds []order.Feed
	// fetched is nil until it is answered.
	fetched map[order.Feed]chain.Fetched
}

func (f *fetching) add(item *wire.Item) {
	for feed := range item.Spec.Feeds() {
		if !slices.Contains(f.feeds, feed) {
			f.feeds = append(f.feeds, feed)
		}
	}
}

func (f *fetching) queries() (queries []chain.Query) {
	for _, feed := range f.feeds {
		queries = append(queries, chain.Query{Kind: chain.Fetch, Append: &feed})
	}
	return queries
}

func (f *fetching) take(answers []chain.Answer) {
	f.fetched = map[order.Feed]chain.Fetched{}
	for i, feed := range f.feeds {
		f.fetched[feed] = (chain.Fetched{Data: answers[i].Data})
		if answers[i].Status != chain.Answered {
			f.fetched[feed] = chain.Fetched{Err: errors.New(answers[i].Detail)}
		}
	}
}

// lack returns why one of an order's feeds has no bytes, or nil.
func (f *fetching) lack(spec *order.Spec) error {
	for feed := range spec.Feeds() {
		if err := f.fetched[feed].Err; err != nil {
			return err
		}
	}
	return nil
}

// suppliedCarriage is carriage, with the bytes that have been fetched.
func (l *Lane) suppliedCarriage(head *chain.Head, f *fetching) *check.Carriage {
	terms := l.carriage(head)
	terms.NeedsCap = l.cfg.Policy.NeedsCap(head.GasLimit)
	for _, feed := range f.feeds {
		if got := f.fetched[feed]; got.Err == nil {
			terms.Manifest.Supplies = append(terms.Manifest.Supplies, order.Supply{Feed: feed, Data: got.Data, Update: l.cfg.Policy.UpdateWith(feed, terms.Generous())})
		}
	}
	return terms
}

// valueToJoin returns the wei that an order adds to a carrier of some riders: its own value, and that of each update that none of them needs.
func valueToJoin(terms *check.Carriage, spec *order.Spec, riders []*check.Rider) *uint256.Int {
	value := spec.Call.Value
	for _, supply := range terms.Manifest.SuppliesOf(spec) {
		paid := slices.ContainsFunc(riders, func(r *check.Rider) bool { return r.Spec.Names(supply.Feed) })
		if supply.Update != nil && !paid {
			value.Add(&value, &supply.Update.Call.Value)
		}
	}
	return &value
}
