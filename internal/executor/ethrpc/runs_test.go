package ethrpc

import (
	"bytes"
	"context"
	"io"
	"math/big"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"regexp"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/params"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/executor/check"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

// gate is the gas under which the witness gated skips its work.
const gate = 1_600_000

// limitFor checks an order until it may be signed, as a lane does, and returns its gas limit and all that it could have had.
func (n *witnessNode) limitFor(t *testing.T, contract int, data []byte) (limit, all uint64) {
	head := n.headAt(t, n.head.Number)
	item := &wire.Item{Spec: &order.Spec{Call: order.Call{To: witness(contract), Data: data}}}
	sizing := check.Sizing{Gas: check.Gas{Head: &head, Most: 1 << 24}, Start: head.Time + 1}
	checks := 5
	if contract == gatedAt {
		checks++ // Its limit may have to climb to all the gas.
	}
	for range checks {
		var plan check.Plan
		checked, pair := plan.Order(item.Spec, testSigner, 0, nil), sizing.Add(&plan, testSigner, item)
		answers := n.Read(t.Context(), n.head, plan.Queries)
		trial := check.Trial{Data: data, Estimate: checked.Result(answers).Gas, Tried: item.Gas, Own: item.OwnGas}
		if sizing.Fill(&trial, pair, &checked, answers); trial.Unanswered != nil && trial.Unanswered.Limit != chain.NoMethod {
			t.Fatalf("%+v", trial.Unanswered)
		}
		limit, sign := sizing.Limit(trial)
		if sign {
			return limit, min(sizing.Most, head.GasLimit)
		}
		item.Gas, item.OwnGas = limit, true
	}
	t.Fatal("no limit is ever chosen")
	return 0, 0
}

func TestAGasLimitIsSmallUnlessTheCallSkipsItsWorkWithThat(t *testing.T) {
	onEveryClient(t, func(t *testing.T, n *witnessNode) {
		for name, data := range map[string][]byte{"little data": {1, 2, 3, 4}, "data that is charged the floor": bytes.Repeat([]byte{1}, 1300)} {
			if limit, _ := n.limitFor(t, whoCalls, data); limit > gate {
				t.Errorf("%s: a plain call gets %d gas", name, limit)
			}
			if limit, all := n.limitFor(t, gated, data); limit < gate || limit == all {
				t.Errorf("%s: a call that works only with %d gas gets %d", name, gate, limit)
			}
		}
	})
}

// The runs once named no price, so a venue that keeps gas in reserve to refund its keeper was confirmed with no trade.
func TestTheRunsSeeAPriceAndABaseFee(t *testing.T) {
	onEveryClient(t, func(t *testing.T, n *witnessNode) {
		if limit, all := n.limitFor(t, gatedIfPaid, []byte{1}); limit < gate || limit == all {
			t.Errorf("a call that works only with %d gas once that has a price gets %d", gate, limit)
		}
		if limit, all := n.limitFor(t, gatedIfBaseFee, []byte{1}); limit < gate || limit == all {
			t.Errorf("a call that works only with %d gas once there is a base fee gets %d", gate, limit)
		}
	})
}

func TestARunNeedsNoFundsOfItsSender(t *testing.T) {
	onEveryClient(t, func(t *testing.T, n *witnessNode) {
		head := n.headAt(t, n.head.Number)
		plan := check.Plan{Price: func(*order.Spec, uint64) uint64 { return 2 * head.BaseFee }}
		sizing := check.Sizing{Gas: check.Gas{Head: &head, Most: 1 << 24}, Start: head.Time + 1}
		sizing.Add(&plan, keyless, &wire.Item{Spec: &order.Spec{Call: order.Call{To: witness(gated)}}})
		if a := n.Read(t.Context(), n.head, plan.Queries)[0]; a.Status != chain.Answered || !a.Runs[0].Succeeded {
			t.Errorf("it gives %+v", a)
		}
	})
}

// gatedData is that of a call that works only with so much gas left.
func gatedData(gas uint64, size int) []byte {
	return append(common.BigToHash(new(big.Int).SetUint64(gas)).Bytes(), bytes.Repeat([]byte{1}, size)...)
}

func TestBallastTakesNoGasFromACallHoweverLarge(t *testing.T) {
	onEveryClient(t, func(t *testing.T, n *witnessNode) {
		for _, size := range []int{3000, 16_000} {
			limit, all := n.limitFor(t, gatedAt, gatedData(1, size))
			if limit > gate {
				t.Errorf("with %d bytes, a plain call gets %d gas", size, limit)
			}
			need := all - 30_000 - 30_000 - 16*uint64(size) // It pays a base, any surcharge and for its data.
			if limit, _ := n.limitFor(t, gatedAt, gatedData(need, size)); limit != all {
				t.Errorf("with %d bytes, a call that works only with nearly all of %d gas gets %d", size, all, limit)
			}
		}
	})
}

// gethBehind returns geth behind a gateway that changes requests.
func gethBehind(t *testing.T, pattern, with string) *witnessNode {
	found := regexp.MustCompile(pattern)
	return gethSeenBy(t, func(body []byte) []byte { return found.ReplaceAll(body, []byte(with)) })
}

func gethSeenBy(t *testing.T, change func(body []byte) []byte) *witnessNode {
	node := startGeth(t)
	upstream := node.url
	gateway := httptest.NewServer(&httputil.ReverseProxy{Rewrite: func(r *httputil.ProxyRequest) {
		body, _ := io.ReadAll(r.In.Body) // A broken request is the node's to refuse.
		body = change(body)
		r.SetURL(must.Get(url.Parse(upstream)))
		r.Out.Body, r.Out.ContentLength = io.NopCloser(bytes.NewReader(body)), int64(len(body))
	}})
	t.Cleanup(gateway.Close)
	node.url = gateway.URL
	return newWitnessNode(t, node)
}

func TestANodeThatRefusesRunsOverTheCapOnGasStillShowsALimit(t *testing.T) {
	n := gethBehind(t, `"gas":"0x10(0[1-9a-f]|[1-9a-f].)[0-9a-f]{3}"`, `"gas":"0xffffffffff"`)
	for range 2 {
		if limit, all := n.limitFor(t, gated, []byte{1}); limit < gate || limit == all {
			t.Errorf("a call that works only with %d gas gets %d", gate, limit)
		}
		// Bug 34: ballast once took a 32nd of the gas from such a run.
		if limit, all := n.limitFor(t, gatedAt, gatedData(params.MaxTxGas-100_000, 3000)); limit != all {
			t.Errorf("a call that works only with the last of %d gas gets %d", all, limit)
		}
		if limit, all := n.limitFor(t, gatedAt, gatedData(16_000_000, 16_000)); limit != all {
			t.Errorf("a large call that works only with nearly all of %d gas gets %d", all, limit)
		}
	}
	if n.remotes[0].cappedUntil.Load() == nil {
		t.Error("the node refused nothing")
	}
}

func TestACapIsLearntThoughTheCheckEndsBeforeTheSecondAnswer(t *testing.T) {
	ctx, end := context.WithCancel(t.Context())
	defer end()
	c := startScripted(t, &script{reply: func(call scriptedCall) string {
		if bytes.Contains(call.Params[0], []byte(`"gas":"0x1000000"`)) {
			end()
		}
		return `"error":{"code":-32000,"message":"transaction gas limit too high"}`
	}})
	series := &chain.Series{Calls: []chain.Query{{Call: order.Call{Data: []byte{1}}, Gas: params.MaxTxGas}}, BlockGas: 60_000_000, Ample: true}
	if _, err := c.queryAtAnyCap(ctx, c.remotes[0], genesis, []*chain.Query{{Kind: chain.Simulate, Series: series}}, nil); c.remotes[0].cappedUntil.Load() == nil {
		t.Errorf("the next check will be refused too (%v)", err)
	}
}

func TestAGasLimitCoversWorkThatOnlyTheComingBlockHas(t *testing.T) {
	onEveryClient(t, func(t *testing.T, n *witnessNode) {
		done := common.BigToHash(new(big.Int).SetUint64(n.head.Number)).Bytes()
		if limit, _ := n.limitFor(t, accruing, done); limit < 3_000_000 {
			t.Errorf("it gets %d gas", limit)
		}
	})
}

func TestARunShowsNothingIfItsNodeIgnoresTheBallast(t *testing.T) {
	const size, floor = 1300, 21_000 + 40*1300
	call, series := &chain.Query{Call: order.Call{Data: bytes.Repeat([]byte{1}, size)}, Gas: 1_000_000}, &chain.Series{BlockGas: 30_000_000}
	for used, want := range map[uint64]bool{floor: true, floor * 64 / 63: true, 15_000 + 64*size: true, 21_000 + 16*size + ballastFor(call, series).price(): false} {
		if run := runOf(call, series, true, used); run.Floored != want {
			t.Errorf("with %d gas used, the run is %+v", used, run)
		}
	}
}

// keepsTheLastOfItsGas has a node cut every call to a cap, which leaves too little for a run's ballast.
func keepsTheLastOfItsGas(t *testing.T, gasCap string) {
	n := gethBehind(t, `"gas":"0x1(0(0[1-9a-f]|[1-9a-f].)|[1-9a-f]..)[0-9a-f]{3}"`, `"gas":"`+gasCap+`"`)
	const size = 16_000
	if limit, all := n.limitFor(t, gatedAt, gatedData(params.MaxTxGas-130_000-16*size, size)); limit != all {
		t.Errorf("a call that works only with the last of %d gas gets %d", all, limit)
	}
}

// Bug 1009.
func TestANodeWhoseCapIsJustOverMaxGasShowsNoLimit(t *testing.T) {
	keepsTheLastOfItsGas(t, "0x1006000")
}

func TestOpenBug1009ANodeWhoseCapIsThatOfATransactionShowsNoLimit(t *testing.T) {
	knownbug.Expect(t, 1009, "only with the last of")
	keepsTheLastOfItsGas(t, "0x1000000")
}

// Bug 222. go-ethereum does this under --rpc.gascap.
func TestANodeThatCutsARunsGasInSilenceShowsNoLimit(t *testing.T) {
	n := gethBehind(t, `"gas":"0x([3-9a-f]|[0-9a-f]{2,})[0-9a-f]{5}"`, `"gas":"0x300000"`)
	if limit, all := n.limitFor(t, gatedAt, gatedData(4_000_000, 0)); limit != all {
		t.Errorf("a call that works only with more gas than the node gives it gets %d", limit)
	}
	var plan check.Plan
	head := n.headAt(t, n.head.Number)
	sizing := check.Sizing{Gas: check.Gas{Head: &head, Most: 1 << 24}, Start: head.Time + 1}
	signed := &wire.Item{Spec: &order.Spec{Call: order.Call{To: witness(gatedAt), Data: gatedData(4_000_000, 0)}}, Gas: 200_000}
	pair := sizing.Add(&plan, testSigner, signed)
	if made, _ := pair.Compare(n.Read(t.Context(), n.head, plan.Queries)); made {
		t.Error("its runs would count in a fee bump's trial")
	}
}
