package lane

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

const slowFetch = 20 * tick

// fedRig is a rig with sources. The source "down" fails, "slow" takes slowFetch, and any other gives the number of the fetch.
type fedRig struct {
	*rig
	specs   []*order.Spec
	fetches []order.Feed
	// asked has the data of every call that a node was asked to run, and writes each request for signatures.
	asked    []string
	writes   [][]wire.Unsigned
	verdicts []wire.Verdict
	batches  uint64
}

func newFedRig(specs ...*order.Spec) *fedRig {
	r := &fedRig{rig: newRig(simulatedID), specs: specs}
	r.world = r
	r.hand(specs...)
	return r
}

// hand gives the lane a batch of orders that all fetch, or of which none does.
func (r *fedRig) hand(specs ...*order.Spec) {
	r.batches++
	work := &wire.Work{Batch: r.batches, Aside: specs[0].Fetches()}
	for i, spec := range specs {
		spec.ChainID, spec.GasLimit, spec.Call.Data = simulatedID, callGas, []byte(spec.Key)
		work.Items = append(work.Items, wire.Item{Order: order.ID(10*int(r.batches-1) + i + 1), Spec: spec})
	}
	r.Work(work, r.clock)
	r.run(6 * tick)
}

func (r *fedRig) Ready(ready *wire.Ready) {
	r.ready, r.verdicts = *ready, append(r.verdicts, ready.Verdicts...)
}

func (r *fedRig) Read(id uint64, _ order.BlockRef, queries []chain.Query) {
	fetched := map[order.Feed]chain.Fetched{}
	for _, feed := range chain.Feeds(queries) {
		r.fetches = append(r.fetches, feed)
		if fetched[feed] = (chain.Fetched{Data: fmt.Append(nil, "+", len(r.fetches))}); feed.Source == "down" {
			fetched[feed] = chain.Fetched{Err: errors.New("it is down")}
		}
	}
	whole, merge := chain.Complete(queries, fetched)
	answers := make([]chain.Answer, len(whole))
	for i, query := range whole {
		answers[i], r.asked = chain.Answer{Status: chain.Answered, Data: make([]byte, 32)}, append(r.asked, string(query.Call.Data))
	}
	due := r.clock
	if _, slow := fetched[order.Feed{Source: "slow"}]; slow {
		due += slowFetch
	}
	var reply func()
	reply = func() {
		if r.clock < due {
			r.replies = append(r.replies, reply)
			return
		}
		r.Answered(id, merge(answers), r.clock)
	}
	r.replies = append(r.replies, reply)
}

func (r *fedRig) Sign(request *wire.Sign, again bool, except []string) bool {
	r.writes = append(r.writes, request.Txs)
	return r.rig.Sign(request, again, except)
}

// calls returns the data that each write had signed.
func (r *fedRig) calls() (writes []string) {
	for _, txs := range r.writes {
		var calls []string
		for _, tx := range txs {
			calls = append(calls, string(tx.Call.Data))
		}
		writes = append(writes, strings.Join(calls, " "))
	}
	return writes
}

func TestOrdersWaitOnlyForTheSourcesThatTheyName(t *testing.T) {
	eth, down := &order.Feed{Source: "prices", ID: "ETH"}, &order.Feed{Source: "down", ID: "ETH"}
	guard := func(feed *order.Feed) []order.Condition {
		return []order.Condition{{Probe: order.Probe{Append: feed}, Op: order.Eq}}
	}
	slow := &order.Feed{Source: "slow"}
	r := newFedRig(&order.Spec{Key: "late", Append: slow})
	if want := min(r.window()-1, maxBatch); r.ready.Room == 0 || r.ready.Room > want || r.ready.Batch != 0 {
		t.Errorf("while it waits, it says %+v", r.ready)
	}
	r.hand(&order.Spec{Key: "b"})
	r.hand(
		&order.Spec{Key: "a", Append: eth}, &order.Spec{Key: "c", Append: down, SkipSimulate: true},
		&order.Spec{Key: "d", Preconditions: guard(down)}, &order.Spec{Key: "e", Append: new(*eth), Preconditions: guard(eth)},
	)
	r.run(6 * tick)
	if want := []string{"b", "a+2 e+2", "late+1"}; !slices.Equal(r.calls(), want) || !slices.Equal(r.fetches, []order.Feed{*slow, *eth, *down}) {
		t.Errorf("it signed %q after fetching %v", r.calls(), r.fetches)
	}
	if len(r.verdicts) != 2 || slices.ContainsFunc(r.verdicts, func(v wire.Verdict) bool { return !v.Unfed || v.Failure.Reason != order.Undecided }) {
		t.Errorf("its verdicts are %+v", r.verdicts)
	}
}

func TestASignedCallIsCheckedAndBumpedWithItsJournaledBytes(t *testing.T) {
	eth, btc := &order.Feed{Source: "prices", ID: "ETH"}, &order.Feed{Source: "prices", ID: "BTC"}
	r := newFedRig(&order.Spec{Key: "call", Append: eth, Preconditions: []order.Condition{
		{Probe: order.Probe{Data: []byte("same"), Append: eth}, Op: order.Eq}, {Probe: order.Probe{Data: []byte("other"), Append: btc}, Op: order.Eq},
	}})
	journaled := *r.orders[0]
	journaled.Spec, journaled.Appended, r.orders[0] = r.specs[0], r.writes[0][0].Appended, &journaled
	r.tell(&journaled)
	r.fetches, r.asked = r.fetches[:2], nil
	r.run(5 * time.Second)

	bumps := r.writes[1:]
	if len(bumps) == 0 || slices.ContainsFunc(bumps, func(txs []wire.Unsigned) bool { return string(txs[0].Call.Data) != "call+1" || txs[0].Appended != nil }) {
		t.Errorf("it signed %q", r.calls())
	}
	if slices.Contains(r.fetches[2:], *eth) || !slices.Contains(r.asked, "call+1") || !slices.Contains(r.asked, "same+1") || !slices.Contains(r.asked, "other+3") {
		t.Errorf("it fetched %v, and asked %q", r.fetches, r.asked)
	}
}
