package api

import (
	"strings"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/executor/tokens"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// A token with a prefix neither changes nor learns of any order whose key lacks it.

// confinable are the calls that such a token may make. The others show everyone's keys, or change what all share.
var confinable = map[string]bool{
	"POST /v1/orders": true, "POST /v1/orders/batch": true, "POST /v1/orders/{key}/cancel": true, "POST /v1/orders/cancel": true,
	"GET /v1/orders/{key}": true, "GET /v1/orders": true, "GET /v1/transactions/{hash}": true, "GET /v1/events": true,
	"GET /v1/chains/{chain_id}": true, "GET /v1/recovery": true, "GET /v1/position": true,
}

func (x *exchange) confined(field string) *client.Problem {
	refusal := problem(client.CodeForbidden, "the token %q is confined to the orders whose keys start with %q", x.token.Name, x.token.Prefix)
	refusal.Field = field
	return refusal
}

func (x *exchange) mayUse(key string) bool { return strings.HasPrefix(key, x.token.Prefix) }

// mayOrder is asked before a key is looked up. Rules that a saved order may break belong in mayQueue, so that its retry still gets 200.
func (x *exchange) mayOrder(spec *order.Spec) *client.Problem {
	switch {
	case !x.mayUse(spec.Key):
		return x.confined("key")
	case spec.After != "" && !x.mayUse(spec.After):
		return x.confined("after")
	}
	return nil
}

func braced(key string) string { return "{" + order.Tag(key) + "}" }

// hasTeamsTag reports whether a key's tag is open to a confined token that may not cover the key.
func (s *server) hasTeamsTag(key string) bool {
	if strings.HasPrefix(key, "{") {
		return false
	}
	for _, token := range s.tokens.All() {
		if token.Prefix != "" && token.Scope != tokens.Read && strings.HasPrefix(braced(key), token.Prefix) {
			return true
		}
	}
	return false
}

// mayTakeTurns keeps an order out of the turns of a team that has no right to it. The team's orders could pass it until it expires.
func (s *server) mayTakeTurns(spec *order.Spec) *client.Problem {
	if !spec.Exclusive || !s.hasTeamsTag(spec.Key) {
		return nil
	}
	return fieldProblem(client.CodeForbidden, "exclusive", "would let a confined token's orders hold up this one, which that token does not cover; "+
		"use another tag, or start the key with %s to make it that team's", braced(spec.Key))
}

// mayQueue refuses a tag that the token's holder chose freely. It could be another team's, and a tag's orders share a place in the queue.
// It also keeps a token out of others' oco sets and exclusive turns, which go by the tag and not by the whole key.
func (x *exchange) mayQueue(spec *order.Spec) *client.Problem {
	if (spec.Exclusive || spec.OCO != "") && !x.mayUse(braced(spec.Key)) {
		return problem(client.CodeForbidden, "exclusive and oco act on every order of a tag, and the token %q does not cover every key that starts with %s", x.token.Name, braced(spec.Key))
	}
	before, begun, _ := strings.Cut(x.token.Prefix, "{")
	if before == "" || begun != "" || order.Tag(spec.Key) == "" {
		return nil
	}
	return fieldProblem(client.CodeForbidden, "key", "has a tag, which could be another team's; for tags, the token %q would need a prefix that starts with {", x.token.Name)
}

// withoutOthersKeys returns an order whose last check names no key of its tag that lies outside the token's prefix.
func (x *exchange) withoutOthersKeys(o *order.Order) *order.Order {
	if x.token.Prefix == "" || o.LastCheck == nil || order.Tag(o.Spec.Key) == "" {
		return o
	}
	lead, _, _ := strings.Cut(o.Spec.Key, "{")
	detail, tag := " "+o.LastCheck.Failure.Detail, braced(o.Spec.Key)
	own := " " + lead + tag
	if len(x.token.Prefix) >= len(own) {
		own = " " + x.token.Prefix
	}
	if strings.Count(detail, tag) <= strings.Count(detail, own) {
		return o
	}
	shown, check := *o, *o.LastCheck
	shown.LastCheck, check.Failure.Detail = &check, "it waits for an order of its tag that this token may not read"
	return &shown
}

// prefix checks one that was asked for, and narrows it to the token's.
func (x *exchange) prefix(asked string) (string, *client.Problem) {
	switch fault := prefixFault(asked); {
	case fault != "":
		return "", fieldProblem(client.CodeInvalidField, "prefix", "%s", fault)
	case x.mayUse(asked):
		return asked, nil
	case strings.HasPrefix(x.token.Prefix, asked):
		return x.token.Prefix, nil
	}
	return "", x.confined("prefix")
}
