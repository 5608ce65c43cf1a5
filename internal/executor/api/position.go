package api

import (
	"cmp"
	"context"
	"encoding/base64"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/node/storeclient"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// pastEveryKey sorts after every key, since keys are printable ASCII.
const pastEveryKey = "\x7f"

// A position stands for the orders under a prefix that had been saved when it was taken. A cancellation
// that carries one has the same effect whenever it arrives, so it may be retried and hedged.
type position struct {
	// before holds each shard's next order ID, or zero for a shard that is left out.
	before cursor
	// generations are the shards' own.
	generations cursor
	// recovering means that a shard was: orders that it had lost come back after the position.
	recovering bool
	// after holds each shard's last key that has been dealt with.
	after []string
}

func (p *position) encode(salt string) string {
	keys, recovering := strings.Join(p.after, "\n"), cursor{0}
	if p.recovering {
		recovering[0] = 1
	}
	text := slices.Concat(p.before, recovering, p.generations).encode(salt + keys)
	if keys != "" {
		text += "." + base64.RawURLEncoding.EncodeToString([]byte(keys))
	}
	return text
}

func parsePosition(text, salt string, shards int) (p position, valid bool) {
	p.after = make([]string, shards)
	numbers, tail, _ := strings.Cut(text, ".")
	keys, _ := base64.RawURLEncoding.DecodeString(tail) // The checksum covers them.
	all, _ := parseCursor(numbers, salt+string(keys), 2*shards+1)
	copy(p.after, strings.Split(string(keys), "\n"))
	p.before, p.recovering, p.generations = all[:shards], all[shards] != 0, all[shards+1:]
	return p, all.encode(salt+string(keys)) == numbers
}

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
	var recovering atomic.Bool
	refusals, badWithin := x.onPrompt(s.shardsWith(prefix), func(ctx context.Context, shard *storeclient.Shard) *client.Problem {
		// The page is empty, so it takes no share of what may be read.
		page, refusal := read(ctx, shard, wire.Request{List: &wire.List{Prefix: prefix, After: pastEveryKey, Limit: 1}, By: x.token.Name})
		if refusal != nil {
			return refusal
		}
		if incomplete(page) {
			recovering.Store(true)
		}
		next[shard.Number], generations[shard.Number] = page.Cursor, page.Generation
		if page.Cursor == 0 {
			return problem(client.CodeNeedsUpgrade, "the leader of shard %d has an older build, which gives no position; list the orders and cancel each by its key", shard.Number)
		}
		return nil
	})
	if badWithin != nil {
		return badWithin
	}
	if i := slices.IndexFunc(refusals, func(p *client.Problem) bool { return p != nil && p.Code == client.CodeNeedsUpgrade }); i >= 0 {
		return refusals[i]
	}
	refusal := cmp.Or(refusals...)
	if refusal != nil && (!partial || !slices.Contains(refusals, nil)) {
		return refusal
	}
	at := position{before: next, generations: generations, recovering: recovering.Load()}
	x.sendValue(client.Position{Position: at.encode(s.positionSalt(prefix)), Partial: refusal != nil})
	return nil
}
