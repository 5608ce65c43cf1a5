package follow

import (
	"context"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/policy"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// testFeeds fetches each feed, and has a quorum run its update call from an address, as a plain order's check does.
// An oracle may take updates only from the guard, so one that fails is tried from there too.
func (s *sifter) testFeeds(ctx context.Context, rules *policy.Rules, feeds []order.Feed, from common.Address) []wire.FeedTest {
	tests, queries := make([]wire.FeedTest, len(feeds)), make([]chain.Query, len(feeds))
	for i := range feeds {
		queries[i] = chain.Query{Kind: chain.Fetch, Append: &feeds[i]}
		if update := rules.Update(feeds[i]); update != nil {
			queries[i] = chain.Query{Kind: chain.Call, From: from, Call: *update, Append: &feeds[i]}
		}
	}
	var refused []int
	var behind []chain.Query
	for i, answer := range s.ask(ctx, queries, 0) {
		switch {
		case answer.Status == chain.Answered:
			tests[i].Passed = true
		case answer.FromSource:
			tests[i].Failure = answer.Detail
		case answer.Status == chain.Reverted && from != common.Address{}:
			tests[i] = wire.FeedTest{Failure: chain.UpdateRefuses(feeds[i], answer.Detail), Refused: true}
			view := chain.EmptyView()
			if view.Behind(feeds[i]); rules.HasGuard() {
				refused, behind = append(refused, i), append(behind, view)
			}
		}
	}
	for k, answer := range s.ask(ctx, behind, 0) {
		if !answer.FromSource {
			tests[refused[k]] = wire.FeedTest{Passed: answer.Status == chain.Answered}
		}
	}
	return tests
}
