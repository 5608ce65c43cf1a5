package ethrpc

import (
	"bytes"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/contracts"
	"github.com/kestrel-perps/kestrel/internal/executor/check"
	"github.com/kestrel-perps/kestrel/internal/order"
)

func viewOf(to common.Address, data []byte, gas uint32) chain.Query {
	return check.ProbeQuery(&order.Probe{To: to, Data: data}, gas)
}

func wordOf(n int) []byte { return uint256.NewInt(uint64(n)).PaddedBytes(common.HashLength) }

func TestAViewIsAStaticCallFromTheLensWithItsWholeAllowance(t *testing.T) {
	onEveryClient(t, func(t *testing.T, n *witnessNode) {
		const allowance = 150_000
		var queries []chain.Query
		for _, contract := range []int{whoCalls, baseFee, gasLeft, oracle, hungry} {
			queries = append(queries, viewOf(witness(contract), nil, allowance))
		}
		queries = append(queries, viewOf(witness(hungry), nil, 2*allowance), conditionOn(oracle), simulation(whoCalls, 100_000, 0))
		got := n.Confirm(t.Context(), n.head, queries)
		left := new(uint256.Int).SetBytes(got[2].Data).Uint64()
		if common.BytesToAddress(got[0].Data) != contracts.LensAddress || !bytes.Equal(got[1].Data, n.baseFee(t).Bytes()) || left != allowance-2 {
			t.Errorf("it sees %+v", got[:3])
		}
		for i, want := range []chain.Status{chain.Reverted, chain.Reverted, chain.Answered, chain.Answered, chain.Answered} {
			if a := got[3+i]; a.Status != want || a.Limit != 0 {
				t.Errorf("query %d gives %+v", 3+i, a)
			}
		}
		if err := n.tryLens(t.Context(), n.remotes[0], n.head); err != nil {
			t.Error(err)
		}
	})
}

func TestViewsThatUseUpTheirGasHoldNoOther(t *testing.T) {
	onRealNodes(t, func(t *testing.T, _ realNode, c *running) {
		var queries []chain.Query
		for i := range 12 { // Together they need over twice a node's cap.
			queries = append(queries, viewOf(invalid, nil, order.MaxViewGas), viewOf(echo, wordOf(i), order.MinViewGas))
		}
		got := c.Confirm(t.Context(), c.headAt(t, 1).BlockRef, append(queries, viewOf(reverter, errorData("closed"), order.MinViewGas)))
		for i := range 12 {
			if got[2*i].Limit != chain.OutOfGas || !bytes.Equal(got[2*i+1].Data, wordOf(i)) {
				t.Errorf("pair %d gives %+v", i, got[2*i:2*i+2])
			}
		}
		if last := got[len(queries)]; last.Status != chain.Reverted || last.Detail != "closed" || last.RevertData != string(errorData("closed")) {
			t.Errorf("a revert gives %+v", last)
		}
	})
}

// A proxy keeps a 64th of the gas, and reverts with that when its implementation has run out.
func TestAViewThatRunsOutOfGasBehindAProxyHasNoValue(t *testing.T) {
	onEveryClient(t, func(t *testing.T, n *witnessNode) {
		if a := n.Confirm(t.Context(), n.head, []chain.Query{viewOf(witness(proxiedWriter), nil, 1_000_000)})[0]; a.Limit != chain.OutOfGas {
			t.Errorf("it gives %+v", a)
		}
	})
}

func TestAViewGivesAnyWordsAndSeesItsAppendedBytes(t *testing.T) {
	onRealNodes(t, func(t *testing.T, _ realNode, c *running) {
		const words = 100
		var result []byte
		for i := range words {
			result = append(result, wordOf(i)...)
		}
		plan, feed := check.Plan{ViewGas: 100_000}, order.Feed{Source: "prices"}
		var probes []*order.Probe
		var reads []int
		for _, word := range []uint32{0, 7, 9, 63, 64, words - 1, words, 1000} {
			probe := &order.Probe{To: echo, Data: result[:32], Word: word, Append: &feed}
			probes, reads = append(probes, probe), append(reads, plan.Probe(probe))
		}
		asked, merge := chain.Complete(plan.Queries, map[order.Feed]chain.Fetched{feed: {Data: result[32:]}})
		answers := merge(c.Confirm(t.Context(), c.headAt(t, 1).BlockRef, asked))
		for i, probe := range probes {
			value, lack := check.Word(probe, &answers[reads[i]])
			if (lack == "") != (probe.Word < words) || lack == "" && value.Uint64() != uint64(probe.Word) {
				t.Errorf("word %d is %v (%s)", probe.Word, &value, lack)
			}
		}
	})
}

func TestARehearsalComesFromItsRealSender(t *testing.T) {
	onEveryClient(t, func(t *testing.T, n *witnessNode) {
		guard := common.Address{7, 7}
		queries := []chain.Query{simulation(whoIsRefused, 0, 5), simulation(whoIsRefused, 0, 6), simulation(proxiedWriter, 0, 0), viewOf(witness(whoCalls), nil, 0)}
		for i := range queries {
			queries[i].ViewGas, queries[i].Turn = 1_000_000, 1
		}
		queries[1].Guard, queries[2].Call.Data = guard, nil
		got := n.Read(t.Context(), n.head, queries)
		for i, caller := range []common.Address{testSigner, guard} {
			want := slices.Concat(common.LeftPadBytes(caller[:], 32), common.LeftPadBytes(testSigner[:], 32), wordOf(5+i))
			if got[i].Status != chain.Reverted || got[i].RevertData != string(want) {
				t.Errorf("rehearsal %d gives %+v", i, got[i])
			}
		}
		if got[2].Status != chain.Answered || common.BytesToAddress(got[3].Data) != contracts.LensAddress {
			t.Errorf("a rehearsal that writes, and a view beside it, give %+v", got[2:])
		}
	})
}

func TestAThousandViewsShareOneCall(t *testing.T) {
	const views = 2500
	var calls atomic.Int64
	n := gethSeenBy(t, func(body []byte) []byte {
		calls.Add(int64(bytes.Count(body, []byte(common.Bytes2Hex(lensCode)))))
		return body
	})
	queries := make([]chain.Query, views)
	for i := range queries {
		queries[i] = viewOf(echo, wordOf(i), 1_000_000)
	}
	for i, a := range n.Confirm(t.Context(), n.head, queries) {
		if !bytes.Equal(a.Data, wordOf(i)) {
			t.Fatalf("view %d gives %+v", i, a)
		}
	}
	if calls.Load() != 3 {
		t.Errorf("they took %d calls", calls.Load())
	}
}

func TestAnEndpointThatCannotRunTheLensGivesNoViewAValue(t *testing.T) {
	for why, n := range map[string]*witnessNode{
		"cannot run the lens": gethBehind(t, common.Bytes2Hex(lensCode), "fe"),
		"cap on gas":          gethBehind(t, `"maxPriorityFeePerGas"`, `"gas":"0x30000","maxPriorityFeePerGas"`),
		"state overrides":     gethBehind(t, `,"0x0+4b65[0-9a-f]*":\{"code":"\w*"\}`, ""),
	} {
		answers := n.Confirm(t.Context(), n.head, slices.Repeat([]chain.Query{viewOf(echo, wordOf(1), 1_000_000)}, 3))
		if slices.ContainsFunc(answers, func(a chain.Answer) bool { return a.Status != chain.Unknown || !strings.Contains(a.Detail, why) }) {
			t.Errorf("%s: they give %+v", why, answers)
		}
	}
}
