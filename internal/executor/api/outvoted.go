package api

import "github.com/kestrel-perps/kestrel/client"

// unlessOutvoted turns the refusal of a token into a request to try elsewhere, if most executors have other tokens.
// It never admits one.
func (s *server) unlessOutvoted(refusal *client.Problem) *client.Problem {
	if refusal == nil || refusal.Code != client.CodeUnauthorized && refusal.Code != client.CodeForbidden || !s.Node.HasOddTokens() {
		return refusal
	}
	return problem(client.CodeUnavailable, "%s; but this executor's tokens differ from the others', so try another", refusal.Detail)
}
