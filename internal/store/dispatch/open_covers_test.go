package dispatch_test

import (
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
	"github.com/kestrel-perps/kestrel/internal/store/ledger"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// handsOutAfter reports whether an order goes to its lane when the follower has reported nothing for a while.
func handsOutAfter(t *testing.T, silence time.Duration, others ...wire.KeyPlace) bool {
	s := startedShard(t)
	s.ledger.Apply(s.ledger.Applied()+1, &ledger.Command{Ops: []ledger.Op{{Cede: others}}})
	s.receive(t, story()[0])
	s.pass(t, silence)
	s.executor.heard = nil
	s.submit("k", 1)
	for range 5 {
		s.pass(t, 10*time.Millisecond)
	}
	for _, m := range s.executor.heard {
		if m.Work != nil {
			return true
		}
	}
	return false
}

var anotherShardsKey = wire.KeyPlace{Address: common.Address{0xee}, Shard: 1}

func TestOrdersGoOutWhileTheFollowerIsPromptOrTheShardIsAlone(t *testing.T) {
	if !handsOutAfter(t, time.Second, anotherShardsKey) || !handsOutAfter(t, 4*time.Second) {
		t.Error("the order waits")
	}
}

// Nothing was sent by hand. Blocks are only slow to read.
func TestOpenBug105AFollowerThatLagsHoldsNoOrderAmongSeveralShards(t *testing.T) {
	knownbug.Expect(t, 105)
	if !handsOutAfter(t, 4*time.Second, anotherShardsKey) {
		t.Error("the order waits for the follower")
	}
}
