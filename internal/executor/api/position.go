package api

import (
	"cmp"
	"slices"
	"sync/atomic"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/node/storeclient"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// A position is each shard's next order ID, or zero for a shard that it leaves out. A cancellation by prefix
// that carries one has the same effect whenever it arrives, so it may be retried and hedged. One more number follows,
// which is not zero if a shard was recovering: orders that it had lost come back after the position. Then come the shards' generations.

func (s *server) positionSalt(prefix string) string { return s.Node.Cluster.ID + " position " + prefix }

func (s *server) position(x *exchange) *client.Problem {
	asked := x.query.Get("prefix")
	if fault := nameFault(asked); fault != "" {
		return fieldProblem(client.CodeInvalidField, "prefix", "%s", fault)
	}
	prefix, badPrefix := x.prefix(asked)
	partial, badPartial := x.partial()
	if refusal := cmp.Or(badPrefix, badPartial); refusal != nil {
		return refusal
	}
	next, generations := make(cursor, len(s.Store.Shards)), make(cursor, len(s.Store.Shards))
	var recovering atomic.Uint64
	refusals := onEach(s.shardsWith(prefix), func(shard *storeclient.Shard) *client.Problem {
		const pastEveryKey = "\x7f" // The page is empty, so it takes no share of what may be read.
		page, refusal := read(x.request.Context(), shard, wire.Request{List: &wire.List{Prefix: prefix, After: pastEveryKey, Limit: 1}, By: x.token.Name})
		if refusal != nil {
			return refusal
		}
		if incomplete(page) {
			recovering.Store(1)
		}
		if next[shard.Number], generations[shard.Number] = page.Cursor, page.Generation; page.Cursor == 0 {
			return problem(client.CodeNeedsUpgrade, "the leader of shard %d has an older build, which gives no position; list the orders and cancel each by its key", shard.Number)
		}
		return nil
	})
	if i := slices.IndexFunc(refusals, func(p *client.Problem) bool { return p != nil && p.Code == client.CodeNeedsUpgrade }); i >= 0 {
		return refusals[i]
	}
	refusal := cmp.Or(refusals...)
	if refusal != nil && (!partial || !slices.Contains(refusals, nil)) {
		return refusal
	}
	x.sendValue(client.Position{Position: slices.Concat(next, cursor{recovering.Load()}, generations).encode(s.positionSalt(prefix)), Partial: refusal != nil})
	return nil
}
