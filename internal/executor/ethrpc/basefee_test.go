package ethrpc

import (
	"bytes"
	"fmt"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/knownbug"
	"github.com/kestrel-perps/kestrel/internal/lab/testutil/must"
	"github.com/kestrel-perps/kestrel/internal/order"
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

// feeReader is a node on which a plain call gives 0, and a paid one 7 unless it sees no base fee. It counts the calls with overrides, and refuses those that refuses says.
func feeReader(t *testing.T, refuses func(count int64) bool) (read func(q chain.Query) string) {
	var overridden atomic.Int64
	c := startScripted(t, &script{answersCanaries: true, reply: func(call scriptedCall) string {
		if len(call.Params) > 2 && refuses(overridden.Add(1)) {
			return `"error":{"code":-32000,"message":"no"}`
		} else if canary := call.canary(); canary != "" {
			return canary
		}
		return fmt.Sprintf(`"result":"0x%064x"`, map[int]int{3: 7}[len(call.Params)])
	}})
	return func(q chain.Query) string {
		a := c.Read(t.Context(), genesis, []chain.Query{q})[0]
		return fmt.Sprintf("%x", a.Data[max(len(a.Data)-1, 0):])
	}
}

func TestOnlyALackOfOverridesLetsAPlainCallStandAlone(t *testing.T) {
	for name, c := range map[string]struct {
		from, to int64
		// plain is whether any read gives the plain call's value, and last what the last gives.
		plain bool
		last  string
	}{
		"one stray error":                   {1, 1, false, "07"},
		"a few at the start":                {1, formProbes, false, "07"},
		"a long run, after it served some":  {3, 20, false, "07"},
		"a run at the start, and then none": {1, formProbes + 1, true, "07"},
		"it takes none":                     {1, 1000, true, "00"},
	} {
		read := feeReader(t, func(count int64) bool { return c.from <= count && count <= c.to })
		var values []string
		for i := range byte(10) {
			q := conditionOn(baseFee)
			q.Call.Data = []byte{i}
			values = append(values, read(q))
		}
		if slices.Contains(values, "00") != c.plain || values[len(values)-1] != c.last {
			t.Errorf("%s: the reads give %q", name, values)
		}
	}
}

func TestARestingTriggerIsNotAskedAnewForEachPriceThatItIsGiven(t *testing.T) {
	var facts feeFacts
	feed, now := order.Feed{Source: "prices"}, time.Now()
	for i := range byte(3) {
		trigger := conditionOn(baseFee)
		trigger.Append = &feed
		asked, _ := chain.Complete([]chain.Query{trigger}, map[order.Feed]chain.Fetched{feed: {Data: []byte{i}}})
		if due := facts.due(&asked[0], true, now); (len(due) > 0) != (i == 0) {
			t.Errorf("read %d goes with %v", i, due)
		}
		facts.note(&asked[0], false, now)
	}
}

func TestOpenBug29AConditionSeesTheBaseFeeThatAPriceWouldHide(t *testing.T) {
	knownbug.Expect(t, 29)
	n := newWitnessNode(t, startGeth(t))
	if a := n.Read(t.Context(), n.head, []chain.Query{conditionOn(higherFee)})[0]; a.Status == chain.Answered && common.Hash(a.Data) != n.baseFee(t) {
		t.Errorf("the higher of the price and the base fee reads %x", a.Data)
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
