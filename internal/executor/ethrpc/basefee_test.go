package ethrpc

import (
	"bytes"
	"fmt"
	"net/http"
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

// feeReader is a node on which a plain call gives 0. A paid one gives 7 if it has a byte of data and sees a base fee. It
// refuses the calls with overrides that refuses says, by their count.
func feeReader(t *testing.T, refuses func(count int64) bool) (read func(data ...byte) string) {
	var overridden atomic.Int64
	c := startScripted(t, &script{reply: func(call scriptedCall) string {
		if len(call.Params) > 2 && refuses(overridden.Add(1)) {
			return `"error":{"code":-32000,"message":"no"}`
		} else if len(call.Params) == 3 && !bytes.Contains(call.Params[0], []byte(`"data":"0x"`)) {
			return fmt.Sprintf(`"result":"0x%064x"`, 7)
		}
		return fmt.Sprintf(`"result":"0x%064x"`, 0)
	}})
	return func(data ...byte) string {
		q := conditionOn(baseFee)
		q.Call.Data = data
		a := c.Confirm(t.Context(), genesis, []chain.Query{q})[0]
		return fmt.Sprintf("%x", a.Data[max(len(a.Data)-1, 0):])
	}
}

func TestRefusedOverridesHoldOnlyAConditionThatIsKnownToReadTheBaseFee(t *testing.T) {
	var refusing atomic.Bool
	read := feeReader(t, func(int64) bool { return refusing.Load() })
	for i, refuses := range []bool{false, true, true, false, true, false} {
		refusing.Store(refuses)
		if ordinary, fee := read(), read(1); ordinary != "00" || fee != map[bool]string{false: "07"}[refuses] {
			t.Errorf("round %d: an ordinary condition gives %q, and one on the base fee %q", i, ordinary, fee)
		}
	}
}

func TestAConditionThatHasReadTheBaseFeeIsNotForgottenWhileTheFeeMakesNoDifference(t *testing.T) {
	value := func(v byte) chain.Answer {
		return chain.Answer{Status: chain.Answered, Data: common.Hash{31: v}.Bytes()}
	}
	refused := chain.Answer{Detail: "no"}
	w := threeWays{query: new(conditionOn(baseFee))}
	read := func(plain, paid, blind chain.Answer) chain.Answer {
		w.answers[chain.Free], w.answers[chain.Paid], w.answers[chain.PaidWithoutBaseFee] = plain, paid, blind
		answer, learnt := w.verdict()
		if learnt != nil {
			w.known, w.known.until = *learnt, time.Now()
		}
		return answer
	}
	read(value(1), value(0), value(1)) // The view says whether the fee is low, and it is high.
	read(value(1), value(1), value(1))
	if a := read(value(1), refused, refused); a.Status != chain.Unknown {
		t.Errorf("it reads %x from a base fee of zero", a.Data)
	}
}

func TestStrayErrorsDoNotHideTheBaseFeeFromANewCondition(t *testing.T) {
	for strays := range int64(secondTries + 1) {
		read := feeReader(t, func(count int64) bool { return count <= strays })
		if first, second := read(1), read(1); first == "00" || second != "07" {
			t.Errorf("after %d errors, it gives %q and %q", strays, first, second)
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
		if _, due := facts.due(&asked[0], true, now); (len(due) > 0) != (i == 0) {
			t.Errorf("read %d goes with %v", i, due)
		}
		facts.note(&asked[0], feeFact{}, now)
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
