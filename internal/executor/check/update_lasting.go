package check

import (
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// A check runs at its block's time, which has passed. Bytes that a call carries must also be good in the next block,
// so their update call is run there too. See journal/bug-432-a-price-too-old-for-the-next-block.md.

// LastingTest is that run.
type LastingTest struct {
	update
	// ahead is the seconds from the head to that block.
	ahead uint64
}

// TestLasting adds the run for a block with this timestamp. It returns nil if there is none to make. feed may be nil.
func (s *Sizing) TestLasting(p *Plan, from common.Address, feed *order.Feed, timestamp uint64) *LastingTest {
	start := timestamp - 1 // A series has a block of its own before its call's.
	if feed == nil || start <= s.Head.Time {
		return nil
	}
	call := p.Update(*feed)
	if call == nil {
		return nil
	}
	series := chain.Series{
		Calls: []chain.Query{{From: from, Call: *call, Append: feed, Gas: s.ample(), Price: s.Head.BaseFee}},
		Start: start, BlockGas: s.Head.GasLimit, BaseFee: s.Head.BaseFee, Capped: true, Aside: true,
	}
	at := p.share(sharedRead{kind: chain.Simulate, update: true, feed: *feed}, chain.Query{Kind: chain.Simulate, Series: &series, Append: feed})
	return &LastingTest{update{*feed, at}, timestamp - s.Head.Time}
}

// Result passes if the run did on some endpoint, or if the endpoints say that they cannot make it. Silence is no pass, and nor is a rate limit.
func (t *LastingTest) Result(answers []chain.Answer) Result {
	switch run := &answers[t.at]; {
	case run.Status != chain.Answered && run.Limit == 0:
		return unknown("the update call of source %q could not be run at the next block's time: %s", t.feed.Source, run.Detail)
	case run.Status != chain.Answered, run.Runs[0].Succeeded, slices.ContainsFunc(run.Voices, func(v chain.Voice) bool { return v.Succeeded }):
		return Result{Passed: true}
	}
	return Unfed(chain.UpdateRefuses(t.feed, fmt.Sprintf("it would fail in the next block, %d s after the newest", t.ahead)))
}
