package api

import (
	"slices"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/executor/tokens"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// A transaction matches one key for certain only once every client has replayed: another's key may have the same call.
// So each replay ends by saying that it is complete, and the recovery waits for every token that can have submitted an order.
// Nothing shows how many clients hold a token, or whether any holds the operator's own. So the operator says how many there are.

var heardRule = ruleFor[client.HeardInput]("HeardInput")

func (s *server) heard(x *exchange) *client.Problem {
	input, refusal := decode[client.HeardInput](x.body, heardRule)
	if refusal != nil {
		return refusal
	}
	roll, ok := parseCursor(input.Roll, s.rollSalt(), len(s.Store.Shards))
	if input.Roll == "" {
		return s.answerStep(x, s.changeShards, wire.Recover{Heard: input.Generations, Client: input.Client})
	} else if !ok || roll.encode(s.rollSalt()) != input.Roll {
		return fieldProblem(client.CodeInvalidField, "roll", "must be the roll that GET /v1/recovery gave")
	}
	for shard := range roll {
		roll[shard] = max(roll[shard], 1) - 1
	}
	return s.answerStep(x, s.stepShards, wire.Recover{Heard: input.Generations, Client: input.Client, Roll: roll})
}

func (s *server) rollSalt() string { return s.Node.Cluster.ID + " roll" }

// roll changes when a shard begins to count clients, as after an upgrade, and with each new one that it hears.
func (s *server) roll(views []*wire.Recovery) string {
	lengths := make(cursor, len(views))
	for shard, view := range views {
		if view.CountsHeard {
			lengths[shard] = 1 + view.Roll
		}
	}
	if slices.Max(lengths) == 0 {
		return ""
	}
	return lengths.encode(s.rollSalt())
}

// unheard names the tokens whose replay some recovering shard lacks. An admin token counts too, since its orders may all be lost.
// The caller's own does not count: nobody but its holder can know whether all who use it have replayed.
func (s *server) unheard(x *exchange, views []*wire.Recovery) (names []string) {
	for _, token := range s.tokens.All() {
		lacking := slices.ContainsFunc(views, func(view *wire.Recovery) bool { return view.CountsHeard && !slices.Contains(view.Heard, token.Name) })
		if token.Scope.Allows(tokens.Submit) && lacking && token.Name != x.token.Name {
			names = append(names, token.Name)
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// replays returns how many clients every recovering shard has heard, and whether any counts them.
func replays(views []*wire.Recovery) (heard int, counted bool) {
	for _, view := range views {
		if view.CountsHeard && (!counted || view.Replays < heard) {
			heard, counted = view.Replays, true
		}
	}
	return heard, counted
}

// allHeard reports whether no replay is missing, of as many clients as the operator has said. That is zero if they have not.
func (s *server) allHeard(x *exchange, views []*wire.Recovery, clients int) bool {
	heard, counted := replays(views)
	return !counted || s.unheard(x, views) == nil && clients > 0 && heard >= clients
}
