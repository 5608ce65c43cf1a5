package endpoint

import (
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/kestrel-perps/kestrel/internal/chain"
	"github.com/kestrel-perps/kestrel/internal/order"
	"github.com/kestrel-perps/kestrel/internal/wire"
)

func at(seconds int) time.Time { return start.Add(time.Duration(seconds) * time.Second) }

// Negative values are on forks.
func compare(a, b int) relation {
	switch {
	case a == b:
		return same
	case a < 0 || b < 0:
		return apart
	}
	return contradictory
}

// flawed is added to a value that contradicts itself.
const flawed = 100

// vote has endpoint i give values[i], or nothing for zero. The quorum is one.
func (p panel) vote(now time.Time, values ...int) (int, outcome) {
	var votes []vote[int]
	for i, value := range values {
		if value != 0 {
			votes = append(votes, vote[int]{by: p[i], value: value, flaw: map[bool]string{true: "odd"}[value > flawed]})
		}
	}
	return count(p, 1, Queries, votes, compare, now)
}

func (p panel) wrong() (places []int) {
	for _, e := range p {
		if e.wrong() {
			places = append(places, e.Place)
		}
	}
	return places
}

func (e *Endpoint) missEachSecond(subject Subject, from, to int) {
	for s := from; s <= to; s++ {
		e.records[subject].missed(at(s), at(s))
	}
}

func TestCount(t *testing.T) {
	for _, tc := range []struct {
		values  []int
		value   int
		outcome outcome
		wrong   []int
		dispute bool
	}{
		{values: []int{7}, value: 7, outcome: unopposed},
		{values: []int{0, 0}, outcome: unanswered},
		{values: []int{7, 0}, value: 7, outcome: tentative},
		{values: []int{7, 7}, value: 7, outcome: seconded},
		{values: []int{7, 8}, outcome: disputed, dispute: true},
		{values: []int{7, -7}, outcome: disputed},
		{values: []int{8, 7, 0}, outcome: disputed, dispute: true},
		{values: []int{8, 7, 7}, value: 7, outcome: seconded, wrong: []int{0}},
		{values: []int{-7, 7, 7}, value: 7, outcome: seconded},
		{values: []int{7, 7, 8, 8}, outcome: disputed, dispute: true},
		// A flaw breaks a tie between two, and no more.
		{values: []int{107, 8}, value: 8, outcome: unopposed, wrong: []int{0}},
		{values: []int{107, 107}, value: 107, outcome: seconded},
		{values: []int{107, -8}, outcome: disputed},
		{values: []int{107, 108}, outcome: disputed, dispute: true},
		{values: []int{8, 107, 0}, outcome: disputed, dispute: true},
		{values: []int{8, 107, 107}, value: 107, outcome: seconded, wrong: []int{0}},
		{values: []int{8, 8, 107, 107}, outcome: disputed, dispute: true},
	} {
		p := newSet(len(tc.values)).all
		value, outcome := p.vote(start, tc.values...)
		if value != tc.value || outcome != tc.outcome || !slices.Equal(p.wrong(), tc.wrong) || p.inDispute(start) != tc.dispute {
			t.Errorf("%v gave %d with outcome %d and %v wrong", tc.values, value, outcome, p.wrong())
		}
	}
}

func TestASumOfGasCountsOnlyInAFormatInWhichItHasAddedUp(t *testing.T) {
	for format, wrong := range map[uint64][]int{1: {1}, 2: nil} {
		s := newSet(2)
		read := func(a, b Block) {
			s.countBlocks([]vote[[]Block]{{by: s.all[0], value: []Block{a}}, {by: s.all[1], value: []Block{b}}}, start)
		}
		sound := Block{Sums: Test{1, true}}
		read(sound, sound)
		read(sound, Block{Block: wire.Block{Receipts: make([]wire.Receipt, 1)}, Sums: Test{Format: format}})
		if !slices.Equal(s.all.wrong(), wrong) {
			t.Errorf("in format %d, %v are wrong", format, s.all.wrong())
		}
	}
}

// The last endpoint goes on making blocks of the old format, on a fork of its own.
func TestAHardForkDoesNotFavourTheNodeThatMissedIt(t *testing.T) {
	for name, tc := range map[string]struct {
		endpoints int
		format    uint64
		wrong     []int
	}{
		"a new field, two upgraded": {3, 2, []int{2}},
		"a new rule, two upgraded":  {3, 1, []int{2}},
		"a new field, one upgraded": {2, 2, nil},
	} {
		s := newSet(tc.endpoints)
		s.profile = chain.Profile{BlockTime: 250 * ms, MaxHeadAge: 5 * time.Second, EmptyBlocks: true}
		for number := uint64(1); number < 20; number++ {
			now := start.Add(time.Duration(number) * 250 * ms)
			for _, e := range s.all {
				header := Header{Head: block(number), Hashes: Test{1, true}}
				if old := e.Place == tc.endpoints-1; number > 3 && old {
					header.Hash[9], header.Parent[9] = 1, byte(min(number-4, 1))
				} else if number > 3 {
					header.Hashes = Test{Format: tc.format}
				}
				s.Pushed(e, header, now, now)
			}
		}
		if !slices.Equal(s.all.wrong(), tc.wrong) || s.all.inDispute(at(5)) != (tc.wrong == nil) {
			t.Errorf("%s: %v are wrong", name, s.all.wrong())
		}
	}
}

func TestNothingRestsOnOneEndpointDuringADispute(t *testing.T) {
	p := newSet(2).all
	p.vote(at(0), 7, 8)
	if _, outcome := p.vote(at(9), 7, 0); outcome != unbacked {
		t.Errorf("outcome %d", outcome)
	}
	if _, outcome := p.vote(at(11), 7, 0); outcome != tentative {
		t.Errorf("outcome %d after the dispute", outcome)
	}
}

func TestEvidenceEndsADisputeUntilTheEndpointMends(t *testing.T) {
	s := newSet(2)
	p := s.all
	p.vote(at(0), 7, 8)
	p[0].Refute("it failed", at(0))
	if value, outcome := p.vote(at(3), 7, 8); value != 8 || !outcome.agreed() || p.inDispute(at(3)) {
		t.Errorf("%d with outcome %d", value, outcome)
	}
	if s.Examined(p[0], s.BeginExam(p[0], at(6)), Findings{}, at(6)); !p[0].wrong() {
		t.Error("it mended 3 s after its last wrong answer")
	}
	if s.Examined(p[0], s.BeginExam(p[0], at(8)), Findings{}, at(8)); p[0].wrong() {
		t.Error("it did not mend")
	}
}

func TestAVoteWithoutACanaryCannotStandAlone(t *testing.T) {
	p := newSet(1).all
	if _, outcome := count(p, 1, Queries, []vote[int]{{by: p[0], value: 7, untested: true}}, compare, start); outcome != unanswered {
		t.Errorf("outcome %d", outcome)
	}
}

func TestSilence(t *testing.T) {
	for name, tc := range map[string]struct {
		story  func(*Set, *Endpoint)
		silent bool
	}{
		"9 s":                  {func(_ *Set, e *Endpoint) { e.missEachSecond(Queries, 0, 9) }, false},
		"10 s":                 {func(_ *Set, e *Endpoint) { e.missEachSecond(Queries, 0, 10) }, true},
		"on heads":             {func(_ *Set, e *Endpoint) { e.missEachSecond(Heads, 0, 10) }, true},
		"on another subject":   {func(_ *Set, e *Endpoint) { e.missEachSecond(Blocks, 0, 10) }, false},
		"two misses far apart": {func(_ *Set, e *Endpoint) { e.missEachSecond(Queries, 0, 8); e.missEachSecond(Queries, 20, 28) }, false},
		"this process paused":  {func(_ *Set, e *Endpoint) { e.records[Heads].missed(at(0), at(60)); e.missEachSecond(Heads, 60, 60) }, false},
		"no longer asked":      {func(s *Set, e *Endpoint) { e.missEachSecond(Queries, 0, 10); s.Review(at(40)) }, false},
		"slow": {func(_ *Set, e *Endpoint) {
			e.missEachSecond(Queries, 0, 8)
			e.records[Queries].heard(at(8))
			e.missEachSecond(Queries, 9, 17)
		}, false},
		"this process cut off": {func(s *Set, e *Endpoint) {
			e.reachable = false
			e.missEachSecond(Heads, 0, 30)
			s.all[0].missEachSecond(Heads, 0, 30)
			s.Review(at(31))
		}, false},
	} {
		s := newSet(2)
		tc.story(s, s.all[1])
		if _, outcome := s.all.vote(at(60), 7, 0); outcome.agreed() != tc.silent {
			t.Errorf("%s: outcome %d", name, outcome)
		}
	}
}

func TestABlockIsFinalOnlyIfTwoHoldItSo(t *testing.T) {
	block := func(number uint64, fork byte) order.BlockRef {
		return order.BlockRef{Number: number, Hash: common.Hash{fork, byte(number)}}
	}
	s := newSet(2)
	p := s.all
	expect := func(want order.BlockRef) {
		t.Helper()
		if got, _ := s.final(start); got != want {
			t.Fatalf("final is %v, want %v", got, want)
		}
	}
	s.Finalizes(p[0], block(100, 1))
	expect(order.BlockRef{})
	lower := s.Finalizes(p[1], block(92, 1))
	expect(order.BlockRef{})
	if numbers := s.Finalizes(p[0], block(100, 1)); !slices.Equal(numbers, []uint64{92}) || lower != nil {
		t.Fatalf("it is to be asked for %v", numbers)
	}
	p[0].HoldsFinal(block(92, 1))
	expect(block(92, 1))
	s.Finalizes(p[1], block(100, 2))
	expect(block(92, 1))
	p[0].missEachSecond(Finality, 0, 10)
	expect(block(92, 1))
	s.profile.MinEndpoints = 1
	expect(block(100, 2))
}

func TestAFinalBlockThatStandsStillIsWaitedForAndShownOnceHonestOnesWouldHaveMoved(t *testing.T) {
	for chainID, patience := range map[uint64]int{9001: 10, 1: 900, 8453: 900} {
		s := newSet(2)
		s.profile, _, _ = chain.DefaultProfile(chainID)
		for second := range patience + 30 {
			b := s.Final(at(second))
			tries, _, _ := b.Step(at(second))
			for _, try := range tries {
				for _, number := range s.Finalizes(try.Endpoint, block(uint64(1+second*try.Place)).BlockRef) {
					try.HoldsFinal(block(number).BlockRef)
				}
				b.Enter(try, struct{}{})
				b.End(try, Answered, at(second))
			}
			warned := len(s.Warnings(at(second))) > 0
			if final, _ := b.Result(at(second)); final.Number > 1 || second < patience && warned || second > patience+3 && !warned {
				t.Fatalf("on chain %d, block %d is final after %d s, with warnings %v", chainID, final.Number, second, s.Warnings(at(second)))
			}
		}
	}
}

func TestQuestionsThatWereLostBeforeAnAnswerAreNoSilence(t *testing.T) {
	var s silence
	s.heard(start.Add(time.Second))
	for _, timedOut := range []time.Duration{15 * time.Second, 20 * time.Second, 25 * time.Second} {
		s.missed(start, start.Add(timedOut))
	}
	if s.long() {
		t.Errorf("it counts %s of silence", s.length)
	}
}

func TestAProcessThatIsCutOffTakesNoEndpointForAlone(t *testing.T) {
	s := newSet(2)
	s.all[0].reachable, s.all[1].reachable = false, false
	s.all[0].missEachSecond(Heads, 1, 10)
	s.all[1].missEachSecond(Heads, 0, 10)
	if _, outcome := s.all.vote(at(10), 7, 0); outcome.agreed() {
		t.Error("a vote from before the cut stands alone")
	}
	s.all[0].reachable, s.all[0].pollEnd = true, Answered
	s.Review(at(10))
	if _, outcome := s.all.vote(at(10), 7, 0); outcome.agreed() {
		t.Error("the first to answer again stands alone")
	}
}

func TestTwoWhoseFinalBlocksStandStillTogetherAreNotOverruled(t *testing.T) {
	s := newSet(3)
	s.profile, _, _ = chain.DefaultProfile(9001)
	for second := range 60 {
		b := s.Final(at(second))
		tries, _, _ := b.Step(at(second))
		for _, try := range tries {
			for _, number := range s.Finalizes(try.Endpoint, block(uint64(1+second*(try.Place/2))).BlockRef) {
				try.HoldsFinal(block(number).BlockRef)
			}
			b.Enter(try, struct{}{})
			b.End(try, Answered, at(second))
		}
		if final, _ := b.Result(at(second)); final.Number != 1 {
			t.Fatalf("block %d is final after %d s", final.Number, second)
		}
	}
}
