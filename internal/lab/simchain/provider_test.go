package simchain_test

import (
	"math/big"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rpc"

	"github.com/kestrel-perps/kestrel/internal/lab/perps"
	"github.com/kestrel-perps/kestrel/internal/lab/simchain"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
)

func TestAWeightedLimitRefusesCallsOneByOne(t *testing.T) {
	r := newRig(t, gethLike)
	r.endpointFaults(simchain.EndpointFaults{WeightedLimit: 0.001}) // It starts with two sends' worth, and gains no more.
	batch := sends(r.run(alice, 0, 3))
	r.ok(r.eth.Client().BatchCallContext(r.Context(), batch))
	r.ok(batch[1].Error)
	r.refused(batch[2].Error, "compute units")
	status := r.status()
	same(t, "pooled", status.Pending, 2)
	same(t, "counted", status.Calls["eth_sendRawTransaction"], 2)
	same(t, "refused", status.Endpoints[0].Refused, 1)
}

// Only lower bounds are asserted, which no slow machine can break.
func TestCallsTakeTimeForTheirGasAndSomeRequestsLonger(t *testing.T) {
	r := newRig(t, gethLike)
	const gas, pace, tail = 10_000_000, 1e9, 50 * time.Millisecond
	burn := func() {
		_, err := r.eth.CallContract(r.Context(), ethereum.CallMsg{To: new(common.BytesToAddress([]byte{9})), Gas: gas}, nil)
		if err == nil {
			t.Error("the call burnt nothing")
		}
	}
	atLeast := func(what string, least time.Duration, calls int) {
		var callers sync.WaitGroup
		began := time.Now()
		for range calls {
			callers.Go(burn)
		}
		if callers.Wait(); time.Since(began) < least {
			t.Errorf("%s took %v", what, time.Since(began))
		}
	}
	r.endpointFaults(simchain.EndpointFaults{GasPerSecond: pace})
	atLeast("one call", 10*time.Millisecond, 1)
	atLeast("20 at once", 150*time.Millisecond, 20)
	r.endpointFaults(simchain.EndpointFaults{Tail: simchain.Duration(tail), TailChance: 1})
	atLeast("a request in the tail", tail, 1)
}

func TestARepeatedCallTakesItsTimeAgainAndFollowsItsBlock(t *testing.T) {
	r := newRig(t, gethLike)
	before := r.head().Hash()
	r.send(alice, 0)
	r.mine(1)
	const leastGas, pace = 21_000, 1e6
	r.endpointFaults(simchain.EndpointFaults{GasPerSecond: pace})
	for range 2 {
		began := time.Now()
		same(t, "before", must.Get(r.callAt(before, perps.Position(alice.address, 0))), 0)
		same(t, "it took its time", time.Since(began).Seconds() >= leastGas/pace, true)
		same(t, "it has traded", must.Get(r.callAt(r.head().Hash(), perps.Position(alice.address, 0))) != 0, true)
	}
	same(t, "counted", r.status().Calls["eth_call"], 4)
}

func TestStuckFinalityAndAWildTip(t *testing.T) {
	r := newRig(t, gethLike)
	r.mine(10)
	r.endpointFaults(simchain.EndpointFaults{FinalStuck: true, SuggestedTip: 150e9})
	r.mine(10)
	same(t, "head", r.head().Number.Uint64(), 20)
	same(t, "finalized", must.Get(r.eth.HeaderByNumber(r.Context(), big.NewInt(int64(rpc.FinalizedBlockNumber)))).Number.Uint64(), 2)
	same(t, "tip", must.Get(r.eth.SuggestGasTipCap(r.Context())).Uint64(), 150e9)
	same(t, "the other's tip", must.Get(r.dial(r.URLs()[1]).SuggestGasTipCap(r.Context())).Uint64(), tip)
}

func TestDialects(t *testing.T) {
	r := newRig(t, gethLike)
	mined := r.send(alice, 0)
	r.mine(1)
	r.send(alice, 1)
	const two = `[{"jsonrpc":"2.0","id":1,"method":"eth_chainId"},{"jsonrpc":"2.0","id":2,"method":"eth_chainId"}]`

	r.endpointFaults(simchain.EndpointFaults{Dialect: simchain.DialectWords, BatchLimit: 1, RateLimit: 0.001})
	same(t, "batch", r.post(two), `{"jsonrpc":"2.0","id":null,"error":{"code":-32014,"message":"maximum 1 calls in 1 batch"}}`)
	same(t, "rate", strings.Count(r.post(two), "request limit reached"), 2)

	r.endpointFaults(simchain.EndpointFaults{Dialect: simchain.DialectNoPending})
	same(t, "pending nonce", r.pendingNonce(alice), 1)

	r.endpointFaults(simchain.EndpointFaults{Dialect: simchain.DialectFewMethods})
	_, err := r.eth.FeeHistory(r.Context(), 1, nil, nil)
	r.refused(err, "does not exist")

	r.endpointFaults(simchain.EndpointFaults{Dialect: simchain.DialectNoPrice})
	same(t, "no price", r.receipt(mined).EffectiveGasPrice, nil)

	r.endpointFaults(simchain.EndpointFaults{Dialect: simchain.DialectLegacy})
	same(t, "no base fee", r.head().BaseFee, nil)
	r.refused(r.try(r.tx(bob, 0)), "transaction type not supported")

	r.endpointFaults(simchain.EndpointFaults{Dialect: simchain.DialectBaseFee})
	var seen common.Hash
	returnsBaseFee := hexutil.Bytes{0x48, 0x5f, 0x52, 0x60, 0x20, 0x5f, 0xf3}
	r.ok(r.eth.Client().CallContext(r.Context(), &seen, "eth_call", map[string]any{"data": returnsBaseFee}, "latest"))
	same(t, "base fee", seen.Big().Uint64(), r.cfg.BaseFee)

	r.endpointFaults(simchain.EndpointFaults{Dialect: simchain.DialectSocketAhead})
	heads := make(chan *types.Header, 1)
	defer must.Get(r.dialSocket().SubscribeNewHead(r.Context(), heads)).Unsubscribe()
	r.mine(1)
	same(t, "announced", (<-heads).Number.Uint64(), r.head().Number.Uint64()+1)
}
