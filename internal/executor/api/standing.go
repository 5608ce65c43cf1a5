package api

import (
	"math"
	"slices"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// A request that a network holds up must not act in a recovery that its sender never saw. So a replay's submissions name
// the history, which is each shard's generation. An operator's step names the position, which also counts the steps taken.

// absent stands for a shard that has not answered. A position leaves it out, so that begin can halt the others and yet never acts late.
var absent = &wire.Recovery{Next: wire.StepNone, At: &wire.RecoveryPosition{Generation: math.MaxUint64}}

func (s *server) historySalt() string { return s.Node.Cluster.ID + " history" }
func (s *server) stepsSalt() string   { return s.Node.Cluster.ID + " steps" }

// nameStanding returns the history and the position, unless some shard's version could not check them.
func (s *server) nameStanding(views []*wire.Recovery) (history, position string) {
	var generations, steps cursor
	for _, view := range views {
		if view.At == nil {
			return "", ""
		}
		generations, steps = append(generations, view.At.Generation), append(steps, view.At.Steps)
	}
	return generations.encode(s.historySalt()), slices.Concat(generations, steps).encode(s.stepsSalt())
}

// standingIn reads a query parameter that GET /v1/recovery gave, or returns nil if there is none.
func (x *exchange) standingIn(name, salt string, numbers int) (cursor, *client.Problem) {
	if !x.query.Has(name) {
		return nil, nil
	}
	text := x.query.Get(name)
	if read, ok := parseCursor(text, salt, numbers); ok && read.encode(salt) == text {
		return read, nil
	}
	return nil, fieldProblem(client.CodeInvalidField, name, "must be the %s that GET /v1/recovery gave", name)
}

// inHistory lets a handler's submissions count only in the history that the request names.
func (s *server) inHistory(handle func(*exchange) *client.Problem) func(*exchange) *client.Problem {
	return func(x *exchange) (refusal *client.Problem) {
		if x.generations, refusal = x.standingIn("history", s.historySalt(), len(s.Store.Shards)); refusal != nil {
			return refusal
		}
		return handle(x)
	}
}

// atPosition lets a handler's step count only at the position that the request names.
func (s *server) atPosition(handle func(*exchange) *client.Problem) func(*exchange) *client.Problem {
	return func(x *exchange) (refusal *client.Problem) {
		if x.position, refusal = x.standingIn("position", s.stepsSalt(), 2*len(s.Store.Shards)); refusal != nil {
			return refusal
		}
		return handle(x)
	}
}

// needsPosition refuses a request that would do harm if it came late, and does not say when it was made.
func needsPosition(from string) *client.Problem {
	return fieldProblem(client.CodeMissingField, "position", "is required, so that a delayed try cannot act later; nothing was done. Take it from %s, as both clients and kestrel do", from)
}

// everywhere is atPosition for a step that lets orders run. It needs a position, which may not leave a shard out.
func (s *server) everywhere(handle func(*exchange) *client.Problem) func(*exchange) *client.Problem {
	return s.atPosition(func(x *exchange) *client.Problem {
		if x.position == nil {
			return needsPosition("GET /v1/recovery, and send it as ?position=")
		}
		if slices.Contains(x.position, absent.At.Generation) {
			return fieldProblem(client.CodeInvalidField, "position", "leaves a shard out, which only begin allows")
		}
		return handle(x)
	})
}

// stepOn returns a step as it is for one shard of a position, which may be nil.
func stepOn(position cursor, shard int, step wire.Recover) *wire.Recover {
	if position != nil {
		step.At = &wire.RecoveryPosition{Generation: position[shard], Steps: position[len(position)/2+shard]}
	}
	return &step
}
