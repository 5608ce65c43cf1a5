package api

import (
	"context"
	"sync"
	"time"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/node/storeclient"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// A store of an older build drops the fields that it does not know. So an order that uses one is
// passed on only once its shard is known to run at a version that has it.

// shardVersions holds a knownVersion for each shard's number.
type shardVersions struct{ sync.Map }

// knownVersion holds for one leader, since a restore may take a shard back to an earlier version.
type knownVersion struct {
	version     uint8
	leaderSince time.Time
}

// versionFor returns a version that the shard has reached. It asks only if that is needed to accept the entries.
func (s *server) versionFor(shard *storeclient.Shard, entries []*entry) (uint8, *client.Problem) {
	var needed uint8
	for _, e := range entries {
		version, _ := e.spec.NeedsVersion()
		needed = max(needed, version)
	}
	return s.versionUpTo(context.Background(), shard, needed)
}

func (s *server) versionUpTo(ctx context.Context, shard *storeclient.Shard, needed uint8) (uint8, *client.Problem) {
	if needed == 0 {
		return 0, nil
	}
	since := shard.LeaderSince()
	cached, _ := s.versions.Load(shard.Number)
	if known, ok := cached.(knownVersion); ok && known.version >= needed && known.leaderSince.Equal(since) {
		return known.version, nil
	}
	reply, refusal := read(ctx, shard, wire.Request{Overview: true})
	if refusal != nil {
		return 0, refusal
	}
	version := reply.Overview.Versions.Cluster
	s.versions.Store(shard.Number, knownVersion{version, since})
	return version, nil
}

// tooNew refuses an order that a version cannot hold.
func tooNew(spec *order.Spec, version uint8) *client.Problem {
	if needed, field := spec.NeedsVersion(); needed > version {
		return needsUpgrade(field, needed, version)
	}
	return nil
}

func needsUpgrade(field string, needed, version uint8) *client.Problem {
	return fieldProblem(client.CodeNeedsUpgrade, field, "needs version %d, and the cluster runs at version %d; run `kestrel upgrade` once every node has the new build", needed, version)
}

// answerToPlain answers an order that is too new, whose key the store has looked up with its plain spec.
func answerToPlain(result wire.Result, refusal *client.Problem) answer {
	switch saved := result.Order.Order(); {
	case result.Status == wire.Forbidden:
		return answer{refusal: refusal}
	case result.Status == wire.AlreadySaved && saved.Adoption == nil:
		result.Status = wire.Conflict
	}
	return answerTo(result, false)
}
