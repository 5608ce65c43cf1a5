package endpoint

import (
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/order"
)

var start = time.Unix(1_800_000_000, 0)

func at(seconds int) time.Time { return start.Add(time.Duration(seconds) * time.Second) }

func newPanel(size int) (p Panel) {
	for range size {
		p = append(p, new(Record))
	}
	return p
}

// Negative values are on forks.
func compare(a, b int) Relation {
	switch {
	case a == b:
		return Same
	case a < 0 || b < 0:
		return Apart
	}
	return Contradictory
}

// vote has endpoint i give values[i], or nothing for zero.
func (p Panel) vote(now time.Time, values ...int) (int, Outcome) {
	var votes []Vote[int]
	for i, value := range values {
		if value != 0 {
			votes = append(votes, Vote[int]{By: p[i], Value: value})
		}
	}
	return Count(p, State, votes, compare, now)
}

func (r *Record) missEachSecond(subject Subject, from, to int) {
	for s := from; s <= to; s++ {
		r.Missed(subject, at(s), at(s))
	}
}

func TestCount(t *testing.T) {
	for _, tc := range []struct {
		values  []int
		value   int
		outcome Outcome
		wrong   int
		dispute bool
	}{
		{values: []int{7}, value: 7, outcome: Agreed},
		{values: []int{0, 0}, outcome: Unanswered},
		{values: []int{7, 0}, value: 7, outcome: Tentative},
		{values: []int{7, 7}, value: 7, outcome: Agreed},
		{values: []int{7, 8}, outcome: Disputed, dispute: true},
		{values: []int{7, -7}, outcome: Disputed},
		{values: []int{8, 7, 0}, outcome: Disputed, dispute: true},
		{values: []int{8, 7, 7}, value: 7, outcome: Agreed, wrong: 1},
		{values: []int{-7, 7, 7}, value: 7, outcome: Agreed},
		{values: []int{7, 7, 8, 8}, outcome: Disputed, dispute: true},
	} {
		p := newPanel(len(tc.values))
		value, outcome := p.vote(start, tc.values...)
		wrong := 0
		for _, r := range p {
			if r.Wrong() {
				wrong++
			}
		}
		if value != tc.value || outcome != tc.outcome || wrong != tc.wrong || p.InDispute(start) != tc.dispute {
			t.Errorf("%v gave %d with outcome %d and %d wrong", tc.values, value, outcome, wrong)
		}
	}
}

func TestNothingRestsOnOneEndpointDuringADispute(t *testing.T) {
	p := newPanel(2)
	p.vote(at(0), 7, 8)
	if _, outcome := p.vote(at(9), 7, 0); outcome != Doubtful {
		t.Errorf("outcome %d", outcome)
	}
	if _, outcome := p.vote(at(11), 7, 0); outcome != Tentative {
		t.Errorf("outcome %d after the dispute", outcome)
	}
}

func TestEvidenceEndsADisputeUntilTheEndpointMends(t *testing.T) {
	p := newPanel(2)
	p.vote(at(0), 7, 8)
	p[0].Refute("it failed", at(0))
	if value, outcome := p.vote(at(3), 7, 8); value != 8 || outcome != Agreed || p.InDispute(at(3)) {
		t.Errorf("%d with outcome %d", value, outcome)
	}
	if p[0].Passed(at(6)); !p[0].Wrong() {
		t.Error("it mended 3 s after its last wrong answer")
	}
	if p[0].Passed(at(8)); p[0].Wrong() {
		t.Error("it did not mend")
	}
}

func TestAVoteWithoutACanaryCannotStandAlone(t *testing.T) {
	p := newPanel(1)
	if _, outcome := Count(p, State, []Vote[int]{{By: p[0], Value: 7, Untested: true}}, compare, start); outcome != Unanswered {
		t.Errorf("outcome %d", outcome)
	}
}

func TestAFlawCountsOnlyAgainstAContradictingAnswerWithoutOne(t *testing.T) {
	for _, tc := range []struct {
		other Vote[int]
		wrong bool
	}{{Vote[int]{Value: 8}, true}, {Vote[int]{Value: 7}, false}, {Vote[int]{Value: -8}, false}, {Vote[int]{Value: 8, Flaw: "odd"}, false}} {
		p := newPanel(2)
		tc.other.By = p[1]
		if Count(p, Blocks, []Vote[int]{{By: p[0], Value: 7, Flaw: "odd"}, tc.other}, compare, start); p[0].Wrong() != tc.wrong || p[1].Wrong() {
			t.Errorf("against %+v: %q, %q", tc.other, p[0].Evidence(), p[1].Evidence())
		}
	}
}

func TestSilence(t *testing.T) {
	for name, tc := range map[string]struct {
		story  func(Panel, *Record)
		silent bool
	}{
		"9 s":                  {func(_ Panel, r *Record) { r.missEachSecond(State, 0, 9) }, false},
		"10 s":                 {func(_ Panel, r *Record) { r.missEachSecond(State, 0, 10) }, true},
		"on heads":             {func(_ Panel, r *Record) { r.missEachSecond(Heads, 0, 10) }, true},
		"on another subject":   {func(_ Panel, r *Record) { r.missEachSecond(Blocks, 0, 10) }, false},
		"two misses far apart": {func(_ Panel, r *Record) { r.missEachSecond(State, 0, 8); r.missEachSecond(State, 20, 28) }, false},
		"this process paused":  {func(_ Panel, r *Record) { r.Missed(Heads, at(0), at(60)); r.Missed(Heads, at(0), at(60)) }, false},
		"no longer asked":      {func(_ Panel, r *Record) { r.missEachSecond(State, 0, 10); r.Lapse(at(40)) }, false},
		"slow": {func(_ Panel, r *Record) {
			r.missEachSecond(State, 0, 8)
			r.Heard(State, at(8))
			r.missEachSecond(State, 9, 17)
		}, false},
		"this process cut off": {func(p Panel, r *Record) {
			r.missEachSecond(Heads, 0, 30)
			p[0].missEachSecond(Heads, 0, 30)
			p.Answered(p[0], at(31))
		}, false},
	} {
		p := newPanel(2)
		tc.story(p, p[1])
		if _, outcome := p.vote(at(60), 7, 0); (outcome == Agreed) != tc.silent {
			t.Errorf("%s: outcome %d", name, outcome)
		}
	}
}

func TestABlockIsFinalOnlyIfTwoHoldItSo(t *testing.T) {
	block := func(number uint64, fork byte) order.BlockRef {
		return order.BlockRef{Number: number, Hash: common.Hash{fork, byte(number)}}
	}
	p := newPanel(2)
	expect := func(want order.BlockRef) {
		t.Helper()
		if got, _ := p.Final(); got != want {
			t.Fatalf("final is %v, want %v", got, want)
		}
	}
	p[0].Finalizes(block(100, 1))
	expect(order.BlockRef{})
	p[1].Finalizes(block(92, 1))
	expect(order.BlockRef{})
	if numbers := p.Unmatched(p[0]); len(numbers) != 1 || numbers[0] != 92 || p.Unmatched(p[1]) != nil {
		t.Fatalf("it is to be asked for %v", numbers)
	}
	p[0].HasBelowFinal(block(92, 1))
	expect(block(92, 1))
	p[1].Finalizes(block(100, 2))
	expect(block(92, 1))
	p[0].missEachSecond(Finality, 0, 10)
	expect(block(100, 2))
}
