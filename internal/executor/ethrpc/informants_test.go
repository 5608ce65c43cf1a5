package ethrpc

import (
	"errors"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/contracts/resolver"
	"github.com/kestrel-perps/kestrel/internal/lab/perps"
	"github.com/kestrel-perps/kestrel/internal/lab/simchain"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/order"
)

// A watch halves what is refused. A failure that no smaller question would mend must not pass for that.
func TestOnlyWhatSizeMayHaveCausedIsRefused(t *testing.T) {
	r, control := startEndpoints(t, 9001, 1)
	key := perps.KeyHash("a")
	must.Get(control.MineOutside(t.Context(), simchain.Outside{To: perps.Address, Data: perps.Execute(key, testSigner, 0, 1, 0)}))
	head := r.headAt(t, must.Get(control.Mine(t.Context(), 2)))
	e, filter := r.remotes[0].Endpoint, &chain.LogFilter{Contract: perps.Address, Topics: []common.Hash{{1}, perps.ExecutedTopic}, To: head.Number}
	if logs := must.Get(r.LogsOn(t.Context(), e, filter)); len(logs) != 1 || logs[0].Topics[1] != key || logs[0].Block == 0 || logs[0].Block > head.Number-2 {
		t.Fatalf("up to block %d it has the logs %+v", head.Number, logs)
	}
	question := resolver.Question{Resolver: perps.Address, Gas: 100_000, Subjects: []string{string(key[:])}}
	if replies := must.Get(question.Decode(must.Get(r.LensOn(t.Context(), e, head.BlockRef, resolver.LensCode(), question.Encode())))); replies[0].Outcome != resolver.Reverted {
		t.Errorf("a contract that is no resolver gave %+v", replies)
	}
	orphan := order.BlockRef{Number: head.Number, Hash: common.Hash{1}}
	if _, err := r.LensOn(t.Context(), e, orphan, resolver.LensCode(), question.Encode()); err == nil || errors.Is(err, chain.ErrRefused) {
		t.Errorf("a block that it lacks gave %v", err)
	}
	for _, faults := range []simchain.EndpointFaults{{LogRange: 2}, {Down: true}} {
		must.Do(t, control.SetEndpointFaults(t.Context(), 0, faults))
		if _, err := r.LogsOn(t.Context(), e, filter); err == nil || errors.Is(err, chain.ErrRefused) == faults.Down {
			t.Errorf("with %+v it gave %v", faults, err)
		}
	}
}
