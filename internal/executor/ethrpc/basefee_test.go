package ethrpc

import (
	"bytes"
	"math"
	"net/http"
	"regexp"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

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

func (n *witnessNode) refuse(status int64, pattern string) {
	n.refused.Store(regexp.MustCompile(pattern))
	n.refusal.Store(status)
	n.remotes[0].fees.locked(func() { n.remotes[0].fees.conditions = nil })
}

func TestAConditionSeesItsBlocksBaseFeeAndIsOtherwiseAPlainCall(t *testing.T) {
	onEveryClient(t, func(t *testing.T, n *witnessNode) {
		n.requireConditions(t, []int{whoCalls, pricer, burnt, oracle, thrifty, gasLeft, unpriced}, []int{baseFee, higherFee, shyFee}, nil)
	})
}

func TestAConditionThatNoCallShowsTheBaseFeeHasNoValueAndHoldsNoOther(t *testing.T) {
	const overrides, simulations, creations = `"balance"`, `eth_simulateV1`, `"data":"0x48`
	n := newWitnessNode(t, startGeth(t))
	n.requireConditions(t, []int{codeSizes}, nil, []int{bothFees})
	statuses := []int64{http.StatusBadRequest, http.StatusInternalServerError}
	for _, status := range statuses {
		n.refuse(status, simulations+"|"+creations)
		n.requireConditions(t, []int{whoCalls, oracle, codeSizes}, []int{baseFee, shyFee}, []int{higherFee})
	}
	for _, status := range statuses {
		n.refuse(status, overrides)
		n.requireConditions(t, []int{whoCalls, oracle, codeSizes, unpriced}, nil, []int{baseFee, higherFee})
		n.refuse(status, overrides+"|"+simulations+"|"+creations)
		n.requireConditions(t, []int{codeSizes}, nil, []int{baseFee, higherFee})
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
	n.refuse(http.StatusForbidden, `"balance"`)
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

func TestANodeThatShowsPlainCallsTheBaseFeeNeedsNothingElse(t *testing.T) {
	n := newWitnessNode(t, startAnvil(t))
	n.refuse(http.StatusForbidden, `"balance"|eth_simulateV1`)
	n.requireConditions(t, []int{whoCalls, oracle, pricer, unpriced}, []int{baseFee, higherFee}, nil)
}

// Any of the calls may fail, as by stray errors.
func TestNoChoiceOfAnswersGivesAConditionAWrongValue(t *testing.T) {
	const fee, coming = 50, 2
	for name, view := range map[string]func(price, baseFee, block byte) byte{
		"the base fee":      func(_, baseFee, _ byte) byte { return baseFee },
		"whether it is low": func(_, baseFee, _ byte) byte { return min(baseFee/fee, 1) },
		"the higher":        func(price, baseFee, _ byte) byte { return max(price, baseFee) },
		"the price":         func(price, _, _ byte) byte { return price },
		"their sum":         func(price, baseFee, _ byte) byte { return price + baseFee },
		"the block":         func(_, _, block byte) byte { return block },
		"fee and block":     func(_, baseFee, block byte) byte { return baseFee + block },
	} {
		run := func(price, baseFee, block byte) chain.Answer {
			return chain.Answer{Status: chain.Answered, Data: common.Hash{31: view(price, baseFee, block)}.Bytes()}
		}
		for failed := range 1 << 4 {
			trial := feeTrial{query: new(conditionOn(baseFee)), plain: run(0, 0, 0), paid: run(fee, fee, 0), blind: run(200, 0, 0), simulated: run(0, fee, coming), byPayer: run(2*fee, fee, 0)}
			for i, answer := range []*chain.Answer{&trial.paid, &trial.blind, &trial.simulated, &trial.byPayer} {
				if failed>>i&1 == 1 {
					*answer = chain.Answer{}
				}
			}
			if got, _, shown := trial.verdict(); shown && !bytes.Equal(got.Data, run(0, fee, 0).Data) {
				t.Errorf("%s, without the answers %04b, is %x", name, failed, got.Data)
			}
		}
	}
}

func TestARestingTriggerIsProvedAnewWhenTheBaseFeeRisesAndNotForEachPriceThatItIsGiven(t *testing.T) {
	var hints feeHints
	feed, now := order.Feed{Source: "prices"}, time.Now()
	for i := range byte(3) {
		trigger := conditionOn(baseFee)
		trigger.Append = &feed
		asked, _ := chain.Complete([]chain.Query{trigger}, map[order.Feed]chain.Fetched{feed: {Data: []byte{i}}})
		if hint := hints.of(&asked[0]); hint.spares(7, false, now) != (i > 0) || hint.spares(8, false, now) || hint.spares(7, false, now.Add(hintsLast)) {
			t.Errorf("read %d goes by %+v", i, hint)
		}
		hints.note(&asked[0], 0, 7, now)
	}
}

func TestOpenBug29AViewThatGivesOtherSendersWhatItGivesAtNoFeeSeesTheBaseFeeWithoutOverrides(t *testing.T) {
	knownbug.Expect(t, 29)
	n := newWitnessNode(t, startGeth(t))
	n.refuse(http.StatusBadRequest, `"balance"|eth_simulateV1`)
	if a := n.Confirm(t.Context(), n.head, []chain.Query{conditionOn(shyFee)})[0]; a.Status == chain.Answered && common.Hash(a.Data) != n.baseFee(t) {
		t.Errorf("a condition sees a base fee of %x", a.Data)
	}
}

func TestOpenBug29ARestingTriggerSeesTheBaseFeeAsSoonAsThatMatters(t *testing.T) {
	knownbug.Expect(t, 29)
	n := newWitnessNode(t, startGeth(t))
	trigger := conditionOn(baseFee)
	n.remotes[0].fees.note(&trigger, 0, math.MaxUint64, time.Now()) // The fee made no difference in an earlier state.
	if a := n.Read(t.Context(), n.head, []chain.Query{trigger})[0]; a.Status == chain.Answered && common.Hash(a.Data) != n.baseFee(t) {
		t.Errorf("it sees a base fee of %x", a.Data)
	}
}

// yes and no are what a view answers.
var yes, no = chain.Answer{Status: chain.Answered, Data: common.Hash{31: 1}.Bytes()}, chain.Answer{Status: chain.Answered, Data: common.Hash{}.Bytes()}

// requireNotYes is for a view that says no in the block that is checked.
func requireNotYes(t *testing.T, trial feeTrial) {
	t.Helper()
	trial.query = new(conditionOn(baseFee))
	if got, _, shown := trial.verdict(); shown && !bytes.Equal(got.Data, no.Data) {
		t.Error("a false condition passes")
	}
}

// A balancer sends the probe to a node that shows the base fee, and the plain call beside it to one that does not.
func TestAProbeOfAnotherNodeDoesNotOutweighOverrides(t *testing.T) {
	requireNotYes(t, feeTrial{plain: yes, probed: yes, paid: no, blind: yes})
}

func TestOpenBug29AProbeOfAnotherNodePassesNothingWithoutOverrides(t *testing.T) {
	knownbug.Expect(t, 29)
	requireNotYes(t, feeTrial{plain: yes, probed: yes, byPayer: no})
}

// The view is "the fee is low, or block N has come", and only the simulation is as late as that.
func TestOpenBug29AViewOfTheFeeAndTheBlockPassesNoSoonerWithoutOverrides(t *testing.T) {
	knownbug.Expect(t, 29)
	requireNotYes(t, feeTrial{plain: yes, simulated: yes, byPayer: no})
}
