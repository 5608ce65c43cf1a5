package api

import (
	"sync/atomic"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/client"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// The key's shard has heard of the transaction, and not yet that a key of the other has adopted it.
func TestAnotherShardsTransactionIsAdoptedOnlyWhileThatShardListsIt(t *testing.T) {
	for _, listed := range []bool{true, false} {
		r, hash := newRig(t, 2), common.Hash{1}
		var adopted atomic.Bool
		r.play(func(shard int, request *wire.Request) *wire.Reply {
			view, owner := new(wire.Recovery), shard == order.ShardOf("k", 2)
			if listed && !owner && request.Recover.List != nil {
				view.Listed = []wire.Listed{{Hash: hash, For: request.Recover.Reserve[0].Key}}
			}
			for _, a := range request.Recover.Adopt {
				done := wire.Resolution{Unknown: true, Hearsay: owner}
				if owner && !a.OwnOnly {
					adopted.Store(true)
					done = wire.Resolution{Elsewhere: hash}
				}
				view.Resolutions = append(view.Resolutions, done)
			}
			return &wire.Reply{Recovery: view}
		})
		got := must.Get(r.client().Adopt(t.Context(), []client.Adoption{{Key: "k", TxHash: hash}}))
		if adopted.Load() != listed || (got.Done == 1) != listed {
			t.Errorf("listed %t: got %+v", listed, got)
		}
	}
}

func TestAnAdoptionNamesAKeyOfAnotherShardThatMakesTheCall(t *testing.T) {
	r, hash, rival := newRig(t, 2), common.Hash{1}, "r"
	for order.ShardOf(rival, 2) == order.ShardOf("k", 2) {
		rival += "r"
	}
	r.play(func(shard int, request *wire.Request) *wire.Reply {
		view, owner := new(wire.Recovery), shard == order.ShardOf("k", 2)
		if request.Recover.List != nil && owner {
			view.Listed = []wire.Listed{{Hash: hash, Keys: []string{"k"}}}
		} else if request.Recover.List != nil {
			view.Elsewhere = []wire.Listed{{Hash: hash, Keys: []string{rival}}}
		}
		for _, a := range request.Recover.Adopt {
			view.Resolutions = append(view.Resolutions, wire.Resolution{Unknown: !owner || a.OwnOnly, Hearsay: owner && a.OwnOnly, Refused: a.Rival})
		}
		return &wire.Reply{Recovery: view}
	})
	if got := must.Get(r.client().Adopt(t.Context(), []client.Adoption{{Key: "k", TxHash: hash}})); len(got.Refused) != 1 || got.Refused[0].Why != rival {
		t.Errorf("got %+v", got)
	}
}

func TestAnotherShardsTransactionIsAdoptedOnlyByTheKeyForWhichItIsReserved(t *testing.T) {
	for reserved, want := range map[string]string{"rival": wire.Reserved("rival"), "k": "the key has already run"} {
		r, hash := newRig(t, 2), common.Hash{1}
		var freed atomic.Bool
		r.play(func(shard int, request *wire.Request) *wire.Reply {
			view, owner := new(wire.Recovery), shard == order.ShardOf("k", 2)
			if !owner && request.Recover.List != nil {
				view.Listed = []wire.Listed{{Hash: hash, For: reserved}}
			}
			if !owner && len(request.Recover.Unreserve) > 0 {
				freed.Store(true)
			}
			for _, a := range request.Recover.Adopt {
				done := wire.Resolution{Unknown: true, Hearsay: owner}
				if owner && !a.OwnOnly {
					done = wire.Resolution{Refused: "the key has already run"}
				}
				view.Resolutions = append(view.Resolutions, done)
			}
			return &wire.Reply{Recovery: view}
		})
		got := must.Get(r.client().Adopt(t.Context(), []client.Adoption{{Key: "k", TxHash: hash}}))
		if len(got.Refused) != 1 || got.Refused[0].Why != want || freed.Load() != (reserved == "k") {
			t.Errorf("reserved for %s: got %+v", reserved, got)
		}
	}
}
