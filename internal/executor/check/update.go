package check

import (
	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// A source may name an update call, which verifies its bytes. It runs beside the check, on the same block and with the same bytes.
// While it fails the source is at fault, and its orders wait. While it passes, a failure with those bytes is the order's own.

// update is the index of the answer to a feed's update call.
type update struct {
	feed order.Feed
	at   int
}

// updates adds the update call of each of an order's feeds that has one.
func (p *Plan) updates(spec *order.Spec, signer common.Address) (updates []update) {
	if p.Update == nil {
		return nil
	}
	for feed := range spec.Feeds() {
		if call := p.Update(feed); call != nil {
			query := chain.Query{Kind: chain.Call, From: signer, Call: *call, Append: &feed}
			updates = append(updates, update{feed, p.share(sharedRead{update: true, feed: feed}, query)})
		}
	}
	return updates
}

// verdict passes if the update call did.
func (u update) verdict(answer *chain.Answer) Result {
	switch {
	case answer.Status == chain.Answered:
		return Result{Passed: true}
	case answer.FromSource:
		return unknown("%s", answer.Detail).with(answer)
	case answer.Status == chain.Reverted:
		return Unfed(chain.UpdateRefuses(u.feed, answer.Detail))
	}
	return unknown("the update call of source %q could not be simulated: %s", u.feed.Source, answer.Detail)
}

// verified returns a failure that rests on a feed's bytes, if its update call does not put those in doubt. feed may be nil.
func (c *Check) verified(failure Result, feed *order.Feed, answer func(at int) *chain.Answer) Result {
	for _, u := range c.updates {
		if feed == nil || u.feed != *feed {
			continue
		}
		if verdict := u.verdict(answer(u.at)); !verdict.Passed {
			return verdict
		}
		failure.Verified = true
		if !answer(u.at).Agreed {
			failure.Support = wire.OneView
		}
	}
	return failure
}
