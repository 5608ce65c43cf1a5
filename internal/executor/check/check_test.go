package check

import (
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/holiman/uint256"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/order"
)

func atMost(market byte, limit uint64) order.Condition {
	return order.Condition{Probe: order.Probe{Data: []byte{market}}, Op: order.Lte, Value: *uint256.NewInt(limit)}
}

func word(n uint64) chain.Answer {
	return chain.Answer{Status: chain.Answered, Data: new(uint256.NewInt(n).Bytes32())[:], Number: *uint256.NewInt(n)}
}

func TestEqualReadsAreMadeOnce(t *testing.T) {
	var plan Plan
	low := plan.Order(&order.Spec{Preconditions: []order.Condition{atMost(1, 5)}, SkipSimulate: true}, common.Address{}, 1, nil)
	high := plan.Order(&order.Spec{Trigger: new(atMost(1, 9)), SkipSimulate: true}, common.Address{}, 1, nil)
	if len(plan.Queries) != 1 {
		t.Fatalf("%d queries", len(plan.Queries))
	}
	if answers := []chain.Answer{word(7)}; low.Result(answers).Passed || !high.Result(answers).Passed {
		t.Fatal("each order must be judged by its own threshold")
	}
}

func TestVerdicts(t *testing.T) {
	unknown, reverted, empty := chain.Answer{}, chain.Answer{Status: chain.Reverted, Detail: "no"}, chain.Answer{Status: chain.Answered}
	// The answers are the earlier order's signer's nonce, two preconditions and the estimate.
	for name, c := range map[string]struct {
		answers []chain.Answer
		passed  bool
		reason  order.Reason
		detail  string
	}{
		"passes":                      {[]chain.Answer{word(4), word(5), word(5), word(50_000)}, true, "", ""},
		"false":                       {[]chain.Answer{word(4), word(5), word(6), word(1)}, false, order.PreconditionFailed, "preconditions[1]: read 6"},
		"false beats unknown":         {[]chain.Answer{word(4), unknown, word(6), unknown}, false, order.PreconditionFailed, "preconditions[1]"},
		"unknown beats a revert":      {[]chain.Answer{word(4), unknown, word(5), reverted}, false, "", "preconditions[0]"},
		"a probe reverts":             {[]chain.Answer{word(4), reverted, word(5), word(1)}, false, order.PreconditionFailed, "reverted: no"},
		"an empty result is not zero": {[]chain.Answer{word(4), empty, word(5), word(1)}, false, "", "0 bytes"},
		"the call reverts":            {[]chain.Answer{word(4), word(5), word(5), reverted}, false, order.SimulationReverted, "no"},
		"the call is unknown":         {[]chain.Answer{word(4), word(5), word(5), unknown}, false, "", "simulated"},
		"earlier order not in block":  {[]chain.Answer{word(3), word(6), word(6), reverted}, false, "", "must follow"},
	} {
		var plan Plan
		spec := &order.Spec{Preconditions: []order.Condition{atMost(1, 5), atMost(2, 5)}}
		check := plan.Order(spec, common.Address{}, 0, []order.Slot{{Nonce: 3}})
		got := check.Result(c.answers)
		if got.Passed != c.passed || got.Failure.Reason != c.reason || !strings.Contains(got.Failure.Detail, c.detail) || got.Passed && got.Gas != 50_000 {
			t.Errorf("%s: got %+v", name, got)
		}
	}
}

func TestOnlyAFailedTriggerIsMarkedFalse(t *testing.T) {
	var plan Plan
	c := plan.Order(&order.Spec{Preconditions: []order.Condition{atMost(1, 5)}, Trigger: new(atMost(2, 5)), SkipSimulate: true}, common.Address{}, 1, nil)
	holds, fails := chain.Answer{Status: chain.Answered, Data: make([]byte, 2*common.HashLength)}, chain.Answer{Status: chain.Reverted}
	if !c.Result([]chain.Answer{holds, fails}).TriggerFalse || c.Result([]chain.Answer{fails, holds}).TriggerFalse {
		t.Fatal("the trigger and the precondition are not told apart")
	}
	if c.Result([]chain.Answer{holds, fails}).Unread != 1 || c.Result([]chain.Answer{holds, word(6)}).Unread != 0 {
		t.Fatal("a trigger that reverts is not told from one that is read")
	}
}

func TestAFailureOnALaterBlockHoldsAnOrderAndOnlyAWholePassCountsThere(t *testing.T) {
	at := func(number, value uint64) chain.Answer {
		answer := word(5)
		answer.Later = &chain.Earlier{Block: order.BlockRef{Number: number}, Answer: word(value)}
		return answer
	}
	for name, c := range map[string]struct {
		answers []chain.Answer
		passed  bool
		later   uint64
	}{
		"it passes there":     {[]chain.Answer{at(7, 5), at(7, 5)}, true, 7},
		"it fails there":      {[]chain.Answer{at(7, 6), at(7, 5)}, false, 0},
		"at two later blocks": {[]chain.Answer{at(7, 5), at(8, 5)}, true, 0},
		"one read is lacking": {[]chain.Answer{at(7, 5), word(5)}, true, 0},
	} {
		var plan Plan
		check := plan.Order(&order.Spec{Preconditions: []order.Condition{atMost(1, 5)}}, common.Address{}, 1, nil)
		if got := check.Result(c.answers); got.Passed != c.passed || got.Later != c.later || got.Failure.Reason != order.Undecided {
			t.Errorf("%s: got %+v", name, got)
		}
	}
}

func TestAPassRestsOnOneBlockThatIsNotBeforeTheFinalOne(t *testing.T) {
	at := func(number uint64) chain.Answer {
		answer := word(5)
		answer.Earlier = &chain.Earlier{Block: order.BlockRef{Number: number}, Answer: word(5)}
		return answer
	}
	for name, c := range map[string]struct {
		answers []chain.Answer
		agreed  uint64
	}{
		"at the final block":     {[]chain.Answer{at(7), at(7)}, 7},
		"before it":              {[]chain.Answer{at(6), at(6)}, 0},
		"at two earlier blocks":  {[]chain.Answer{at(7), at(8)}, 0},
		"at one and at the head": {[]chain.Answer{at(7), word(5)}, 0},
	} {
		plan := Plan{Final: 7}
		check := plan.Order(&order.Spec{Preconditions: []order.Condition{atMost(1, 5)}}, common.Address{}, 1, nil)
		if got := check.Result(c.answers); got.Passed != (c.agreed != 0) || got.Agreed.Number != c.agreed {
			t.Errorf("%s: got %+v", name, got)
		}
	}
}
