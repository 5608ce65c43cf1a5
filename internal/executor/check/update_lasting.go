package check

import (
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// A check runs at its block's time, which has passed. Bytes that a call carries must also be good in the next block,
// so their update call is run at its time too. See journal/bug-432-a-price-too-old-for-the-next-block.md.

// LastingTest is that run.
type LastingTest struct {
	update
	// ahead is the seconds from the head to that block.
	ahead uint64
}

// TestLasting adds the run for a block with this timestamp. It returns nil if there is none to make. feed may be nil.
func (p *Plan) TestLasting(from common.Address, feed *order.Feed, head *chain.Head, timestamp uint64) *LastingTest {
	if feed == nil || timestamp <= head.Time+1 {
		return nil
	}
	call := p.Update(*feed)
	if call == nil {
		return nil
	}
	run := chain.Query{Kind: chain.Call, From: from, Call: *call, Append: feed, Time: timestamp}
	at := p.share(sharedRead{kind: chain.Call, update: true, feed: *feed}, run)
	return &LastingTest{update{*feed, at}, timestamp - head.Time}
}

// Amend lets a check's pass stand only if the run has passed too, on as many endpoints. t may be nil.
func (t *LastingTest) Amend(result Result, answers []chain.Answer) Result {
	if t == nil || !result.Passed {
		return result
	}
	run := &answers[t.at]
	if run.Status == chain.Answered && run.Earlier != nil { // That is the block which two endpoints have.
		run = &run.Earlier.Answer
	}
	switch {
	case run.Status == chain.Reverted:
		return Unfed(chain.UpdateRefuses(t.feed, fmt.Sprintf("it would fail in the next block, %d s after the newest", t.ahead)))
	case run.Status != chain.Answered:
		return unknown("the update call of source %q could not be run at the next block's time: %s", t.feed.Source, run.Detail)
	case run.Short && !result.Alone:
		return unknown("only one RPC endpoint has run the update call of source %q at the next block's time, which needs %s", t.feed.Source, chain.TimeOverride)
	}
	return result
}

// CarriedTest is a LastingTest for a guarded order. The lens makes its updates, from where the guard stands.
type CarriedTest struct {
	at    int
	ahead uint64
}

// TestCarried is TestLasting for all the updates that a carrier makes for an order.
func (p *Plan) TestCarried(terms *Carriage, signer common.Address, spec *order.Spec, timestamp uint64) *CarriedTest {
	supplies := slices.DeleteFunc(terms.Manifest.SuppliesOf(spec), func(s order.Supply) bool { return s.Update == nil })
	if len(supplies) == 0 || timestamp <= terms.Head.Time+1 {
		return nil
	}
	run := chain.EmptyView()
	run.From, run.Guard, run.Supplies, run.Time = signer, terms.Manifest.Guard, supplies, timestamp
	return &CarriedTest{p.share(sharedRead{update: true, behind: order.NameOfFeeds(slices.Collect(spec.Feeds()))}, run), timestamp - terms.Head.Time}
}

// Amend lets a check's pass stand unless a quorum has seen an update fail. The order needs no proof of the opposite,
// since a price that is too old only has the guard skip it. t may be nil.
func (t *CarriedTest) Amend(result Result, answers []chain.Answer) Result {
	if t == nil || !result.Passed {
		return result
	}
	if run := &answers[t.at]; run.UpdateFailed && run.Agreed {
		return Unfed(fmt.Sprintf("in the next block, %d s after the newest, %s", t.ahead, run.Detail))
	}
	return result
}
