package api

import (
	"cmp"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

var acceptRule = ruleFor[client.AcceptInput]("AcceptInput")

// acceptNonce lets a used key's lane start. The ledger starts it at no other nonce, so a request that is delayed or repeated accepts no later use.
func (s *server) acceptNonce(x *exchange) *client.Problem {
	lane, badLane := s.laneID(x)
	input, badBody := decode[client.AcceptInput](x.body, acceptRule)
	if refusal := cmp.Or(badLane, badBody); refusal != nil {
		return refusal
	}
	shard, overview, refusal := s.overviewWith(x, lane)
	if refusal != nil {
		return refusal
	}
	nonce := order.Nonce(input.Nonce)
	switch view := &overview.Lanes[findLane(overview, lane)]; {
	case view.Lane.Started && view.Lane.First == nonce:
	case view.Lane.Started:
		return problem(client.CodeConflict, "the lane has already started, at nonce %d", view.Lane.First)
	case view.UsedNonce == 0:
		return problem(client.CodeConflict, "the lane has no nonce to accept: its key is unused, has a transaction pending, or has yet to be read")
	case view.UsedNonce != nonce:
		return problem(client.CodeConflict, "the key's nonce is %d, and not %d: find out what has used it before you accept that", view.UsedNonce, nonce)
	default:
		reply, _, refusal := x.change(shard, wire.Request{Configure: &wire.Configure{Lane: lane, By: x.token.Name, AcceptNonce: nonce}})
		if refusal != nil {
			return refusal
		}
		s.Node.Log.Info("nonce accepted", "by", x.token.Name, "lane", lane, "nonce", nonce)
		overview = reply.Overview
	}
	return sendLane(x, overview, lane)
}
