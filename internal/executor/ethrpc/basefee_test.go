package ethrpc

import (
	"bytes"
	"context"
	"fmt"
	"math"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/params"
	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/chain/endpoint"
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

// requireConditions reads some witnesses together, as new triggers, as resting ones and as preconditions. Those in feeReaders must
// give the base fee, those in unread nothing, and the rest what a plain call gives.
func (n *witnessNode) requireConditions(t *testing.T, plain, feeReaders, unread []int) {
	t.Helper()
	var queries []chain.Query
	var wanted [][]byte
	for _, contract := range plain {
		queries = append(queries, conditionOn(contract))
		wanted = append(wanted, n.Read(t.Context(), n.head, []chain.Query{probeOf(contract)})[0].Data) // With no word to read, it is no condition.
	}
	for _, contract := range feeReaders {
		queries, wanted = append(queries, conditionOn(contract)), append(wanted, n.baseFee(t).Bytes())
	}
	for _, contract := range unread {
		queries = append(queries, conditionOn(contract))
	}
	for round, answers := range [][]chain.Answer{n.Read(t.Context(), n.head, queries), n.Read(t.Context(), n.head, queries), n.Confirm(t.Context(), n.head, queries)} {
		for i, got := range answers {
			if i >= len(wanted) && (got.Status != chain.Unknown || got.Detail != endpoint.BaseFeeUnread) {
				t.Errorf("round %d: condition %d gives %x (%s), want no value", round, i, got.Data, got.Detail)
			} else if i < len(wanted) && (got.Status != chain.Answered || !bytes.Equal(got.Data, wanted[i])) {
				t.Errorf("round %d: condition %d gives %x (%s), want %x", round, i, got.Data, got.Detail, wanted[i])
			}
		}
	}
}

func (n *witnessNode) refuseOverrides(status int64) {
	n.refusal.Store(status)
	n.remotes[0].fees.locked(func() { n.remotes[0].fees.conditions = nil })
}

func TestAConditionSeesItsBlocksBaseFeeAndIsOtherwiseAPlainCall(t *testing.T) {
	onEveryClient(t, func(t *testing.T, n *witnessNode) {
		n.requireConditions(t, []int{whoCalls, oracle, thrifty, gasLeft}, []int{baseFee, shyFee}, []int{pricer, burnt, unpriced, bothFees})
		for _, a := range n.Confirm(t.Context(), n.head, []chain.Query{conditionOn(higherFee)}) {
			if a.Status != chain.Unknown && !bytes.Equal(a.Data, n.baseFee(t).Bytes()) { // Anvil gives it a value, and geth none.
				t.Errorf("the higher of the price and the base fee is %x (%s)", a.Data, a.Detail)
			}
		}
	})
}

func TestAConditionThatNoCallShowsTheBaseFeeHasNoValueAndHoldsNoOther(t *testing.T) {
	n := newWitnessNode(t, startGeth(t))
	n.requireConditions(t, []int{whoCalls, oracle, codeSizes}, []int{baseFee, shyFee}, []int{higherFee, bothFees})
	for _, status := range []int64{http.StatusBadRequest, http.StatusInternalServerError} {
		n.refuseOverrides(status)
		n.requireConditions(t, []int{codeSizes}, nil, []int{baseFee, higherFee, oracle, whoCalls, unpriced})
	}
}

func TestAConditionIsValuelessOnlyWhileOverridesAreServed(t *testing.T) {
	n := newWitnessNode(t, startGeth(t))
	if a := n.Confirm(t.Context(), n.head, []chain.Query{conditionOn(pricer)})[0]; !a.Valueless {
		t.Errorf("a view of the price gives %+v", a)
	}
	n.refuseOverrides(http.StatusForbidden)
	for _, a := range n.Confirm(t.Context(), n.head, []chain.Query{conditionOn(pricer), conditionOn(baseFee)}) {
		if a.Valueless {
			t.Errorf("with overrides refused, a view gives %+v", a)
		}
	}
}

// On a distant endpoint, a check has time for only one round of requests.
func TestAnEndpointsWayToPayIsLearntBesideChecks(t *testing.T) {
	n := newWitnessNode(t, startGeth(t))
	paying, queries := &n.remotes[0].paying, []*chain.Query{new(conditionOn(codeSizes))}
	firstRoundShows := func() bool {
		r, trial := feeReading{Client: n.Client, e: n.remotes[0], at: n.head, head: n.headAt(t, n.head.Number)}, &feeTrial{query: queries[0]}
		answers, _ := r.first(t.Context(), queries, nil, []*feeTrial{trial})
		trial.plain = answers[0]
		_, _, shown := trial.verdict()
		return shown
	}
	n.refuseOverrides(http.StatusForbidden)
	eventually(t, "a payer goes with the plain call", firstRoundShows)
	n.refusal.Store(0)
	eventually(t, "overrides are used again", func() bool {
		if refusedAt := paying.refusedAt.Load(); refusedAt != nil {
			paying.refusedAt.CompareAndSwap(refusedAt, new(time.Now().Add(-2*refusalLasts)))
		}
		if !firstRoundShows() {
			t.Fatal("a check is lost to the test of overrides")
		}
		return paying.refusedAt.Load() == nil
	})
}

func TestWithoutOverridesANodeThatShowsPlainCallsTheBaseFeeAnswersWhatAPayerConfirms(t *testing.T) {
	n := newWitnessNode(t, startAnvil(t))
	n.refuseOverrides(http.StatusForbidden)
	n.requireConditions(t, []int{codeSizes}, []int{baseFee}, []int{whoCalls, oracle, pricer, unpriced, higherFee})
}

// Any of the calls may fail, as by stray errors, and a load balancer may give the plain one to a node that shows it the base fee.
func TestNoChoiceOfAnswersGivesAConditionAWrongValue(t *testing.T) {
	const fee = 50
	for name, view := range map[string]func(price, baseFee byte) byte{
		"the base fee":              func(_, baseFee byte) byte { return baseFee },
		"whether it is low":         func(_, baseFee byte) byte { return min(baseFee/fee, 1) },
		"the higher":                func(price, baseFee byte) byte { return max(price, baseFee) },
		"whether the higher is low": func(price, baseFee byte) byte { return min(max(price, baseFee)/fee, 1) },
		"the price":                 func(price, _ byte) byte { return price },
		"their sum":                 func(price, baseFee byte) byte { return price + baseFee },
	} {
		run := func(price, baseFee byte) chain.Answer {
			return chain.Answer{Status: chain.Answered, Data: common.Hash{31: view(price, baseFee)}.Bytes()}
		}
		for _, plainFee := range []byte{0, fee} {
			for failed := range 1 << 3 {
				trial := feeTrial{query: new(conditionOn(baseFee)), plain: run(0, plainFee), paid: run(fee, fee), blind: run(200, 0), byPayer: run(2*fee, fee)}
				for i, answer := range []*chain.Answer{&trial.paid, &trial.blind, &trial.byPayer} {
					if failed>>i&1 == 1 {
						*answer = chain.Answer{}
					}
				}
				if got, _, shown := trial.verdict(); shown && !bytes.Equal(got.Data, run(0, fee).Data) {
					t.Errorf("%s, without the answers %03b, is %x", name, failed, got.Data)
				}
			}
		}
	}
}

func TestARestingTriggerTakesOneCallWhateverPriceItIsGiven(t *testing.T) {
	var hints feeHints
	feed, now := order.Feed{Source: "prices"}, time.Now()
	for i := range byte(3) {
		trigger := conditionOn(baseFee)
		trigger.Append = &feed
		asked, _ := chain.Complete([]chain.Query{trigger}, map[order.Feed]chain.Fetched{feed: {Data: []byte{i}}})
		q := &asked[0]
		if hint := hints.of(q); (hint.alone(q, new(paying), 7, now) != nil) != (i > 0) || hint.alone(q, new(paying), 7, now.Add(hintsLast)) != nil {
			t.Errorf("read %d goes by %+v", i, hint)
		}
		hints.note(q, 0, common.Address{}, now)
	}
}

// A view may treat senders apart.
func TestARestingTriggerGoesOnlyByASenderThatHasAgreedWithItsPlainCall(t *testing.T) {
	var p paying
	now := time.Now()
	p.payer.Store(&payer{testSigner, *uint256.NewInt(math.MaxUint64)})
	p.refusedAt.Store(&now)
	for hint, want := range map[feeHint]bool{{}: false, {needs: byPayer}: false, {needs: byPayer, payer: testSigner}: true} {
		hint.until = now.Add(time.Second)
		if call := hint.alone(new(conditionOn(oracle)), &p, 7, now); (call != nil) != want {
			t.Errorf("after %+v it goes by %+v", hint, call)
		}
	}
}

func TestARestingTriggerIsReadAtOnceWhenOverridesStop(t *testing.T) {
	n := newWitnessNode(t, startGeth(t))
	for _, status := range []int64{0, http.StatusForbidden, http.StatusForbidden} {
		n.refusal.Store(status)
		if a := n.Read(t.Context(), n.head, []chain.Query{conditionOn(codeSizes)})[0]; a.Status != chain.Answered {
			t.Errorf("with status %d it is %+v", status, a)
		}
	}
}

func TestOpenBug29AViewThatGivesOtherSendersWhatItGivesAtNoFeeSeesTheBaseFeeWithoutOverrides(t *testing.T) {
	knownbug.Expect(t, 29)
	n := newWitnessNode(t, startGeth(t))
	n.refuseOverrides(http.StatusBadRequest)
	if a := n.Confirm(t.Context(), n.head, []chain.Query{conditionOn(shyFee)})[0]; a.Status == chain.Answered && common.Hash(a.Data) != n.baseFee(t) {
		t.Errorf("a condition sees a base fee of %x", a.Data)
	}
}

func TestOpenBug29AViewThatDemandsAPriceOfZeroHasAValue(t *testing.T) {
	knownbug.Expect(t, 29)
	newWitnessNode(t, startGeth(t)).requireConditions(t, []int{unpriced}, nil, nil)
}

func TestARestingTriggerSeesTheBaseFeeAsSoonAsThatMatters(t *testing.T) {
	n := newWitnessNode(t, startGeth(t))
	trigger := conditionOn(baseFee)
	n.remotes[0].fees.note(&trigger, 0, common.Address{}, time.Now()) // The fee made no difference in an earlier state.
	if a := n.Read(t.Context(), n.head, []chain.Query{trigger})[0]; !bytes.Equal(a.Data, n.baseFee(t).Bytes()) {
		t.Errorf("it sees a base fee of %x (%s)", a.Data, a.Detail)
	}
}

func TestAViewOfTheFeeAndTheBlockPassesNoSooner(t *testing.T) {
	n := newWitnessNode(t, startGeth(t))
	condition := conditionOn(freeOrLate)
	condition.Call.Data = uint256.NewInt(n.head.Number).PaddedBytes(common.HashLength)
	for _, status := range []int64{0, http.StatusBadRequest} {
		n.refuseOverrides(status)
		if a := n.Confirm(t.Context(), n.head, []chain.Query{condition})[0]; a.Detail != endpoint.BaseFeeUnread {
			t.Errorf("with status %d for overrides it gives %x (%s)", status, a.Data, a.Detail)
		}
	}
}

// The plain call reaches a node that hides the base fee. Any code that reads the fee by itself reaches one that shows it.
func TestAnotherNodeOfALoadBalancerPassesNoCondition(t *testing.T) {
	const fee = 50
	word := func(value int) string { return fmt.Sprintf(`"result":"0x%064x"`, value) }
	c := startScripted(t, &script{reply: func(call scriptedCall) string {
		switch {
		case call.Method != "eth_call" || len(call.Params) > 2:
			return `"error":{"code":-32602,"message":"too many arguments, want at most 2"}`
		case !bytes.Contains(call.Params[0], []byte(`"to"`)):
			return word(fee)
		}
		return word(0)
	}})
	r := feeReading{Client: c.Client, e: c.remotes[0], at: genesis, head: chain.Head{BlockRef: genesis, BaseFee: fee}}
	queries := []*chain.Query{new(conditionOn(baseFee))}
	if answers, _ := r.read(t.Context(), queries, queries, nil); answers[0].Detail != endpoint.BaseFeeUnread {
		t.Errorf("it gives %+v", answers[0])
	}
}

// The endpoint refuses overrides and has no payer, and its newest header is of another block.
func TestAPlainCallAloneCountsOnlyIfItsBlocksHeaderHasNoBaseFee(t *testing.T) {
	for name, header := range map[string]struct {
		reply    string
		answered bool
	}{
		"no base fee":    {`"result":` + blockJSON(0, "[]"), true},
		"a base fee":     {`"result":` + strings.Replace(blockJSON(0, "[]"), `"baseFeePerGas":"0x0"`, `"baseFeePerGas":"0x32"`, 1), false},
		"another block":  {`"result":` + blockJSON(1, "[]"), false},
		"a failed fetch": {`"error":{"code":-32603,"message":"internal error"}`, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startScripted(t, &script{reply: func(call scriptedCall) string {
				switch {
				case call.Method == "eth_getBlockByHash":
					return header.reply
				case call.Method != "eth_call" || len(call.Params) > 2 || bytes.Contains(call.Params[0], []byte(`"gasPrice"`)):
					return `"error":{"code":-32602,"message":"too many arguments, want at most 2"}`
				}
				return fmt.Sprintf(`"result":"0x%064x"`, 0)
			}})
			r := feeReading{Client: c.Client, e: c.remotes[0], at: genesis, head: chain.Head{BlockRef: order.BlockRef{Number: 1, Hash: hashOf(1)}}}
			queries := []*chain.Query{new(conditionOn(baseFee))}
			answers, _ := r.read(t.Context(), queries, queries, nil)
			if a := answers[0]; header.answered && a.Status != chain.Answered || !header.answered && a.Detail != endpoint.BaseFeeUnread {
				t.Errorf("it gives %+v", a)
			}
		})
	}
}

// Endpoints' answers are compared, so a resting trigger must see the same price on each.
func TestARestingTriggerSeesTheSamePriceWhoeverPays(t *testing.T) {
	n := newWitnessNode(t, startGeth(t))
	if a := n.restByPayer(t, pricer); !bytes.Equal(a[0].Data, a[1].Data) {
		t.Errorf("it gives %x by overrides, and %x by a payer", a[0].Data, a[1].Data)
	}
}

func TestOpenBug136ARestingTriggerThatBeginsToReadItsSenderIsNotReadInTwoWays(t *testing.T) {
	knownbug.Expect(t, 136)
	n := newWitnessNode(t, startGeth(t))
	if a := n.restByPayer(t, whoCalls); a[1].Status != chain.Unknown && !bytes.Equal(a[0].Data, a[1].Data) {
		t.Errorf("it gives %x by overrides, and %x by a payer", a[0].Data, a[1].Data)
	}
}

// restByPayer reads a trigger by overrides and then by a payer, as if neither had made a difference in an earlier state.
func (n *witnessNode) restByPayer(t *testing.T, contract int) (answers [2]chain.Answer) {
	e, trigger := n.remotes[0], conditionOn(contract)
	e.paying.learning.Store(true) // Nothing else changes its way to pay.
	e.fees.note(&trigger, 0, common.Address{}, time.Now())
	answers[0] = n.Read(t.Context(), n.head, []chain.Query{trigger})[0]
	e.paying.payer.Store(&payer{testSigner, *uint256.NewInt(params.Ether)})
	e.paying.refusedAt.Store(new(time.Now()))
	e.fees.note(&trigger, byPayer, testSigner, time.Now())
	answers[1] = n.Read(t.Context(), n.head, []chain.Query{trigger})[0]
	return answers
}

func TestAPayerStandsInWhileRequestsWithOverridesHang(t *testing.T) {
	for name, fees := range map[string]chain.Fees{"a check": chain.Free, "a resting trigger": chain.Paid} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startScripted(t, &script{
				reply: func(call scriptedCall) string {
					if call.Method == "eth_getBalance" {
						return `"result":"0xffffffffffffffff"`
					}
					return fmt.Sprintf(`"result":"0x%064x"`, 1)
				},
				intercept: func(_ http.ResponseWriter, r *http.Request, calls []scriptedCall) bool {
					hangs := slices.ContainsFunc(calls, func(call scriptedCall) bool { return len(call.Params) > 2 })
					if hangs {
						<-r.Context().Done()
					}
					return hangs
				},
			})
			r := feeReading{Client: c.Client, e: c.remotes[0], at: genesis, head: chain.Head{BlockRef: genesis, BaseFee: 50}}
			queries := []*chain.Query{new(conditionOn(oracle))}
			asked := queries
			if fees == chain.Paid {
				asked = []*chain.Query{under(fees, queries[0])}
			}
			var ended atomic.Bool
			go func() {
				_, _ = r.read(t.Context(), queries, asked, nil)
				ended.Store(true)
			}()
			eventually(t, "a payer stands in", func() bool { return ended.Load() || r.e.paying.refusedAt.Load() != nil })
			if ended.Load() {
				t.Fatal("nothing was learnt until the request timed out")
			}
			if answers, err := r.read(t.Context(), queries, queries, nil); answers[0].Status != chain.Answered {
				t.Errorf("the next reading gives %+v, %v", answers[0], err)
			}
		})
	}
}

func TestOpenBug137APayerStandsInWhereOverridesGiveAnEmptyResult(t *testing.T) {
	knownbug.Expect(t, 137)
	c := startScripted(t, &script{reply: func(call scriptedCall) string {
		switch {
		case call.Method == "eth_getBalance":
			return `"result":"0xffffffffffffffff"`
		case len(call.Params) > 2:
			return `"result":"0x"`
		}
		return fmt.Sprintf(`"result":"0x%064x"`, 1)
	}})
	r := feeReading{Client: c.Client, e: c.remotes[0], at: genesis, head: chain.Head{BlockRef: genesis, BaseFee: 50}}
	queries := []*chain.Query{new(conditionOn(oracle))}
	if answers, _ := r.read(t.Context(), queries, queries, nil); answers[0].Status != chain.Answered {
		t.Errorf("it gives %+v", answers[0])
	}
}

func TestOpenBug137APayerStandsInWhereOnlyOverridesAreRationed(t *testing.T) {
	knownbug.Expect(t, 137)
	n := newWitnessNode(t, startGeth(t))
	n.refuseOverrides(http.StatusTooManyRequests)
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
	defer cancel()
	for sleep(ctx, learnGap/4, nil); ctx.Err() == nil; sleep(ctx, learnGap/4, nil) {
		if n.Read(ctx, n.head, []chain.Query{conditionOn(codeSizes)})[0].Status == chain.Answered {
			return
		}
	}
	t.Error("an ordinary condition has no value")
}
