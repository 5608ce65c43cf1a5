package api

import (
	"slices"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/node/storeclient"
)

// unlessOutvoted turns the refusal of a token into a request to try elsewhere, if most executors have other tokens,
// or no leader can say. It never admits one.
func (s *server) unlessOutvoted(refusal *client.Problem) *client.Problem {
	if refusal == nil || refusal.Code != client.CodeUnauthorized && refusal.Code != client.CodeForbidden {
		return refusal
	}
	if !s.Node.MayHaveOddTokens() && slices.ContainsFunc(s.Store.Shards, (*storeclient.Shard).HasLeader) {
		return refusal
	}
	return problem(client.CodeUnavailable, "%s; but this executor's tokens may differ from the others', so try another", refusal.Detail)
}
