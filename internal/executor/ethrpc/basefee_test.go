package ethrpc

import (
	"bytes"
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
)

func conditionOn(contract int) chain.Query {
	q := probeOf(contract)
	q.Words = 1
	return q
}

func (n *witnessNode) baseFee(t *testing.T) common.Hash {
	fee := must.Get(n.direct.HeaderByHash(t.Context(), n.head.Hash)).BaseFee
	if fee.Sign() == 0 {
		t.Fatal("the block has no base fee")
	}
	return common.BigToHash(fee)
}

func TestAConditionSeesItsBlocksBaseFeeAndIsOtherwiseAPlainCall(t *testing.T) {
	onEveryClient(t, func(t *testing.T, n *witnessNode) {
		contracts := []int{whoCalls, pricer, burnt, oracle, thrifty, gasLeft, baseFee}
		for _, read := range []func(chain.Query) chain.Answer{
			func(q chain.Query) chain.Answer { return n.Read(t.Context(), n.head, []chain.Query{q})[0] },
			func(q chain.Query) chain.Answer { return n.Read(t.Context(), n.head, []chain.Query{q})[0] },
			func(q chain.Query) chain.Answer { return n.Confirm(t.Context(), n.head, []chain.Query{q})[0] },
		} {
			for _, contract := range contracts {
				want := read(probeOf(contract)).Data // With no word to read, it is no condition.
				if contract == baseFee {
					want = n.baseFee(t).Bytes()
				}
				if got := read(conditionOn(contract)); got.Status != chain.Answered || !bytes.Equal(got.Data, want) {
					t.Errorf("witness %d gives %x (%s), want %x", contract, got.Data, got.Detail, want)
				}
			}
		}
	})
}

func TestAConditionOnBothThePriceAndTheBaseFeeHasNoValue(t *testing.T) {
	n := newWitnessNode(t, startGeth(t))
	if a := n.Confirm(t.Context(), n.head, []chain.Query{conditionOn(bothFees)})[0]; a.Status != chain.Unknown || a.Detail != readsPriceAndBaseFee {
		t.Errorf("%+v", a)
	}
}

// The plain call gives 0. A paid one gives 7 unless it sees no base fee.
func TestOnlyALackOfOverridesLetsAPlainCallStandAlone(t *testing.T) {
	for name, c := range map[string]struct {
		refused int64
		want    []string
	}{
		"one stray error":   {1, []string{"", "07", "07"}},
		"three in a row":    {3, []string{"", "07", "07"}},
		"it takes none":     {100, []string{"00", "00", "00"}},
		"it takes them all": {0, []string{"07", "07", "07"}},
	} {
		var overridden atomic.Int64
		client := startScripted(t, &script{answersCanaries: true, reply: func(call scriptedCall) string {
			if len(call.Params) > 2 && overridden.Add(1) <= c.refused {
				return `"error":{"code":-32000,"message":"no"}`
			} else if canary := call.canary(); canary != "" {
				return canary
			}
			return fmt.Sprintf(`"result":"0x%064x"`, map[int]int{3: 7}[len(call.Params)])
		}})
		for i, want := range c.want {
			a := client.Read(t.Context(), genesis, []chain.Query{conditionOn(baseFee)})[0]
			if got := fmt.Sprintf("%x", a.Data[max(len(a.Data)-1, 0):]); got != want && (want != "" || got != "07") {
				t.Errorf("%s: read %d gives %+v", name, i, a)
			}
		}
	}
}

func TestAConditionNeedsNoStateOverride(t *testing.T) {
	n := newWitnessNode(t, startGeth(t))
	n.refusal.Store(http.StatusBadRequest)
	if a := n.Read(t.Context(), n.head, []chain.Query{conditionOn(whoCalls)})[0]; a.Status != chain.Answered || common.Hash(a.Data) != (common.Hash{}) {
		t.Errorf("%+v", a)
	}
}

func TestOpenBug29AConditionSeesItsBlocksBaseFeeWithoutOverrides(t *testing.T) {
	knownbug.Expect(t, 29)
	n := newWitnessNode(t, startGeth(t))
	n.refusal.Store(http.StatusBadRequest)
	if a := n.Read(t.Context(), n.head, []chain.Query{conditionOn(baseFee)})[0]; a.Status == chain.Answered && common.Hash(a.Data) != n.baseFee(t) {
		t.Errorf("a condition sees a base fee of %x", a.Data)
	}
}
