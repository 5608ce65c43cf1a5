package check

import (
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// A source that repeats its bytes is either steady or frozen. Its update call tells which, if that looks at their age.
// It does if it takes them now, and refuses them in a much later block. See journal/bug-299-steady-source.md.

// longAfter is more seconds than any signed price lasts.
const longAfter = 30 * 24 * 60 * 60

// AgeTest has the indexes of those two runs, for each of an order's update calls.
type AgeTest []struct{ now, later int }

// TestAge adds the runs.
func (s *Sizing) TestAge(p *Plan, from common.Address, spec *order.Spec, updateOf func(order.Feed) *order.Update) (test AgeTest) {
	for feed := range spec.Feeds() {
		update := updateOf(feed)
		if update == nil {
			return nil
		}
		run := func(at uint64) int {
			call := chain.Query{From: from, Call: update.Call, Append: &feed, Gas: min(update.Gas, s.ample()), Price: s.Head.BaseFee}
			series := chain.Series{Calls: []chain.Query{call}, Start: at, BlockGas: s.Head.GasLimit, BaseFee: s.Head.BaseFee, Aside: true}
			return p.Add(chain.Query{Kind: chain.Simulate, Series: &series, Append: &feed})
		}
		test = append(test, struct{ now, later int }{run(s.Start), run(s.Start + longAfter)})
	}
	return test
}

// Passed reports whether every update call refuses old bytes.
func (t AgeTest) Passed(answers []chain.Answer) bool {
	for _, runs := range t {
		now, later := &answers[runs.now], &answers[runs.later]
		if now.Status != chain.Answered || later.Status != chain.Answered || !now.Runs[0].Succeeded || later.Runs[0].Succeeded ||
			slices.ContainsFunc(later.Voices, func(v chain.Voice) bool { return v.Succeeded }) {
			return false
		}
	}
	return len(t) > 0
}
