package store

import (
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/config"
	"github.com/kestrel-perps/kestrel/internal/order"
)

func TestKeyCannotChangeShards(t *testing.T) {
	ours, theirs := common.Address{1}, common.Address{2}
	lanes := []*order.Lane{{ID: order.LaneID{ChainID: 1, Signer: ours}}}
	if err := keysStayed(lanes, []config.Key{{Address: ours}, {Address: theirs, Shard: 1}}, 0); err != nil {
		t.Error(err)
	}
	if keysStayed(lanes, []config.Key{{Address: ours, Shard: 1}}, 0) == nil {
		t.Error("a key with a journal here was allowed in another shard")
	}
}
