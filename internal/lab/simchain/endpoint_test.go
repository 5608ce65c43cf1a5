package simchain_test

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rpc"

	"github.com/kestrel-perps/kestrel/internal/lab/perps"
	"github.com/kestrel-perps/kestrel/internal/lab/simchain"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
)

func TestSendFaults(t *testing.T) {
	const brief = simchain.Duration(20 * time.Millisecond)
	for name, c := range map[string]struct {
		faults       simchain.SendFaults
		err, verdict string
	}{
		"hang, landed":  {simchain.SendFaults{HangLanded: 1, HangFor: brief}, "EOF", "pooled"},
		"hang, lost":    {simchain.SendFaults{HangLost: 1, HangFor: brief}, "EOF", "lost"},
		"error, landed": {simchain.SendFaults{ErrorLanded: 1}, "request timed out", "pooled"},
		"error, lost":   {simchain.SendFaults{ErrorLost: 1}, "request timed out", "lost"},
		"drop":          {simchain.SendFaults{Drop: 1}, "", "dropped"},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, gethLike, func(cfg *simchain.Config) { cfg.Endpoints[0].Faults.Send = c.faults })
			tx := r.tx(alice, 0)
			if err := r.try(tx); c.err == "" {
				r.ok(err)
			} else {
				r.refused(err, c.err)
			}
			r.wantWitness(tx, c.verdict, c.verdict == "pooled")
			r.ok(r.dial(r.URLs()[1]).SendTransaction(t.Context(), r.tx(bob, 0)))
			same(t, "the other endpoint is sound", r.pendingNonce(bob), 1)
		})
	}
}

func TestSendFaultsAreSeededAndDrawnForEachSend(t *testing.T) {
	r := newRig(t, gethLike, func(c *simchain.Config) { c.Faults.Send.ErrorLanded = 0.25 })
	failures := func() (failed []int) {
		batch := sends(r.run(alice, 0, 400))
		r.ok(r.eth.Client().BatchCallContext(t.Context(), batch))
		for i, call := range batch {
			if call.Error != nil {
				failed = append(failed, i)
			}
		}
		return failed
	}
	first := failures()
	same(t, "about a quarter failed", len(first) > 60 && len(first) < 140, true)
	r.ok(r.Close())
	r.start()
	same(t, "the same ones fail again", slices.Equal(failures(), first), true)
}

func TestDown(t *testing.T) {
	r := newRig(t, gethLike)
	subscription := must.Get(r.dialSocket().SubscribeNewHead(t.Context(), make(chan *types.Header)))
	r.head()
	r.endpointFaults(simchain.EndpointFaults{Down: true})
	same(t, "the subscription failed", <-subscription.Err() != nil, true)
	for range 2 { // on the open connection, then on a new one
		_, err := r.eth.BlockNumber(t.Context())
		same(t, "answered while down", err == nil, false)
	}
	must.Get(r.dial(r.URLs()[1]).BlockNumber(t.Context()))
	r.ok(r.ctl.Heal(t.Context()))
	r.head()
}

func TestPausedRequestsRunLater(t *testing.T) {
	r := newRig(t, gethLike)
	heads := make(chan *types.Header, 8)
	must.Get(r.dialSocket().SubscribeNewHead(t.Context(), heads))
	r.endpointFaults(simchain.EndpointFaults{Paused: true})
	r.mine(2)
	brief, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
	defer cancel()
	r.refused(r.eth.SendTransaction(brief, r.tx(alice, 0)), "deadline exceeded")
	same(t, "heads and sends while paused", len(heads)+r.status().Pending, 0)

	r.ok(must.Get(simchain.NewControl(r.URLs()[0])).Heal(t.Context()))
	r.eventually("the abandoned send to land", func() bool { return r.status().Pending == 1 })
	same(t, "first head", (<-heads).Number.Uint64(), 1)
	same(t, "second head", (<-heads).Hash(), r.head().Hash())
	r.reorg(simchain.Reorg{Depth: 2})
	same(t, "head after a reorg", (<-heads).Hash(), r.head().Hash())
}

func TestDelayAndRateLimit(t *testing.T) {
	r := newRig(t, gethLike)
	r.endpointFaults(simchain.EndpointFaults{Delay: simchain.Duration(40 * time.Millisecond), RateLimit: 0.01})
	start := time.Now()
	r.head()
	same(t, "delayed", time.Since(start) >= 40*time.Millisecond, true)
	_, err := r.eth.BlockNumber(t.Context())
	refusal, _ := errors.AsType[rpc.HTTPError](err)
	same(t, "status", refusal.StatusCode, http.StatusTooManyRequests)
	same(t, "calls that ran", len(r.status().Calls) == 1 && r.status().Calls["eth_getBlockByNumber"] == 1, true)
}

func TestLaggingNodeWithItsOwnPool(t *testing.T) {
	r := newRig(t, gethLike)
	other := r.dial(r.URLs()[1])
	mined, waiting := r.send(alice, 0), r.tx(bob, 0)
	r.mine(1)
	r.ok(other.SendTransaction(t.Context(), waiting))
	hidden := r.head().Hash()
	r.endpointFaults(simchain.EndpointFaults{Lag: 3, SeparatePool: true})
	same(t, "sees nothing", r.head().Number.Uint64()+r.pendingNonce(alice)+r.pendingNonce(bob), 0)
	same(t, "receipt", r.receipt(mined), nil)
	_, err := r.callAt(hidden, perps.Price(0))
	r.refused(err, "header for hash not found")
	r.ok(r.try(mined))
	r.ok(r.try(waiting))
	r.refused(r.try(waiting), "already known")

	r.mine(9)
	r.endpointFaults(simchain.EndpointFaults{Lag: 3, LagVaries: true})
	seen := map[uint64]bool{}
	for range 100 {
		seen[r.head().Number.Uint64()] = true
	}
	same(t, "heads 7 to 10", len(seen) == 4 && seen[7] && seen[10], true)
}

func TestMissingReceiptsAndState(t *testing.T) {
	r := newRig(t, gethLike)
	tx := r.send(alice, 0)
	r.mine(5)
	r.endpointFaults(simchain.EndpointFaults{NullReceipts: 1, StateBlocks: 2})
	same(t, "receipt", r.receipt(tx), nil)
	_, err := r.eth.BlockReceipts(t.Context(), rpc.BlockNumberOrHashWithNumber(1))
	same(t, "block's receipts", err, ethereum.NotFound)
	must.Get(r.callAt("0x4", perps.Price(0)))
	_, err = r.callAt("0x3", perps.Price(0))
	r.refused(err, "historical state")
	r.endpointFaults(simchain.EndpointFaults{Indexing: true})
	_, err = r.eth.TransactionReceipt(t.Context(), tx.Hash())
	r.refused(err, "transaction indexing is in progress")
}

func TestBatchFaults(t *testing.T) {
	r := newRig(t, gethLike)
	ordered := r.replyIDs(50)
	same(t, "in order", len(ordered) == 50 && slices.IsSorted(ordered), true)
	r.endpointFaults(simchain.EndpointFaults{ShuffleBatches: true, BatchLimit: 50})
	shuffled := r.replyIDs(50)
	same(t, "shuffled", !slices.IsSorted(shuffled) && slices.Equal(slices.Sorted(slices.Values(shuffled)), ordered), true)
	same(t, "replies past the limit", len(r.replyIDs(51)), 1)
	r.endpointFaults(simchain.EndpointFaults{PartialBatches: 1})
	for range 20 {
		same(t, "partial", len(r.replyIDs(5)) < 5, true)
	}
}

func TestBadRequests(t *testing.T) {
	r := newRig(t, gethLike)
	call := func(method, params string) string {
		return `{"jsonrpc":"2.0","id":1,"method":"` + method + `","params":` + params + `}`
	}
	for body, want := range map[string]string{
		`{`:                                      "parse error",
		`[]`:                                     "empty batch",
		`[1]`:                                    "invalid request",
		call("eth_nope", `[]`):                   "does not exist",
		call("eth_call", `{}`):                   "non-array args",
		call("eth_call", `[7]`):                  "invalid argument 0",
		call("eth_call", `[{},"soon"]`):          "invalid argument 1",
		call("eth_sendRawTransaction", `[]`):     "missing value",
		call("eth_sendRawTransaction", `["0x"]`): "too short",
		call("eth_subscribe", `["newHeads"]`):    "notifications not supported",
		call("sim_setFaults", `[{"hlat":true}]`): "hlat",
		call("sim_setFaults", `[{"send":{"drop":2}}]`):                                        "from 0 to 1",
		call("sim_setEndpointFaults", `[2,{}]`):                                               "no endpoint 2",
		call("sim_reorg", `[{"orphans":"x"}]`):                                                "use reorder",
		strings.Repeat(" ", 5<<20+1):                                                          "too large",
		`[` + call("eth_sendRawTransaction", `[1,2]`) + `,` + call("eth_chainId", `[]`) + `]`: `"result":"0x2329"`,
	} {
		if reply := r.post(body); !strings.Contains(reply, want) {
			t.Errorf("%.100s: got %s, want %q", body, reply, want)
		}
	}
}
